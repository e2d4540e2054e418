package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// Joined is stores and backups, taken together by package copies.
type Joined struct {
	places  []string
	givenUp []string
	stores  []*archive.Contents
	folders []*indexedFolder
}

// Gather returns the copy that some stores, by their URLs, and backups make between them. givenUp has names of copies.Doubt.
func Gather(places, givenUp []string) (Source, error) {
	for _, place := range places {
		if _, err := archive.ParseAddress(place); isStore(place) && err != nil {
			return nil, err
		}
	}
	if len(places) == 1 && !isStore(places[0]) && len(givenUp) == 0 {
		return In(places[0]), nil // Its manifest vouches for every byte, so there is nothing to choose.
	}
	return &Joined{places: places, givenUp: givenUp}, nil
}

// Open returns stores and backups as a salvage takes them.
func Open(ctx context.Context, places []string) ([]*copies.Source, error) {
	return (&Joined{places: places}).sources(ctx)
}

func isStore(place string) bool { return strings.Contains(place, "://") }

// Noun implements Source.
func (j *Joined) Noun() string {
	if len(j.places) == 1 && isStore(j.places[0]) {
		return "store"
	}
	return "copy"
}

func (j *Joined) sources(ctx context.Context) (all []*copies.Source, _ error) {
	j.stores, j.folders = nil, nil
	for _, place := range j.places {
		source, err := j.openOne(ctx, place)
		if err != nil {
			return nil, err
		}
		all = append(all, source)
	}
	return all, nil
}

func (j *Joined) openOne(ctx context.Context, place string) (*copies.Source, error) {
	if !isStore(place) {
		indexed, err := In(place).index(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", place, err)
		}
		j.folders = append(j.folders, indexed)
		return &indexed.Source, nil
	}
	address, err := archive.ParseAddress(place)
	if err != nil {
		return nil, err // The URL may hold a secret.
	}
	store, err := address.Open("")
	if err != nil {
		return nil, err
	}
	contents, err := archive.Inspect(ctx, place, store)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	j.stores = append(j.stores, contents)
	return &contents.Source, nil
}

func (j *Joined) open(ctx context.Context) (*ledgerCopy, error) {
	sources, err := j.sources(ctx)
	if err != nil {
		return nil, err
	}
	set, err := copies.Join(sources, j.givenUp)
	if err != nil {
		return nil, errors.Join(append(j.Damage(), err)...)
	}
	c := &ledgerCopy{cluster: set.Cluster, shardsPerHome: set.ShardsPerHome, lineage: set.Lineage, keysInMemory: defaultKeysInMemory, trailSteps: defaultTrailSteps}
	c.joined, c.eachEntry, c.checkRest = set, set.EachEntry, j.checkRest
	return c, nil
}

// wholeThrough returns the time before which the logs have every record that was acknowledged. One for which
// no claim speaks is dated by its last record, as in a salvage. One of two histories is verified through no time.
func wholeThrough(logs []*copies.Log, t *tally) time.Time {
	var times []time.Time
	for slot, l := range logs {
		switch {
		case l.Forked:
			times = append(times, time.UnixMicro(0))
		case l.Through.IsZero():
			times = append(times, time.UnixMicro(int64(t.shards[slot].newest)))
		default:
			times = append(times, l.Through)
		}
	}
	return slices.MinFunc(times, time.Time.Compare).UTC()
}

// Damage returns some of the files that could not be read so far.
func (j *Joined) Damage() (flaws []error) {
	for _, s := range j.stores {
		flaws = append(flaws, within(s.Name, s.Damage())...)
	}
	for _, f := range j.folders {
		flaws = append(flaws, within(f.Name, f.flaws)...)
	}
	return flaws
}

func within(place string, flaws []error) (named []error) {
	for _, flaw := range flaws[:min(len(flaws), maxNamed)] {
		named = append(named, fmt.Errorf("in %s: %w", place, flaw))
	}
	return named
}

func (j *Joined) checkRest(ctx context.Context) error {
	var all []error
	for _, s := range j.stores {
		flaws, err := s.Flaws(ctx)
		if err != nil {
			return err
		}
		all = append(all, within(s.Name, flaws)...)
	}
	for _, f := range j.folders {
		f.folder.checkBytes = 0
		if err := f.folder.checkSomeParts(ctx, f.manifest); err != nil {
			all = append(all, within(f.Name, []error{err})...)
		}
	}
	if len(all) > 0 {
		return fmt.Errorf("%w\nThe ledger is whole all the same, and can be restored. Running nodes repair a store's file within minutes once it is removed", errors.Join(all...))
	}
	return nil
}

// Explain adds, to the error for a backup that is damaged, how to restore all before the damage.
func Explain(ctx context.Context, from Source, failure error) error {
	f, alone := from.(Folder)
	if !alone || !errors.Is(failure, ErrDamaged) {
		return failure
	}
	c, err := (&Joined{places: []string{f.path}}).open(ctx)
	if err == nil {
		_, err = c.verify(ctx, nil, nil)
	}
	if refusal, ok := errors.AsType[copies.Refusal](err); ok {
		return errors.Join(failure, refusal)
	}
	return failure
}
