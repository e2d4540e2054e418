package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

const oldCluster = "old"

// oneShard is an upgraded cluster in which only north/0 has a log.
type oneShard []shardlog.Entry

// batchesOf returns resolves on one market, one to a batch.
func batchesOf(t testing.TB, n int) (batches [][]byte) {
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	for i := range n {
		draft.Decide(&schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: fmt.Sprint(i)}}, 1)
		batches = append(batches, draft.Seal(nil))
	}
	return batches
}

func chain(batches ...[]byte) (log oneShard) {
	parent := shardlog.Root
	for _, batch := range batches {
		e := shardlog.Link(parent, 1, batch)
		log, parent = append(log, e), e.Place()
	}
	return log
}

func withRecords(t testing.TB, n int) oneShard { return chain(batchesOf(t, n)...) }

func (log oneShard) equals(other oneShard) bool {
	return slices.EqualFunc(log, other, func(a, b shardlog.Entry) bool { return a.Point == b.Point && slices.Equal(a.Data, b.Data) })
}

// ReadLog gives an empty page, and then one for each entry.
func (log oneShard) ReadLog(_ context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		upgraded := generation.Summary{Generation: generation.OfUpgraded(oldCluster), Kind: generation.KindUpgraded}
		cursor, _ := feed.Resume(after, feed.Filter{}, []topology.Generation{upgraded.Generation}, 1)
		lineage, err := json.Marshal([]generation.Summary{upgraded})
		if !yield(&client.LogPage{Cluster: oldCluster, Lineage: lineage, Cursor: cursor.String()}, err) {
			return
		}
		for _, e := range log[cursor.Places[0].Index:] {
			cursor.Places[0] = feed.PlaceOf(e)
			if !yield(&client.LogPage{Entries: []*pb.LogEntry{{Index: e.Index, Epoch: uint64(e.Epoch), Data: e.Data}}, Cursor: cursor.String()}, nil) {
				return
			}
		}
	}
}

func newDisk() *memfs.FS { return memfs.New(rand.New(rand.NewPCG(1, 2))) }

// on returns a folder whose parts hold three batches each.
func on(fs files.FS) Folder { return Folder{fs: fs, path: "backup", partBytes: 160, keysInMemory: 100} }

func take(t testing.TB, f Folder, cluster oneShard) *Manifest {
	t.Helper()
	m, _, err := f.Take(t.Context(), cluster, nil)
	must(t, err)
	return m
}

func verified(t *testing.T, f Folder) (records uint64) {
	t.Helper()
	origin, err := f.Verify(t.Context())
	must(t, err)
	return origin.Shards[0].Records
}

// releasedCluster answers as one before the chain does, whose batches this program does not see.
type releasedCluster struct{}

func (releasedCluster) ReadLog(context.Context, string, func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		yield(&client.LogPage{Cursor: "AQJjMQEDAQEBH2PB4sPOqMY"}, nil)
	}
}

func TestAClusterThatHasNotBeenUpgradedDoesNotPassForEmpty(t *testing.T) {
	if _, _, err := on(newDisk()).Take(t.Context(), releasedCluster{}, nil); !strings.Contains(fmt.Sprint(err), "before protocol 12") {
		t.Errorf("got %v", err)
	}
}

func TestACrashAtAnyMomentLeavesTheLastBackupGood(t *testing.T) {
	cluster, disk := withRecords(t, 12), newDisk()
	first := take(t, on(disk), cluster[:4])
	var crashes []files.FS
	disk.Intercept(func(memfs.Op) error {
		for _, chance := range []float64{0, 0.5, 1} {
			crashes = append(crashes, disk.AfterPowerLoss(chance))
		}
		return nil
	})
	take(t, on(disk), cluster)
	if got := verified(t, on(disk.Durable())); got != 12 {
		t.Errorf("a backup that had finished kept %d records", got)
	}
	for i, fs := range crashes {
		origin, err := on(fs).Verify(t.Context())
		must(t, err)
		want := uint64(4)
		if origin.CompleteBefore.AsTime().After(first.CompleteBefore) {
			want = 12
		}
		if got := origin.Shards[0].Records; got < want {
			t.Errorf("crash %d left %d records, and claims %d", i, got, want)
		}
		if take(t, on(fs), cluster); verified(t, on(fs)) != 12 {
			t.Errorf("the run after crash %d did not finish the job", i)
		}
	}
}

func TestEveryChangedByteAndMissingFileIsFound(t *testing.T) {
	f := on(newDisk())
	m := take(t, f, withRecords(t, 4))
	for _, name := range []string{manifestName, partName(0), partName(len(m.Parts) - 1)} {
		good := contents(t, f, name)
		for i := range good {
			flipped := []byte(string(good))
			flipped[i] ^= 1
			for _, bad := range [][]byte{flipped, good[:i]} {
				overwrite(t, f, name, bad)
				if _, err := f.Verify(t.Context()); !errors.Is(err, ErrDamaged) {
					t.Fatalf("%s, spoilt at byte %d: %v", name, i, err)
				}
			}
		}
		overwrite(t, f, name, good)
	}
	must(t, f.fs.Remove(f.join(partName(0))))
	_, verifying := f.Verify(t.Context())
	if _, _, adding := f.Take(t.Context(), nil, nil); !errors.Is(verifying, ErrDamaged) || !errors.Is(adding, ErrDamaged) {
		t.Errorf("without its first part: %v, and %v", verifying, adding)
	}
}

func TestGoodChecksumsHideNeitherAGapNorABrokenChain(t *testing.T) {
	batches := batchesOf(t, 3)
	log, other := chain(batches...), chain(nil, batches[1], batches[2])
	changed := shardlog.Entry{Point: log[0].Point, Data: slices.Clone(log[0].Data)}
	changed.Data[len(changed.Data)-1]++
	for want, c := range map[string]struct {
		cluster  oneShard
		brokenAt int // Zero if its chain is whole.
	}{
		"position 3 where 2 should be": {chain(batches[0], batches[2]), 0},
		"entry 3 where 2 should be":    {oneShard{log[0], log[2]}, 2},
		"is broken at entry 1":         {oneShard{changed, log[1]}, 1},
		"is broken at entry 3":         {oneShard{log[0], log[1], other[2]}, 3},
		"is broken at entry 2":         {oneShard{log[0], shardlog.Unchained(log[1].Point, batches[1])}, 2},
	} {
		if _, err := unpackedFolder(t, c.cluster).Verify(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		// A packed part cannot hold a broken chain, so the run that would write one fails.
		f := on(newDisk())
		_, _, err := f.Take(t.Context(), c.cluster, nil)
		if c.brokenAt > 0 {
			want = fmt.Sprint("is broken at or shortly before entry ", c.brokenAt)
		} else {
			_, err = f.Verify(t.Context())
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("packed, got %v, want %q", err, want)
		}
	}
}

// unpackedFolder writes a backup of format 4.
func unpackedFolder(t *testing.T, log oneShard) Folder {
	f := on(newDisk())
	m := take(t, f, nil)
	written, err := f.createPart(0)
	must(t, err)
	for _, e := range log {
		must(t, written.add(&pb.LogEntry{Index: e.Index, Epoch: uint64(e.Epoch), Data: e.Data}))
	}
	part, err := f.finishPart(written)
	must(t, err)
	cursor, err := m.ends()
	cursor.Places[0] = feed.PlaceOf(log[len(log)-1])
	m.Format, m.Heads, m.Parts, m.Cursor = chainedFormat, nil, []Part{part}, cursor.String()
	must(t, errors.Join(err, f.writeManifest(m)))
	return f
}

func TestAFolderOfUnpackedPartsGoesOnWithPackedOnes(t *testing.T) {
	log := withRecords(t, 9)
	f := unpackedFolder(t, log[:4])
	if m := take(t, f, log); m.Parts[0].Packed || !m.Parts[1].Packed || !restoredLog(t, f).equals(log) {
		t.Errorf("its parts are %+v", m.Parts)
	}
}

func TestVerifyReadsEachPartOnce(t *testing.T) {
	disk, reads := newDisk(), 0
	f := on(disk)
	take(t, f, withRecords(t, 1000)) // Ten times the keys that it holds in memory.
	disk.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpRead && op.Offset == 0 && op.Path == f.join(partName(0)) {
			reads++
		}
		return nil
	})
	if verified(t, f); reads != 1 {
		t.Errorf("it read the first part %d times", reads)
	}
}

func TestAManifestThatHasLostItsLastPartIsFound(t *testing.T) {
	f := on(newDisk())
	m := take(t, f, withRecords(t, 8))
	m.Parts = m.Parts[:len(m.Parts)-1]
	must(t, f.writeManifest(m))
	if _, err := f.Verify(t.Context()); !strings.Contains(fmt.Sprint(err), "the chain of shard north/0 ends at") {
		t.Errorf("got %v", err)
	}
}

func TestARestoreThatIsRefusedChangesNothing(t *testing.T) {
	f, dir, host := on(newDisk()), t.TempDir(), []string{"127.0.0.1"}
	take(t, f, withRecords(t, 4))
	c, err := bootstrap.Plan{North: host, South: host, Witness: host, Shards: 2}.Config()
	must(t, err)
	must(t, bootstrap.Create(dir, c, bootstrap.ClientFile))
	if _, err := restore(t, f, c); !strings.Contains(fmt.Sprint(err), "--shards 1") {
		t.Errorf("with other shards: %v", err)
	}
	blank := &claim{FS: files.OS}
	defer blank.release()
	for _, n := range c.Nodes {
		must(t, blank.addUnused(c, n, false))
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "*", "*"+stagedSuffix)); left != nil {
		t.Errorf("it left %v", left)
	}
}

func FuzzBackup(f *testing.F) {
	folder := on(newDisk())
	m := take(f, folder, withRecords(f, 2))
	f.Add(m.encode(), contents(f, folder, partName(0)))
	f.Fuzz(func(t *testing.T, manifest, part []byte) {
		overwrite(t, folder, manifestName, manifest)
		overwrite(t, folder, partName(0), part)
		if origin, err := folder.Verify(t.Context()); err == nil && origin.Shards[0].Records != 2 {
			t.Errorf("it passed, with %v", origin)
		}
	})
}

func contents(t testing.TB, f Folder, name string) []byte {
	file, err := f.fs.Open(f.join(name))
	must(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	must(t, err)
	return data
}

func overwrite(t *testing.T, f Folder, name string, data []byte) {
	must(t, durable.Replace(f.fs, f.join(name), f.join(scratchName), data))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARestoreCountsExactlyTheMarketsThatAreOpen(t *testing.T) {
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	create := func(market string) {
		draft.Decide(&schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}, 1)
	}
	changes := 0
	set := func(market string, status schema.Status, version uint64) {
		changes++
		key := schema.Key{Market: market, RequestID: fmt.Sprint(changes)}
		draft.Decide(&schema.Request{Op: schema.SetStatus, Key: key, Status: status, MarketVersion: version}, 1)
	}
	const stale = 9 // A change that names this version is rejected.
	create("north.open")
	set("north.open", schema.Suspended, stale)
	create("north.reopened")
	set("north.reopened", schema.Suspended, 0)
	set("north.reopened", schema.Open, 2)
	create("north.suspended")
	set("north.suspended", schema.Suspended, 0)
	set("north.suspended", schema.Open, stale)
	create("north.closed")
	set("north.closed", schema.Closed, 0)

	f := on(newDisk())
	take(t, f, chain(draft.Seal(nil)))
	c, err := f.open(t.Context())
	must(t, err)
	for _, c.keysInMemory = range []int{1, 1000} {
		tally, err := c.verify(t.Context(), nil, nil)
		must(t, err)
		if got := tally.openMarkets(); got != 2 {
			t.Errorf("it counts %d open markets, and not 2", got)
		}
	}
}

func TestAMarketsPositionsAreCheckedAfterItHasLeftMemory(t *testing.T) {
	for later, sound := range map[uint64]bool{1: false, 2: false, 3: true, 4: false} {
		tally := newTally(1, 2*4)
		defer tally.close()
		north := tally.shards[0]
		add := func(market string, position uint64) {
			must(t, north.advance(&schema.Record{Key: schema.Key{Market: market, Account: "ana"}, Position: position}))
		}
		add("north.a", 1)
		add("north.a", 2)
		for i := range 50 {
			add(fmt.Sprint("north.m", i), 1)
		}
		add("north.a", later)
		gap := north.markets.conclude(t.Context())
		if err := errors.Join(gap, north.markets.stray); (err == nil) != sound || len(north.markets.recent) > 4 {
			t.Errorf("position %d after 2 gives %v, with %d markets in memory", later, err, len(north.markets.recent))
		}
	}
}

func TestVerifyFindsAKeyThatWasDecidedTwice(t *testing.T) {
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	var batches [][]byte
	for i, id := range []string{"a", "b", "twice", "c", "d", "e", "twice", "f"} {
		draft := l.BeginDraft(2) // Like an owner whose index has lost a key, it decides without a search.
		draft.Decide(&schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: id}}, 1)
		batches = append(batches, draft.Seal(nil))
		must(t, l.Apply(uint64(i+1), 1, batches[i], nil))
	}
	cluster := chain(batches...)
	for _, keysInMemory := range []int{1, 3, 4, 100} {
		f := on(newDisk())
		f.keysInMemory = keysInMemory
		take(t, f, cluster[:6])
		verified(t, f)
		take(t, f, cluster)
		_, err := f.Verify(t.Context())
		if !strings.Contains(fmt.Sprint(err), "north.a/ana/twice at positions 3 and 7") || errors.Is(err, ErrDamaged) {
			t.Errorf("with %d keys in memory: %v", keysInMemory, err)
		}
		// It may be the only copy of the ledger.
		_, err = restore(t, f, blankCluster(t))
		must(t, err)
	}
}
