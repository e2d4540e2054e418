package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// oneMarket is a cluster whose only records are resolves on one market, one to a batch.
type oneMarket [][]byte

func withRecords(t testing.TB, n int) (batches oneMarket) {
	l, err := ledger.Load(ledger.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft()
	for i := range n {
		draft.Decide(&ledger.Request{Op: ledger.Resolve, Key: ledger.Key{Market: "north.a", Account: "ana", RequestID: fmt.Sprint(i)}}, 1)
		batches = append(batches, draft.Seal(nil))
	}
	return batches
}

func (m oneMarket) ReadLog(_ context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		cursor, _ := feed.Resume(after, "old", 1)
		for _, batch := range m[cursor.Points[0].Index:] {
			cursor.Points[0].Index++
			if !yield(&client.LogPage{Batches: []*pb.LogBatch{{Epoch: 1, Records: batch}}, Cursor: cursor.String()}, nil) {
				return
			}
		}
	}
}

func newDisk() *memfs.FS { return memfs.New(rand.New(rand.NewPCG(1, 2))) }

// on returns a folder whose parts hold three batches each.
func on(fs files.FS) Folder { return Folder{fs: fs, path: "backup", partBytes: 64, keysPerPass: 100} }

func take(t testing.TB, f Folder, cluster oneMarket) *Manifest {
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

// fingerprintedCluster has nothing new, but for a fingerprint in its cursor.
type fingerprintedCluster struct{}

func (fingerprintedCluster) ReadLog(_ context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	cursor, _ := feed.ParseCursor(after)
	cursor.Fingerprints = []feed.Fingerprint{{Landmark: 1}, {}}
	return func(yield func(*client.LogPage, error) bool) { yield(&client.LogPage{Cursor: cursor.String()}, nil) }
}

func TestABackupKeepsItsOldFormatUntilItsCursorHasFingerprints(t *testing.T) {
	f := on(newDisk())
	before := take(t, f, withRecords(t, 4))
	after, _, err := f.Take(t.Context(), fingerprintedCluster{}, nil)
	must(t, err)
	if records := verified(t, f); before.Format != 1 || after.Format != 2 || records != 4 {
		t.Errorf("it went from format %d to %d, and has %d records", before.Format, after.Format, records)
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

func TestGoodChecksumsDoNotHideAGap(t *testing.T) {
	f, cluster := on(newDisk()), withRecords(t, 3)
	take(t, f, oneMarket{cluster[0], cluster[2]})
	if _, err := f.Verify(t.Context()); !strings.Contains(fmt.Sprint(err), "position 3 where 2 should be") {
		t.Errorf("got %v", err)
	}
}

func TestARestoreThatIsRefusedChangesNothing(t *testing.T) {
	f, dir, host := on(newDisk()), t.TempDir(), []string{"127.0.0.1"}
	take(t, f, withRecords(t, 4))
	c, err := bootstrap.Plan{North: host, South: host, Witness: host, Shards: 2}.Config()
	must(t, err)
	must(t, bootstrap.Create(dir, c, bootstrap.ClientFile))
	if _, err := f.Restore(t.Context(), c); !strings.Contains(fmt.Sprint(err), "--shards 1") {
		t.Errorf("with other shards: %v", err)
	}
	blank := &claim{FS: files.OS}
	defer blank.release()
	for _, n := range c.Nodes {
		must(t, blank.addUnused(c, n))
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
	l, err := ledger.Load(ledger.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft()
	create := func(market string) {
		draft.Decide(&ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: market}, Rules: ledger.Rules{Selections: 2}}, 1)
	}
	changes := 0
	set := func(market string, status ledger.Status, version uint64) {
		changes++
		key := ledger.Key{Market: market, RequestID: fmt.Sprint(changes)}
		draft.Decide(&ledger.Request{Op: ledger.SetStatus, Key: key, Status: status, MarketVersion: version}, 1)
	}
	const stale = 9 // A change that names this version is rejected.
	create("north.open")
	set("north.open", ledger.Suspended, stale)
	create("north.reopened")
	set("north.reopened", ledger.Suspended, 0)
	set("north.reopened", ledger.Open, 2)
	create("north.suspended")
	set("north.suspended", ledger.Suspended, 0)
	set("north.suspended", ledger.Open, stale)
	create("north.closed")
	set("north.closed", ledger.Closed, 0)

	f := on(newDisk())
	take(t, f, oneMarket{draft.Seal(nil)})
	_, tally, err := f.verify(t.Context())
	must(t, err)
	if got := tally.openMarkets(); got != 2 {
		t.Errorf("it counts %d open markets, and not 2", got)
	}
}

func TestVerifyFindsAKeyThatWasDecidedTwice(t *testing.T) {
	l, err := ledger.Load(ledger.NewMemIndex(), nil)
	must(t, err)
	var cluster oneMarket
	for i, id := range []string{"a", "b", "twice", "c", "d", "e", "twice", "f"} {
		draft := l.BeginDraft() // Like an owner whose index has lost a key, it decides without a search.
		draft.Decide(&ledger.Request{Op: ledger.Resolve, Key: ledger.Key{Market: "north.a", Account: "ana", RequestID: id}}, 1)
		cluster = append(cluster, draft.Seal(nil))
		must(t, l.Apply(uint64(i+1), 1, cluster[i], nil))
	}
	for _, keysPerPass := range []uint64{1, 3, 100} {
		f := on(newDisk())
		f.keysPerPass = keysPerPass
		take(t, f, cluster[:6])
		verified(t, f)
		take(t, f, cluster)
		_, err := f.Verify(t.Context())
		if !strings.Contains(fmt.Sprint(err), "north.a/ana/twice at positions 3 and 7") || errors.Is(err, ErrDamaged) {
			t.Errorf("with %d keys to a pass: %v", keysPerPass, err)
		}
		// It may be the only copy of the ledger.
		_, err = f.Restore(t.Context(), blankCluster(t))
		must(t, err)
	}
}
