// Package replay runs all of a node's storage as the simulator does: the real store,
// index and ledger, on one goroutine and a simulated disk, from one seed.
package replay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestASeedReplaysToTheSameBytesAndLosesNoRecord(t *testing.T) {
	var previous []uint64
	for seed := range uint64(6) {
		first, second := run(t, seed), run(t, seed)
		if !slices.Equal(first, second) {
			t.Fatalf("seed %d left different disks", seed)
		} else if slices.Equal(first, previous) {
			t.Fatalf("seeds %d and %d left the same disks", seed-1, seed)
		}
		previous = first
	}
}

// run returns the disk's digest after each of many crashes.
func run(t *testing.T, seed uint64) (digests []uint64) {
	n := &node{rng: rand.New(rand.NewPCG(seed, 0)), answered: make(map[schema.Key]schema.Record)}
	n.disk = memfs.New(n.rng)
	runs := 0
	for life := range 20 {
		n.disk.HaltAfter(n.rng.IntN(400))
		if err := n.live(); !n.disk.Halted() || errors.Is(err, errWrongRecord) {
			t.Fatalf("seed %d, life %d: %v", seed, life, err)
		}
		if n.rng.IntN(3) == 0 {
			n.disk = n.disk.Kill()
		} else {
			n.disk = n.disk.PowerCut()
		}
		digests = append(digests, n.disk.Digest(), n.disk.Durable().Digest())
		runs += len(slices.DeleteFunc(n.disk.Files("/"), func(path string) bool { return !strings.HasSuffix(path, ".run") }))
	}
	if runs == 0 || n.retries == 0 {
		t.Fatalf("seed %d tested too little: %d index runs, and %d retries", seed, runs, n.retries)
	}
	return digests
}

var errWrongRecord = errors.New("a retry did not get its original record")

// node is the storage of a node that owns two shards.
type node struct {
	rng      *rand.Rand
	disk     *memfs.FS
	tasks    *background.Manual
	store    *store.Disk
	answered map[schema.Key]schema.Record
	retries  int
}

// Run implements background.Runner. Random delays let tasks overtake each other.
func (n *node) Run(delay time.Duration, task func()) {
	n.tasks.Run(delay+time.Duration(n.rng.IntN(3000))*time.Microsecond, task)
}

// live boots, and decides requests until something fails.
func (n *node) live() (err error) {
	n.tasks = new(background.Manual)
	tuning := store.Tuning{SegmentBytes: 2 << 10, PreallocateBytes: 1 << 10, ScrubPause: 50 * time.Millisecond}
	n.store, err = store.Open("/data", "test", topology.Node(topology.North, 1), store.Options{FS: n.disk, Runner: n, Random: n.rng.Uint64, Tuning: tuning})
	if err != nil {
		return err
	}
	indexes, err := index.Open(n.store.IndexDir(), index.Options{FS: n.disk, Runner: n, Random: n.rng.Uint64, Shards: 2, Tuning: index.SmallTuning()})
	if err != nil {
		return err
	}
	var replicas [2]*replica
	for i := range replicas {
		if replicas[i], err = n.load(indexes, topology.Shard(topology.North, i)); err != nil {
			return err
		}
	}
	for err == nil {
		if n.rng.IntN(10) == 0 {
			indexes.Scrub()
		}
		err = n.serve(replicas[n.rng.IntN(len(replicas))])
	}
	return err
}

type replica struct {
	id     topology.ShardID
	log    shardlog.Log
	ledger *ledger.Ledger
	draft  *ledger.Draft
}

// Cached and Read implement ledger.Batches.
func (r *replica) Cached(uint64) (topology.Epoch, []byte, bool) { return 0, nil, false }

func (r *replica) Read(entry uint64) (topology.Epoch, []byte, error) {
	entries, err := r.log.Entries(entry, entry+1, 0)
	if err != nil {
		return 0, nil, err
	}
	return entries[0].Epoch, entries[0].Data, nil
}

func (n *node) load(indexes *index.Store, id topology.ShardID) (*replica, error) {
	stored, log := n.store.Replica(id)
	r := &replica{id: id, log: log}
	x, err := indexes.Shard(id, stored, log)
	if err == nil {
		r.ledger, err = ledger.Load(x, r)
	}
	for err == nil && r.ledger.Applied() < stored.Last {
		err = n.applyNext(r)
	}
	if err != nil {
		return nil, err
	}
	r.draft = r.ledger.BeginDraft(2)
	return r, nil
}

func (n *node) applyNext(r *replica) error {
	for !r.ledger.Ready() && !n.disk.Halted() {
		n.tasks.Step()
	}
	epoch, batch, err := r.Read(r.ledger.Applied() + 1)
	if err != nil {
		return err
	}
	return r.ledger.Apply(r.ledger.Applied()+1, epoch, batch, nil)
}

func (n *node) draw(r *replica) *schema.Request {
	market := fmt.Sprintf("north.%d-%d", r.id.Number(), n.rng.IntN(8))
	switch id := fmt.Sprint(n.rng.IntN(100)); n.rng.IntN(100) {
	case 0:
		return &schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: id}, Status: schema.Closed}
	case 1, 2, 3, 4, 5:
		return &schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}
	default:
		return &schema.Request{Op: schema.Place, Key: schema.Key{Market: market, Account: "ana", RequestID: id}, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 10}}
	}
}

// serve answers one request, and holds the answer against any earlier one.
func (n *node) serve(r *replica) error {
	request := n.draw(r)
	record, found, err := r.find(request.Key)
	if err != nil {
		return err
	}
	if original, retry := n.answered[request.Key]; retry {
		if n.retries++; !found || record != original {
			return fmt.Errorf("%w: got %+v, want %+v", errWrongRecord, record, original)
		}
		return nil
	}
	if !found {
		r.draft.Decide(request, 1)
		if err := n.commit(r); err != nil {
			return err
		}
		if record, _, err = r.find(request.Key); err != nil {
			return err
		}
	}
	n.answered[request.Key] = record
	return nil
}

func (r *replica) find(key schema.Key) (schema.Record, bool, error) {
	record, _, presence, err := r.ledger.Find(key)
	for err == nil && presence == ledger.Unknown {
		search := r.ledger.Search(&schema.Request{Op: schema.Get, Key: key})
		search.Run()
		record, _, presence, err = r.ledger.Conclude(search)
	}
	return record, presence == ledger.Present, err
}

func (n *node) commit(r *replica) (err error) {
	entry, done := shardlog.Entry{Point: shardlog.Point{Index: r.ledger.Applied() + 1, Epoch: 1}, Data: r.draft.Seal(nil)}, false
	n.store.Write([]shardlog.Write{{Shard: r.id, Entries: []shardlog.Entry{entry}}}, func(result error) { err, done = result, true })
	for !done {
		n.tasks.Step()
	}
	if err != nil {
		return err
	}
	return n.applyNext(r)
}
