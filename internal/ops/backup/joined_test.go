package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func rot(t *testing.T, f Folder, part int) {
	content := contents(t, f, partName(part))
	content[pieceSizeBytes+4] ^= 1
	overwrite(t, f, partName(part), content)
}

func TestTwoRottenBackupsAreRestoredTogether(t *testing.T) {
	log, a, b := withRecords(t, 12), In(t.TempDir()), In(t.TempDir())
	for _, end := range []int{4, 8, 12} {
		take(t, a, log[:end])
		take(t, b, log[:end-2])
	}
	rot(t, a, 1)
	rot(t, b, 0)
	_, err := restore(t, a, blankCluster(t))
	refusal, _ := errors.AsType[copies.Refusal](Explain(t.Context(), a, err))
	if len(refusal) != 1 || !strings.Contains(refusal.Error(), partName(1)) {
		t.Fatalf("alone, it got %v and %v", err, refusal)
	}
	for _, c := range []struct {
		places, givenUp []string
		want            uint64
	}{{[]string{a.path, b.path}, nil, 12}, {[]string{b.path, a.path}, nil, 12}, {[]string{a.path}, []string{refusal[0].Name}, 4}} {
		source, err := Gather(c.places, c.givenUp)
		must(t, err)
		_, origin, err := Restore(t.Context(), source, blankCluster(t), generation.Occasion{}, &keyring{})
		if must(t, err); origin.Shards[0].Records != c.want {
			t.Errorf("%+v: it has %d records", c, origin.Shards[0].Records)
		}
	}
}

func TestRunsReadTheEarlierPartsInTurnAndStopAtOneThatHasRotted(t *testing.T) {
	f, log := on(newDisk()), withRecords(t, 12)
	parts := len(take(t, f, log).Parts)
	rot(t, f, parts-1)
	if _, _, err := f.Take(t.Context(), log, nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("a run that has time for every part got %v", err)
	}
	f.checkBytes = 1
	for run := range parts + 1 {
		m, _, err := f.Take(t.Context(), log, nil)
		if reached := run >= parts-1; errors.Is(err, ErrDamaged) != reached || !reached && m.Unchecked == 0 {
			t.Errorf("run %d got %+v, %v", run, m, err)
		}
	}
}

func TestTheManifestOfAnEarlierReleaseIsKept(t *testing.T) {
	log := upgradedLog(batchesOf(t, 9))
	f := bareFolder(t, newDisk(), log[:6])
	before := contents(t, f, manifestName)
	take(t, f, log[:9])
	take(t, f, log)
	if kept := contents(t, f, fmt.Sprintf("manifest-before-protocol-%d.json", protocol.Newest)); !slices.Equal(kept, before) {
		t.Errorf("it has become %s", kept)
	}
}

func TestAFolderThatWasNeverCompletedLendsTheBatchesBetweenAHolesFlanks(t *testing.T) {
	log := upgradedLog(batchesOf(t, 9))
	f := bareFolder(t, newDisk(), log[:7])
	for first := uint64(1); first <= 8; first++ {
		for last := first; last <= 8; last++ {
			lender, err := Lend(t.Context(), f)
			must(t, err)
			hole := generation.Hole{Shard: north, First: first, Last: last}
			flanks, err := generation.FindFlanks(generation.Request{First: first, Last: last}, uint64(len(log)), func(index uint64) (shardlog.Entry, error) { return log[index-1], nil })
			must(t, err)
			lender.Locate(hole, flanks)
			var sent, want oneShard
			patches := generation.PatchesFor(0, []generation.Hole{hole})
			generation.Mend(patches, lender.Read, func(_ topology.NodeID, req generation.Request) (generation.Reply, error) {
				sent = append(sent, req.Entries...)
				return generation.Reply{}, nil
			})
			if last <= 7 && !slices.ContainsFunc(log[first-1:last], func(e shardlog.Entry) bool { return e.Batch() == nil }) {
				want = log[first-1 : last]
			}
			if !sent.equals(want) || (patches[0].Err == nil) != (want != nil) {
				t.Errorf("for entries %d to %d it lent %v: %v", first, last, sent, patches[0].Err)
			}
		}
	}
}

// descended is a cluster with a lineage, which refuses a cursor that is not on its logs.
type descended struct {
	seen
	lineage []generation.Summary
}

func (d descended) ReadLog(ctx context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		cursor, _ := feed.ParseCursor(after)
		for slot, at := range cursor.Places {
			if log := d.seen[topology.Shards(1)[slot]].entries(); at.Index > uint64(len(log)) || feed.PlaceOf(log[at.Index-1]) != at {
				yield(nil, client.ErrCursorRefused)
				return
			}
		}
		for page := range d.seen.ReadLog(ctx, after, nil) {
			var err error
			page.Lineage, err = json.Marshal(d.lineage)
			yield(page, err)
		}
	}
}

func TestAFolderCarriesOnInTheClusterThatWasRestoredFromItsCut(t *testing.T) {
	s, f, lineage := funded(t), on(newDisk()), []generation.Summary{{Generation: 1}}
	began := seen{}.look(s, north, south)
	s.Bet(anaKey, 1, 20).Take(3)
	_, _, err := f.Take(t.Context(), descended{maps.Clone(began).look(s, south), lineage}, nil)
	must(t, err)
	restored, _, err := Restore(t.Context(), f, blankCluster(t), generation.Occasion{}, &keyring{})
	if must(t, err); restored.LeftOut != 1 {
		t.Errorf("it says that it left out %d entries", restored.LeftOut)
	}
	for id, v := range began {
		s.Restart(id, restored.Epoch, v.log)
	}
	s.Bet(schema.Key{Market: anaKey.Market, Account: anaKey.Account, RequestID: "later"}, 1, 5).Take(3)
	now := seen{}.look(s, north, south)
	if _, _, err := f.Take(t.Context(), descended{now, lineage}, nil); !errors.Is(err, client.ErrCursorRefused) {
		t.Errorf("in a cluster that has only been rolled back, it got %v", err)
	}
	_, _, err = f.Take(t.Context(), descended{now, restored.Lineage()}, nil)
	must(t, err)
	cut, err := CutOf(t.Context(), f)
	if must(t, err); len(restoredLogs(t, cut)[south]) != len(now[south].log) || booksOf(t, cut).Err() != nil {
		t.Errorf("the folder has %v", restoredLogs(t, cut))
	}
}

// dyingFS fails every rename after some.
type dyingFS struct {
	files.FS
	renames int
}

var errKilled = errors.New("the restore is killed")

func (d *dyingFS) Rename(from, to string) error {
	if d.renames--; d.renames < 0 {
		return errKilled
	}
	return d.FS.Rename(from, to)
}

// killer lets a restore save its token, and then does what the restore would have done before it died.
type killer struct {
	*keyring
	last func()
}

func (k killer) Hold(g topology.Generation) error {
	k.held = g
	k.last()
	panic(errKilled)
}

func TestARestoreFillsALinkedFolderInPlaceAndCanBeKilledAtEachStep(t *testing.T) {
	f := on(newDisk())
	take(t, f, withRecords(t, restoredRecords))
	for renames, killed := 0, true; killed; renames++ {
		c, target, keys := blankCluster(t), t.TempDir(), &keyring{}
		n := c.Nodes[0]
		must(t, errors.Join(os.RemoveAll(n.DataDir), os.Symlink(target, n.DataDir)))
		func() {
			defer func() { _ = recover() }()
			_, _, err := Restore(t.Context(), f, c, generation.Occasion{Seed: 1}, killer{keys, func() {
				staged := stagedDisk{dataDir: n.DataDir}
				killed = errors.Is(store.MoveInto(staged.path(), n.DataDir, store.Options{FS: &dyingFS{files.OS, renames}}), errKilled)
			}})
			t.Fatalf("it ended with %v", err)
		}()
		first := keys.held
		restored, _, err := Restore(t.Context(), f, c, generation.Occasion{Seed: 2}, keys)
		must(t, err)
		disk, err := store.Open(target, c.Charter(), n.ID, store.Options{})
		must(t, err)
		if stored, _ := disk.Replica(north); stored.Last != restoredRecords || disk.Found() != store.Intact || restored.Generation != first || !files.OS.Apart(n.DataDir) {
			t.Errorf("after %d renames, the disk is %v, with %d entries", renames, disk.Found(), stored.Last)
		}
		must(t, disk.Close())
	}
}

func TestALedgerInWhichAMarketWentBackIsNamedAndCanBeRestored(t *testing.T) {
	f, batches := on(newDisk()), batchesOf(t, 3)
	log := chain(batches[0], batches[1], batches[0], batches[2])
	take(t, f, log)
	if _, err := f.Verify(t.Context()); !strings.Contains(fmt.Sprint(err), `"north.a" goes back to position 1 after 2`) || !restoredLog(t, f).equals(log) {
		t.Errorf("got %v", err)
	}
}

func TestARestoreByAnEarlierReleaseIsToldForEver(t *testing.T) {
	const originKind = 5
	origin, err := (&pb.Origin{Cluster: "first", CompleteBefore: &timestamppb.Timestamp{Seconds: 7}}).MarshalVT()
	must(t, err)
	note := shardlog.Entry{Point: shardlog.Point{Index: 1, Epoch: 1}, Data: append([]byte{originKind}, origin...)}
	f, log := on(newDisk()), oneShard{note, shardlog.Link(note.Place(), 1, batchesOf(t, 1)[0])}
	take(t, f, log[:1])
	m := take(t, f, log)
	restored, _, err := Restore(t.Context(), f, blankCluster(t), generation.Occasion{}, &keyring{})
	must(t, err)
	for _, lineage := range [][]generation.Summary{m.Lineage, restored.Earlier} {
		if len(lineage) != 2 || lineage[0].Kind != generation.KindRestored || lineage[0].Through != 7_000_000 {
			t.Errorf("the lineage is %+v", lineage)
		}
	}
}
