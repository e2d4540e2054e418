package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// Source is a copy of a ledger that can be checked and restored: a Folder or a Store.
type Source interface {
	// Noun is what to call it in a sentence.
	Noun() string
	open(context.Context) (*ledgerCopy, error)
}

// At returns the store at a URL, or else the backup in a folder.
func At(place string) (Source, error) {
	if !strings.Contains(place, "://") {
		return In(place), nil
	}
	store, err := openStore(place)
	return Store{Store: store}, err
}

// AtEither returns the store at a URL, with the other region's to make up for its losses.
func AtEither(url, otherURL string) (Source, error) {
	store, err := openStore(url)
	if err != nil {
		return nil, err
	}
	other, err := openStore(otherURL)
	return Store{store, other}, err
}

func openStore(url string) (archive.Store, error) {
	address, err := archive.ParseAddress(url)
	if err != nil {
		return nil, err
	}
	return address.Open("")
}

// ledgerCopy is what a source says that it holds, and how to read that.
type ledgerCopy struct {
	cluster       string
	shardsPerHome int
	lineage       []generation.Summary
	through       time.Time    // It has every record that was acknowledged before this.
	ends          []feed.Place // Where the chains must end. Nil if eachEntry sees to that.
	keysInMemory  int
	trailSteps    int
	ragged        bool // A restore takes all of it, and not only a closed cut.

	eachEntry func(context.Context, visitor) error
	// checkRest looks at what a restore could do without, and a copy that is to be kept could not.
	checkRest func(context.Context) error
}

// Noun implements Source.
func (Folder) Noun() string { return "backup" }

func (f Folder) open(context.Context) (*ledgerCopy, error) {
	m, err := f.readManifest()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s: name the folder that homeward backup wrote to, or a store by its URL, as in file:///mnt/archive", f.path, manifestName)
	case err != nil:
		return nil, err
	case m.CompleteBefore.IsZero():
		return nil, fmt.Errorf("the first backup into %s never finished: run it again, and it will carry on", f.path)
	}
	ends, err := m.ends()
	if err != nil {
		return nil, err
	}
	c := &ledgerCopy{cluster: m.Cluster, shardsPerHome: ends.ShardsPerHome(), lineage: m.lineage(), through: m.CompleteBefore, keysInMemory: f.keysInMemory}
	c.trailSteps = f.trailSteps
	if m.Format >= chainedFormat {
		c.ends = ends.Places
	}
	c.eachEntry = func(ctx context.Context, visit visitor) error { return f.eachEntry(ctx, m, visit) }
	c.checkRest = func(context.Context) error {
		if err := f.syncCopy(m); err != nil {
			return fmt.Errorf("the backup reads well, but may not survive a loss of power: %w; check its disk", err)
		}
		return nil
	}
	return c, nil
}

// Store is one region's archive.
type Store struct {
	archive.Store
	other archive.Store // It may be nil.
}

// Noun implements Source.
func (Store) Noun() string { return "store" }

func (s Store) open(ctx context.Context) (*ledgerCopy, error) {
	found, err := archive.Inspect(ctx, s.Store)
	if err != nil {
		return nil, adviseOnStore(err)
	}
	if s.other != nil {
		if err := found.Borrow(ctx, s.other); err != nil {
			return nil, fmt.Errorf("the second store: %w", err)
		}
	}
	first := found.Receipts[0]
	c := &ledgerCopy{cluster: first.Cluster, shardsPerHome: first.Shards, lineage: first.Lineage, through: found.Through(), keysInMemory: defaultKeysInMemory}
	c.trailSteps, c.ragged = defaultTrailSteps, true
	c.eachEntry = func(ctx context.Context, visit visitor) error { return adviseOnStore(found.EachEntry(ctx, visit)) }
	c.checkRest = func(ctx context.Context) error {
		flaws, err := found.Flaws(ctx)
		if len(flaws) > 0 {
			return fmt.Errorf("%w\nThe ledger is whole all the same, and can be restored. Remove any such file that the nodes do not repair", errors.Join(flaws[:min(len(flaws), maxNamed)]...))
		}
		return err
	}
	return c, nil
}

func adviseOnStore(err error) error {
	if errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("%w; running nodes repair that, within minutes once the file is gone; otherwise use the other region's store, or give restore both; if it has both, neither has a sound file", err)
	}
	return err
}
