package archive_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustSay(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("got %v, want an error with %q", err, phrase)
	}
}

// region is two shards' logs, a store, and the nodes that supply it.
type region struct {
	*testing.T
	store   *archivetest.Store
	logs    map[topology.ShardID]*volumetest.Log
	lineage []generation.Summary
	now     time.Time
	nodes   []*node
}

func newRegion(t *testing.T) *region {
	r := &region{T: t, store: archivetest.New(1), logs: map[topology.ShardID]*volumetest.Log{}, lineage: []generation.Summary{{Generation: 7}}, now: time.Unix(1e9, 0)}
	for _, id := range topology.Shards(1) {
		r.logs[id] = volumetest.NewLog(id, uint64(id))
	}
	r.nodes = []*node{r.boot(topology.Node(topology.North, 1)), r.boot(topology.Node(topology.North, 2))}
	r.grow(35)
	return r
}

func (r *region) grow(entries int) {
	for _, log := range r.logs {
		log.Grow(entries)
	}
}

func (r *region) rounds(count int) {
	for range count {
		r.now = r.now.Add(archive.Interval)
		for _, n := range slices.Backward(r.nodes) { // The second replica has every chance to do the first one's work.
			for n.Round(r.Context()) {
			}
		}
	}
}

// read returns the flaws of a store that has exactly the logs.
func (r *region) read() (*copies.Set, error) {
	contents, err := archive.Inspect(r.Context(), "the store", r.store)
	if err != nil {
		return nil, err
	}
	c, err := copies.Join([]*copies.Source{&contents.Source}, nil)
	if err != nil {
		return nil, err
	}
	var got [2][]shardlog.Entry
	err = c.EachEntry(r.Context(), func(slot int, e shardlog.Entry) error {
		e.Data = bytes.Clone(e.Data)
		got[slot] = append(got[slot], e)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for slot, id := range topology.Shards(1) {
		if !volumetest.Same(got[slot], r.logs[id].Entries) {
			return nil, errors.New("the store has another log")
		}
	}
	flaws, err := contents.Flaws(r.Context())
	return c, errors.Join(append(flaws, err)...)
}

func through(c *copies.Set) time.Time {
	return slices.MinFunc(c.Logs, func(a, b *copies.Log) int { return a.Through.Compare(b.Through) }).Through
}

func (r *region) wantWhole() {
	r.Helper()
	c, err := r.read()
	if must(r.T, err); !through(c).Equal(r.now) {
		r.Fatalf("the store is whole through %v, and it is %v", through(c), r.now)
	}
}

// node implements archive.Node and archive.Disk.
type node struct {
	*archive.Archiver
	archive.Disk // Nil, since it evicts nothing.
	region       *region
	perVolume    uint64
	rotten       bool
	ownersDown   bool
	noHorizon    bool
	shortOfACopy bool
	blockBytes   int
}

func (r *region) boot(id topology.NodeID) *node {
	n := &node{region: r, perVolume: 10, blockBytes: volume.DefaultBlockBytes}
	n.Archiver = archive.New(archive.Options{
		Cluster: "c", Shards: 1, Self: id, Store: r.store, Node: n, Disk: n, KeepLocal: archive.Forever,
		Library: archive.NewLibrary(r.Context(), "c", r.store), Log: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return r.now }, Sleep: func(context.Context, time.Duration) error { return nil }, Rand: rand.New(rand.NewPCG(uint64(id), 0)),
	})
	return n
}

func (n *node) Replicas() (list []archive.Replica, _ []generation.Summary) {
	for _, id := range topology.Shards(1) {
		list = append(list, archive.Replica{Shard: id, Horizon: n.region.logs[id].End().Index, First: n.Self.Number() == 1})
		if n.noHorizon {
			list[len(list)-1].Horizon = 0
		}
	}
	return list, n.region.lineage
}

func (n *node) Confirm(_ context.Context, ids []topology.ShardID) map[topology.ShardID]archive.Confirmation {
	ends := map[topology.ShardID]archive.Confirmation{}
	for _, id := range ids {
		if !n.ownersDown {
			ends[id] = archive.Confirmation{End: n.region.logs[id].End().Index, Redundant: !n.shortOfACopy}
		}
	}
	return ends
}

func (n *node) Volumes(id topology.ShardID) (names []volume.Name, _ error) {
	for last := n.perVolume; last < n.region.logs[id].End().Index; last += n.perVolume {
		names = append(names, volume.Name{After: last - n.perVolume, Last: last, Whole: true})
	}
	return names, nil
}

func (n *node) OpenVolume(id topology.ShardID, name volume.Name) (files.File, *volume.Reader, error) {
	entries, prev := n.region.logs[id].Entries, shardlog.Root
	if name.After > 0 {
		prev = entries[name.After-1].Place()
	}
	var content bytes.Buffer
	w := volume.NewWriter(&content, id, prev, true)
	w.BlockBytes = n.blockBytes
	for _, e := range entries[name.After:name.Last] {
		must(n.region.T, w.Add(e))
	}
	if must(n.region.T, w.Close()); n.rotten {
		content.Bytes()[0] ^= 1
	}
	f := memoryFile{content: bytes.NewReader(content.Bytes())}
	r, err := volume.Open(f, f.content.Size())
	return f, r, err
}

func (n *node) Describe(id topology.ShardID, name volume.Name) (volume.Summary, int64, error) {
	f, r, err := n.OpenVolume(id, name)
	must(n.region.T, err)
	size, err := f.Size()
	return r.Summary, size, err
}

func (*node) Evicted() map[topology.ShardID]uint64 { return nil }
func (*node) Listed(topology.ShardID, uint64)      {}

func (n *node) Entries(id topology.ShardID, lo, hi uint64, _ int) ([]shardlog.Entry, error) {
	return n.region.logs[id].Entries[lo-1 : hi-1], nil
}

type memoryFile struct {
	files.File
	content *bytes.Reader
}

func (f memoryFile) ReadAt(p []byte, at int64) (int, error) { return f.content.ReadAt(p, at) }
func (f memoryFile) Size() (int64, error)                   { return f.content.Size(), nil }
func (f memoryFile) Close() error                           { return nil }

func TestOneReplicaUploadsEachFileOnce(t *testing.T) {
	r := newRegion(t)
	for range 12 {
		r.grow(3)
		r.rounds(1)
		r.wantWhole()
	}
	r.nodes[0] = r.boot(r.nodes[0].Self)
	r.rounds(5)
	r.wantWhole()
	for _, n := range r.nodes {
		if st := n.Status(); st.UploadedBytes != 0 || st.Trouble != "" || !st.Shards[0].Through.Equal(r.now) {
			t.Errorf("%v had nothing to upload, and says %+v", n.Self, st)
		}
	}
	for _, name := range append(r.store.Names(".volume"), r.store.Names(".piece")...) {
		if r.store.Written[name] != 1 {
			t.Errorf("%s was written %d times", name, r.store.Written[name])
		}
	}
}

// Pieces may expire, so they are no substitute.
func TestAVolumeIsUploadedThoughPiecesHoldItsEntries(t *testing.T) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	for _, r.nodes[0].perVolume = range []uint64{100, 10} {
		r.rounds(1)
		r.wantWhole()
	}
	if names := r.store.Names(".volume"); len(names) != 6 {
		t.Errorf("the store has %v", names)
	}
}

func TestTheSecondReplicaTakesOver(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	r.nodes = r.nodes[1:]
	r.nodes[0].perVolume = 8 // It cuts its volumes elsewhere, too.
	for range 5 {
		r.grow(7)
		r.rounds(1)
	}
	r.wantWhole()
}

func TestAnyFileThatIsSpoiledOrLostIsFoundAndRepaired(t *testing.T) {
	for what, harm := range map[string]func(*archivetest.Store, string){
		"a changed bit": (*archivetest.Store).Rot,
		"lost":          func(s *archivetest.Store, name string) { delete(s.Files, name) },
		"emptied":       func(s *archivetest.Store, name string) { s.Files[name] = nil },
		"longer":        func(s *archivetest.Store, name string) { s.Files[name] = append(s.Files[name], 0) },
		"all lost":      func(s *archivetest.Store, _ string) { clear(s.Files) },
	} {
		t.Run(what, func(t *testing.T) {
			r := newRegion(t)
			r.nodes = r.nodes[:1]
			r.rounds(1)
			for _, name := range r.store.Names("") {
				harm(r.store, name)
				if _, err := r.read(); err == nil {
					t.Fatalf("nothing is said of %s", name)
				}
				r.rounds(1)
				r.wantWhole()
			}
		})
	}
}

// It would lend its time to a shard that is further behind.
func TestAnotherShardsReceiptIsFound(t *testing.T) {
	r := newRegion(t)
	r.logs[topology.Shard(topology.North, 0)].Grow(5)
	r.rounds(2)
	names := r.store.Names(".north-1.json")
	r.store.Files[names[0]] = r.store.Files[names[1]]
	_, err := r.read()
	mustSay(t, err, "is not the receipt that its name says")
}

func TestAnotherNodesReceiptIsFound(t *testing.T) {
	r := newRegion(t)
	r.rounds(2)
	names := r.store.Names("receipts/north-0.")
	r.store.Files[names[0]] = r.store.Files[names[1]]
	_, err := r.read()
	mustSay(t, err, "is not the receipt that its name says")
}

func TestAStoreThatHasLostAFileIsNotCalledWhole(t *testing.T) {
	for _, kind := range []string{".volume", ".piece"} {
		r := newRegion(t)
		r.rounds(2)
		delete(r.store.Files, r.store.Names(kind)[0])
		r.store.Forgets = 1
		r.rounds(1)
		for _, n := range r.nodes {
			if st := n.Status(); !st.Shards[0].Through.IsZero() {
				t.Errorf("without a %s, %v says %+v", kind, n.Self, st)
			}
		}
	}
}

func TestNoReceiptRestsOnAFileThatDidNotReadBack(t *testing.T) {
	// A receipt that is spoiled too is not counted, whatever it rests on.
	for name, spared := range map[string]string{"spoiled receipts": "", "sound receipts": ".json"} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t)
			r.nodes = r.nodes[:1]
			r.rounds(1)
			before := r.now
			r.grow(2)
			r.store.Spoils, r.store.SparesSuffix = 1, spared
			if r.rounds(3); !r.nodes[0].Status().Shards[0].Through.Equal(before) {
				t.Errorf("it says %+v", r.nodes[0].Status())
			}
			r.store.Calm()
			r.rounds(1)
			r.wantWhole()
		})
	}
}

func TestTimePassesOnlyOnAnOwnersWord(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	before := r.now
	r.nodes[0].ownersDown, r.nodes[1].ownersDown = true, true
	r.grow(2)
	r.rounds(2)
	c, err := r.read()
	if must(t, err); !through(c).Equal(before) {
		t.Errorf("it is whole through %v, and no owner has spoken since %v", through(c), before)
	}
}

func TestARottenVolumeIsNotUploaded(t *testing.T) {
	r := newRegion(t)
	r.nodes[0].rotten = true
	r.rounds(1)
	if mustSay(t, errors.New(r.nodes[0].Status().Trouble), "the node's own"); len(r.store.Names(".volume")) > 0 {
		t.Fatal("it was uploaded")
	}
	r.rounds(4)
	r.wantWhole()
}

func TestAStoreServesOneRegion(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	south := r.boot(topology.Node(topology.South, 1))
	south.Round(t.Context())
	if mustSay(t, errors.New(south.Status().Trouble), "a store of its own"); len(south.Status().Shards) > 0 || len(r.store.Names("south-1.json")) > 0 {
		t.Errorf("South counts on it: %+v", south.Status())
	}
}

func TestAHistoryThatWasGivenUpIsNeverTaken(t *testing.T) {
	for _, grown := range []int{2, 8, 30} { // The new log is shorter, has a volume of the same range, or is longer.
		r := newRegion(t)
		r.rounds(1)
		for id, log := range r.logs {
			log.Entries = log.Entries[:24]
			log.Entries = append(log.Entries, shardlog.Link(log.End(), 1_500_000, ledger.Opening(id, "halt", 0, 1)))
		}
		r.grow(grown)
		r.lineage = append(r.lineage, generation.Summary{Generation: 3, Parent: 7})
		r.nodes = []*node{r.boot(r.nodes[0].Self)}
		r.rounds(1)
		r.wantWhole()

		for _, name := range r.store.Names(r.lineage[1].Generation.String()) {
			r.store.Rot(name)
		}
		if _, err := r.read(); err == nil {
			t.Error("without its receipts, the store goes back to the generation before")
		}
	}
}

func TestALongListingIsReadFromItsEndAndWholeOnceAMinute(t *testing.T) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	r.nodes[0].perVolume = 1
	r.logs[topology.Shard(topology.North, 0)].Grow(1000)
	r.rounds(1)
	r.grow(2)
	r.rounds(1)
	r.wantWhole()
	delete(r.store.Files, r.store.Names(".volume")[500])
	r.now = r.now.Add(time.Minute)
	r.rounds(1)
	r.wantWhole()
}

func TestALargeStoreThatIsRolledBackIsRefilledAtOnce(t *testing.T) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	r.nodes[0].perVolume = 1
	r.logs[firstShard].Grow(1000)
	r.rounds(1)
	earlier := maps.Clone(r.store.Files)
	r.grow(5)
	r.rounds(1)
	r.store.Files = earlier
	r.rounds(1)
	r.wantWhole()
}

func TestAnEmptiedStoreCountsAsDamage(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	clear(r.store.Files)
	r.rounds(1)
	if r.nodes[0].Status().DamagedFiles+r.nodes[1].Status().DamagedFiles == 0 {
		t.Error("it was filled again in silence")
	}
}

func TestAStoreThatMayHaveTheLastCopyIsListedWholeInEveryRound(t *testing.T) {
	r := newRegion(t)
	n := r.nodes[0]
	r.nodes, n.perVolume = r.nodes[:1], 1
	r.logs[firstShard].Grow(1000)
	r.rounds(1)
	for _, cause := range []*bool{&n.shortOfACopy, &n.ownersDown} {
		if r.rounds(1); n.Status().Shards[0].ListedAt.Equal(r.now) {
			t.Fatal("it was listed whole with no cause")
		}
		lost := r.store.Names(".volume")[500]
		delete(r.store.Files, lost)
		*cause = true
		if r.rounds(1); !n.Status().Shards[0].ListedAt.Equal(r.now) || r.store.Files[lost] == nil {
			t.Fatalf("the loss was not repaired: %+v", n.Status())
		}
		*cause = false
	}
}

func TestAVolumeMayBeRepairedWithOtherBytes(t *testing.T) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	r.rounds(1)
	names := r.store.Names(".volume")
	r.store.Rot(names[0])
	r.nodes[0].blockBytes = 100 // As after an upgrade.
	if r.rounds(1); len(r.store.Names(".volume")) != len(names)+1 {
		t.Fatalf("the store has %v", r.store.Names(".volume"))
	}
	r.wantWhole()
}
