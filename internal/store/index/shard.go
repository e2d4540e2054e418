package index

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/wire"
)

// A key is a shard, a kind and a number. The kinds are:
const (
	kindHead  = 'h' // Number 0: the seed, the applied entry and the count of states.
	kindState = 's' // The nth state.
	kindLinks = 'l' // A hash's links. Pebble's default merger joins those that collide.
)

const (
	// checkpointWork is the work after which a checkpoint is due. It is put off
	// while the last is still being saved, until maxWork: then the ledger waits.
	checkpointWork = 1 << 16
	maxWork        = 8 * checkpointWork
	// maxStates is how many states are kept before they are folded into one.
	maxStates = 16
)

// shardIndex implements ledger.Index.
type shardIndex struct {
	store *Store
	id    topology.ShardID
	seed  uint64

	recent linkMap    // Added since the last checkpoint.
	saving linkMap    // In the checkpoint under way.
	saved  chan error // Its result. Nil if there is none.
	states uint64     // Belongs to the checkpoint under way.
	err    error
	lookup []byte // Scratch space for a key.
}

type linkMap map[uint64][]ledger.Link

func (x *shardIndex) key(b []byte, kind byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint16(b, uint16(x.id)), kind), n)
}

// get returns a copy of a key's value, or nil. Pebble's own Get expects to find
// its key, and so skips the filters of the last level, where most keys are.
func (x *shardIndex) get(key []byte) (value []byte, err error) {
	it, err := x.store.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	if it.SeekPrefixGE(key) {
		value, err = it.ValueAndErr()
		value = slices.Clone(value)
	}
	if err := errors.Join(err, it.Close()); err != nil {
		return nil, x.store.damaged(err)
	}
	return value, nil
}

func (x *shardIndex) Restore() (ledger.Restored, error) {
	head, err := x.get(x.key(nil, kindHead, 0))
	if head == nil {
		var seed [8]byte
		rand.Read(seed[:])
		x.seed = binary.LittleEndian.Uint64(seed[:])
		return ledger.Restored{Seed: x.seed}, err
	}
	r := wire.NewReader(head)
	restored := ledger.Restored{Seed: r.Word(), Applied: r.Uint()}
	x.seed, x.states = restored.Seed, r.UintUpTo(maxStates)
	if err := r.Close(); err != nil {
		return ledger.Restored{}, x.store.damaged(err)
	}
	restored.States, err = x.readStates()
	return restored, err
}

func (x *shardIndex) readStates() ([][]byte, error) {
	states := make([][]byte, x.states)
	for n := range x.states {
		var err error
		if states[n], err = x.get(x.key(nil, kindState, n)); err != nil {
			return nil, err
		} else if states[n] == nil {
			return nil, x.store.damaged(errors.New("a state is missing"))
		}
	}
	return states, nil
}

func (x *shardIndex) Add(hash uint64, link ledger.Link) {
	x.recent[hash] = append(x.recent[hash], link)
}

func (x *shardIndex) Lookup(hash uint64, links []ledger.Link) ([]ledger.Link, error) {
	links = append(append(links, x.recent[hash]...), x.saving[hash]...)
	x.lookup = x.key(x.lookup[:0], kindLinks, hash)
	value, err := x.get(x.lookup)
	r := wire.NewReader(value)
	for r.Len() > 0 {
		links = append(links, ledger.Link{Entry: r.Uint(), Previous: r.Uint()})
	}
	if r.Err() != nil {
		return nil, x.store.damaged(r.Err())
	}
	return links, err
}

func (x *shardIndex) Due(work int) bool {
	if len(x.saved) > 0 {
		x.await()
	}
	return work >= maxWork || (work >= checkpointWork && x.saved == nil)
}

// await waits for the checkpoint under way. If that failed, its links stay in memory.
func (x *shardIndex) await() {
	if x.saved != nil {
		if x.err, x.saved = <-x.saved, nil; x.err == nil {
			x.saving = nil
		}
	}
}

func (x *shardIndex) Checkpoint(applied uint64, state []byte) error {
	if x.await(); x.err != nil {
		return x.err
	}
	links, saved := x.recent, make(chan error, 1)
	x.recent, x.saving, x.saved = linkMap{}, links, saved
	x.store.commits.Go(func() { saved <- x.save(links, applied, state) })
	return nil
}

// save runs in the background. Writing to a plain batch cannot fail; committing it can.
func (x *shardIndex) save(links linkMap, applied uint64, state []byte) error {
	if x.states == maxStates {
		states, err := x.readStates()
		if err != nil {
			return err
		}
		if state, err = ledger.Fold(append(states, state)); err != nil {
			return x.store.damaged(err)
		}
		x.states = 0
	}
	batch := x.store.db.NewBatch()
	defer batch.Close()
	hashes := make([]uint64, 0, len(links))
	for hash := range links {
		hashes = append(hashes, hash)
	}
	slices.Sort(hashes) // Pebble inserts sorted keys faster.
	var key, value []byte
	for _, hash := range hashes {
		key, value = x.key(key[:0], kindLinks, hash), value[:0]
		for _, link := range links[hash] {
			value = wire.Uint(wire.Uint(value, link.Entry), link.Previous)
		}
		_ = batch.Merge(key, value, nil)
	}
	_ = batch.Set(x.key(nil, kindState, x.states), state, nil)
	x.states++
	_ = batch.Set(x.key(nil, kindHead, 0), wire.Uint(wire.Uint(wire.Word(nil, x.seed), applied), x.states), nil)
	return batch.Commit(pebble.NoSync)
}
