package host

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/space"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// StorageOptions say where a node's data is, and what it is kept on.
type StorageOptions struct {
	Dir     string
	Charter string // What binds the directory to its cluster.
	// WitnessBudget is the most log that a witness may keep.
	WitnessBudget int64
	// Volumes says at what size a volume ends. Only tests and the simulator set the rest of it.
	Volumes shelf.Tuning
	// Stores is nil if the node's site has no store.
	Stores shelf.Stores

	FS          files.FS
	Runner      background.Runner // Also runs the node's jobs.
	ChoreRunner background.Runner // See store.Options.
	Random      func() uint64
	// These are left at zero, except by tests and the simulator.
	LogTuning   store.Tuning
	IndexTuning index.Tuning
}

// Resolves may take a witness past its budget by one part in resolveShare.
const resolveShare = 16

// inFlightInspections is for how many inspections, about a second, a spent budget is still overdrawn by the bets that
// were in flight. Those may be more than a small budget's part for resolves, so that part is counted from where they end.
const inFlightInspections = 20

// Storage is a node's log and index. It implements node.Disk.
type Storage struct {
	options store.Options
	disk    *store.Disk
	indexes *index.Store // Nil at the witness.
	budget  int64        // Zero in a region.
	level   space.Fullness

	writtenOff []topology.ShardID

	spentFor int   // Inspections in a row that have found the budget spent, up to inFlightInspections.
	spentTo  int64 // What the log kept at the last of those.

	mu        sync.Mutex
	unindexed map[topology.ShardID]uint64 // The checkpoints that the archiver waits for.
}

// ArchiveRemoved refuses a disk that has stubs, in a site with no store.
func ArchiveRemoved(dir string, site topology.Site) error {
	return fmt.Errorf(`%s has left old volumes to a store, and the configuration names none: put archive.%v back. `+
		`To do without an archive, first run with keep_local = "forever" until no node has a .stub file`, dir, site)
}

func openStorage(o *Options, tasks background.Runner) (_ *Storage, err error) {
	so := o.Storage
	s := &Storage{options: store.Options{FS: so.FS, Runner: so.Runner, ChoreRunner: so.ChoreRunner, Random: so.Random, Log: o.Log, Tuning: so.LogTuning, Volumes: so.Volumes, Stores: so.Stores}}
	if s.disk, err = store.Open(so.Dir, so.Charter, o.Node.Self, s.options); err != nil {
		return nil, err
	}
	if so.Stores == nil && len(s.disk.Shelf().Evicted()) > 0 {
		return nil, errors.Join(ArchiveRemoved(so.Dir, o.Node.Self.Site()), s.disk.Close())
	}
	if found := s.disk.Found(); found != store.Intact {
		o.Log.Warn("unless the cluster is new, this node will rebuild itself from its peers before it votes or answers", "disk", found.String())
	}
	if !o.Node.Self.Site().IsRegion() {
		s.budget = so.WitnessBudget
		return s, nil
	}
	s.indexes, err = index.Open(s.disk.IndexDir(), index.Options{
		FS: so.FS, Runner: so.Runner, Random: so.Random, Log: o.Log, Shards: 2 * o.Node.ShardsPerRegion, Tuning: so.IndexTuning,
		Seed: o.Node.Seed, ThinThrough: s.disk.Shelf().EvictedThrough, LastUnreadable: s.disk.Shelf().LastUnreadable,
	})
	if err != nil {
		return nil, errors.Join(err, s.disk.Close())
	}
	s.unindexed = map[topology.ShardID]uint64{}
	for id := range s.disk.Shelf().Evicted() { // If this boot must replay the archive, the next should need no store.
		s.unindexed[id] = s.disk.Shelf().EvictedThrough(id) + 1
	}
	var scrub func()
	scrub = func() { tasks.Run(s.indexes.Scrub(), scrub) }
	tasks.Run(0, scrub)
	return s, nil
}

// Replica implements node.Disk.
func (s *Storage) Replica(id topology.ShardID) (stored shardlog.Stored, log shardlog.Log, keys ledger.Index, err error) {
	if stored, log = s.disk.Replica(id); s.indexes != nil {
		keys, err = s.indexes.Shard(id, stored, log)
	}
	return stored, log, keys, err
}

// Stored implements node.Disk.
func (s *Storage) Stored(id topology.ShardID) shardlog.Stored {
	stored, _ := s.disk.Replica(id)
	return stored
}

// Reader returns a reader of a shard's log.
func (s *Storage) Reader(id topology.ShardID) shardlog.Log {
	_, log := s.disk.Replica(id)
	return log
}

// Entries implements node.Disk.
func (s *Storage) Entries(id topology.ShardID, first, last uint64, maxBytes int) ([]shardlog.Entry, error) {
	stored, log := s.disk.Replica(id)
	return log.Entries(first, min(last, stored.Last)+1, maxBytes)
}

// Fetch implements node.Disk.
func (s *Storage) Fetch(id topology.ShardID, first, last uint64, maxBytes int) ([]shardlog.Entry, error) {
	stored, log := s.disk.Replica(id)
	return shardlog.WithStores(log).Entries(first, min(last, stored.Last)+1, maxBytes)
}

// Registry implements node.Disk.
func (s *Storage) Registry() []byte { return s.disk.Registry() }

// RegistryLost implements node.Disk.
func (s *Storage) RegistryLost() bool { return s.disk.RegistryLost() }

// SaveRegistry implements node.Disk.
func (s *Storage) SaveRegistry(line []byte) error {
	err := s.disk.SaveRegistry(line)
	if files.OutOfDescriptors(err) {
		return fmt.Errorf("%w: %w", node.ErrSaveLater, err)
	}
	return err
}

// PeerMarks implements node.Disk.
func (s *Storage) PeerMarks() []byte { return s.disk.PeerMarks() }

// KeepPeerMarks implements node.Disk.
func (s *Storage) KeepPeerMarks(marks []byte) { s.disk.KeepPeerMarks(marks) }

// Renew implements node.Disk.
func (s *Storage) Renew() (topology.Incarnation, error) {
	err := s.disk.Renew()
	return s.disk.Incarnation(), err
}

// Fill implements node.Disk.
func (s *Storage) Fill(id topology.ShardID, copies []shardlog.Entry) { s.disk.Fill(id, copies) }

// Reclaim implements node.Disk.
func (s *Storage) Reclaim() error {
	_, err := s.disk.Reclaim()
	return err
}

// Mark returns what every frame says of this disk. It is cheap, and never waits.
func (s *Storage) Mark() (topology.Incarnation, topology.Mark) {
	return s.disk.Incarnation(), s.disk.Mark()
}

// Earmark implements node.Disk.
func (s *Storage) Earmark(markets int) {
	if s.indexes == nil {
		s.disk.Earmark(int64(markets) / 2) // With no index, a market takes half the room.
		return
	}
	s.disk.Earmark(int64(markets))
	s.indexes.Earmark(int64(markets))
}

// WriteOff implements node.Disk.
func (s *Storage) WriteOff(shards []topology.ShardID) { s.writtenOff = shards }

// Inspect implements node.Disk.
func (s *Storage) Inspect() node.DiskState {
	state := node.DiskState{BootMark: s.disk.BootMark(), Repaired: s.disk.Found() == store.Damaged, Failure: s.disk.Failure()}
	state.Incarnation, state.Mark = s.Mark()
	state.Found, state.LogBytes = s.disk.Found().String(), s.disk.LogBytes(s.writtenOff...)
	v := s.disk.Verification()
	state.Verified, state.VerifiedBytes, state.VerifyBytes = v.Done, v.Bytes, v.Target
	state.LastingHoles = v.LastingHoles
	for _, h := range s.disk.Holes() {
		state.Holes = append(state.Holes, node.Hole(h))
		state.DamagedEntries += int(h.Last - h.First + 1)
	}
	for _, h := range s.disk.StaleCommits() {
		state.StaleCommits = append(state.StaleCommits, node.Hole(h))
	}
	if s.indexes != nil {
		state.Unstored, state.Unindexed = s.disk.Shelf().Unstored(), s.awaitedCheckpoints()
		state.Evicted = s.disk.Shelf().Evicted()
		state.Failure = cmp.Or(state.Failure, s.indexes.Err())
		if state.DamagedRuns = s.indexes.DamagedRuns(); s.indexes.NeedsRoom() && !slices.ContainsFunc(state.Holes, s.wouldReplay) {
			state.Postponed = fmt.Errorf("the disk has no room to mend it while the node runs: %w", index.ErrDamaged)
		}
		state.SlowToMend = state.Postponed != nil || s.indexes.ThinRunIsDamaged()
	}
	s.describeSpace(s.disk.Space(), &state)
	return state
}

// wouldReplay reports whether a restart would leave a replica waiting at a hole, which is worse than a bad page in its index.
func (s *Storage) wouldReplay(h node.Hole) bool { return h.Last > s.indexes.SoundUpTo(h.Shard) }

// describeSpace gives a witness the smaller of its configured budget and what its disk can hold.
func (s *Storage) describeSpace(free space.Space, state *node.DiskState) {
	s.level = free.Fullness(s.level)
	state.FreeBytes, state.SizeBytes, state.ReserveBytes = free.Free, free.Size, free.Reserve()
	state.Full, state.Exhausted = s.level >= space.Full, s.level == space.Exhausted
	state.RoomForResolves = free.RoomForResolves()
	state.Spare = peers.Spare{Resolves: free.SpareResolves(), Markets: free.SpareMarkets()}
	state.Small = free.Small()
	if s.budget > 0 {
		limit := s.resolvesFrom(state.LogBytes) + s.budget/resolveShare
		state.RoomForResolves = state.RoomForResolves && state.LogBytes < limit
		state.BudgetBytes = free.Budget(state.LogBytes, s.budget)
		state.Full = state.Full || state.LogBytes >= state.BudgetBytes
	}
}

// resolvesFrom takes what a witness keeps at an inspection, and returns the size from which the part for resolves is counted.
func (s *Storage) resolvesFrom(kept int64) int64 {
	switch {
	case kept < s.budget:
		s.spentFor = 0
	case s.spentFor < inFlightInspections:
		s.spentFor++
		s.spentTo = kept
	default:
		return s.spentTo
	}
	return s.budget
}

// Repairable reports whether a node that stopped with err should be started
// again, to rebuild what it lost from its own log or from its peers, to enter a new generation, or to take a later boot. So should one
// whose disk something else has filled at a stroke, until there is room, and one that lacked a file
// descriptor. A disk that fails its writes is not: nothing that the node could do would make it safe.
// Nor is one that has met a second ledger, whatever else went wrong as it stopped.
func Repairable(err error) bool {
	if errors.Is(err, shard.ErrTwoLedgers) {
		return false
	}
	return errors.Is(err, index.ErrDamaged) || condemnsIndex(err) || errors.As(err, new(node.Superseded)) ||
		errors.Is(err, store.ErrDamaged) || errors.Is(err, node.ErrNewGeneration) || OutOfSpace(err) || files.OutOfDescriptors(err)
}

// canReplay reports whether a shard's log has no known hole, and the stores are known to have all that the disk has left to them.
func (s *Storage) canReplay(id topology.ShardID) bool {
	for _, h := range s.disk.Holes() {
		if h.Shard == id {
			return false
		}
	}
	return s.disk.Shelf().LastUnreadable(id, math.MaxUint64) == 0
}

func condemnsIndex(err error) bool {
	return errors.Is(err, shard.ErrIndexAhead) || errors.Is(err, ledger.ErrBadIndex)
}

// OutOfSpace reports whether err comes from a write that found no room.
func OutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// close also clears away what cause condemns. The store repairs a damaged log when it is
// next opened. A damaged index deletes the runs at fault as it closes, so that only
// their shard replays.
func (s *Storage) close(cause error) error {
	var errs []error
	if s.indexes != nil {
		errs = append(errs, s.indexes.Close())
	}
	// An index that fails one call is better than none, if it cannot be made again.
	if f, ok := errors.AsType[shardlog.Failure](cause); ok && (errors.Is(f, shard.ErrIndexAhead) || errors.Is(f, ledger.ErrBadIndex) && s.canReplay(f.Shard)) {
		errs = append(errs, s.indexes.Erase(f.Shard))
	}
	if errors.Is(cause, store.ErrDamaged) {
		s.disk.GiveUp(cause) // A replica could not wait for the entry to be healed.
	}
	if errors.Is(cause, shard.ErrTwoLedgers) {
		errs = append(errs, s.disk.Hold(cause))
	}
	if cause == nil || errors.Is(cause, node.ErrNewGeneration) {
		s.disk.Rest()
	}
	errs = append(errs, s.disk.Close())
	return errors.Join(errs...)
}
