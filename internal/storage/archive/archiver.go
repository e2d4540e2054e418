package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Interval is the rest between two rounds, and so about how far a healthy store is behind.
const Interval = 15 * time.Second

// Options is everything that an Archiver takes from the outside world. All are required.
type Options struct {
	Cluster string
	Shards  int // For each home.
	Self    topology.NodeID

	// KeepLocal is how long a volume stays on the disk after its last record was decided.
	KeepLocal time.Duration

	Store   Store
	Library *Library // The Disk reads through it. Its first store is the same as Store.
	Node    Node
	Disk    Disk

	Now   func() time.Time
	Sleep func(context.Context, time.Duration) error
	Rand  *rand.Rand
	Log   *slog.Logger
}

// Node is what an Archiver asks of the protocol.
type Node interface {
	// Replicas lists the node's replicas that have their logs from the start, and gives the lineage of their generation.
	Replicas() ([]Replica, []generation.Summary)
	// Confirm asks the shards' owners, and leaves out any that does not answer.
	Confirm(context.Context, []topology.ShardID) map[topology.ShardID]Confirmation
}

// Confirmation is an owner's word on its shard.
type Confirmation struct {
	End       uint64 // No record after this entry had been acknowledged when the owner was asked.
	Redundant bool   // The shard has every copy. That takes both regions' stores, if anything has been evicted.
}

// Replica is one shard's copy on a node.
type Replica struct {
	Shard   topology.ShardID
	Horizon uint64 // The last entry that may be shown. After a restart it is zero, for as long as the shard is stopped.
	// Inherited is the end of the shard in its generation's plan, if that has one.
	Inherited shardlog.Place
	// First is true of one replica in each region. The others upload only what it has left undone.
	First bool
}

// Disk is a node's logs. Package shelf describes its methods.
type Disk interface {
	Volumes(topology.ShardID) ([]volume.Name, error)
	Describe(topology.ShardID, volume.Name) (_ volume.Summary, size int64, _ error)
	OpenVolume(topology.ShardID, volume.Name) (files.File, *volume.Reader, error)
	Entries(id topology.ShardID, lo, hi uint64, maxBytes int) ([]shardlog.Entry, error)

	Evict(topology.ShardID, volume.Name) error
	Recall(id topology.ShardID, name volume.Name, pace func(bytes int) error) error
	AskPeers(id topology.ShardID, name volume.Name, why error)
	Evicted() map[topology.ShardID]uint64
	Listed(id topology.ShardID, through uint64)
	// Indexed returns the entry after which a boot would replay a log. If that is before wanted, it asks for a checkpoint.
	Indexed(id topology.ShardID, wanted uint64) (uint64, error)
}

// Archiver keeps a region's store supplied from one node, for one boot. Status may be called from any goroutine.
type Archiver struct {
	Options
	storeID  string
	shards   map[topology.ShardID]*holding
	scrubber scrubber
	counts   Counts
	trouble  string
	status   atomic.Pointer[Status]
}

// Status is what a node knows of its region's store.
type Status struct {
	Shards  []ShardStatus
	Trouble string // Why the last round failed, if it did.
	Counts
}

// ShardStatus is how much of one shard a store holds.
type ShardStatus struct {
	Shard   topology.ShardID
	Entries uint64    // It has the log from its start to this entry.
	Through time.Time // See Receipt. It is zero until that is known in this boot, and while the store lacks what it once had.
	// ListedAt is when all of its volumes were last listed. One may have been lost since.
	ListedAt time.Time
	// Bytes is the size of the files that hold those entries, and LackingBytes that of the node's volumes which the store lacks.
	Bytes, LackingBytes int64
	// Lost are the volumes that the node has evicted, and that the store was not seen to have in the last round. They are in order.
	Lost []volume.Name
	// Parted is the path of a receipt in the store for entries that the ledger lacks. The ledger has then gone back.
	Parted string
	// EvictedBytes is the size of all the volumes that the node has evicted.
	EvictedBytes int64
}

// Counts are since the node started.
type Counts struct {
	UploadedBytes, ScrubbedBytes int64
	DamagedFiles                 int64 // Found changed or lost.
}

// New returns an Archiver that knows nothing of its store.
func New(o Options) *Archiver {
	a := &Archiver{Options: o, shards: map[topology.ShardID]*holding{}}
	a.publish()
	return a
}

// Status waits for nothing.
func (a *Archiver) Status() *Status { return a.status.Load() }

func (a *Archiver) publish() {
	st := &Status{Trouble: a.trouble, Counts: a.counts}
	for _, id := range slices.Sorted(maps.Keys(a.shards)) {
		if h := a.shards[id]; h.reported {
			st.Shards = append(st.Shards, h.shardStatus())
		}
	}
	a.status.Store(st)
}

// Run does rounds until ctx ends. The first few come sooner, since a node that has just started may have no replica ready.
func (a *Archiver) Run(ctx context.Context) {
	for rest := time.Second; a.rest(ctx, rest) == nil; rest = min(2*rest, Interval) {
		for a.Round(ctx) {
		}
	}
}

// rest does not keep a replica that has just started, or been rebuilt, waiting for a round. It is no copy until the store has been listed.
func (a *Archiver) rest(ctx context.Context, left time.Duration) error {
	const lookEvery = 250 * time.Millisecond
	for failed := a.trouble != ""; left > 0; left -= lookEvery {
		if err := a.Sleep(ctx, lookEvery); err != nil {
			return err
		}
		failed = failed || a.listForNewStubs(ctx) != nil // The next round will meet that too, and report it.
	}
	return nil
}

func (a *Archiver) listForNewStubs(ctx context.Context) error {
	for id, last := range a.Disk.Evicted() {
		if h := a.shards[id]; h != nil && h.surveyed >= last {
			continue
		} else if err := a.identify(ctx); err != nil {
			return err
		} else if err := a.holdingOf(id).survey(ctx, last); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archiver) holdingOf(id topology.ShardID) *holding {
	if a.shards[id] == nil {
		a.shards[id] = newHolding(a, id)
	}
	return a.shards[id]
}

// Round uploads some of what the store lacks, checks some of what it has, and evicts some of that.
// It reports whether there is more to do at once.
func (a *Archiver) Round(ctx context.Context) (more bool) {
	for _, h := range a.shards {
		h.inSight = false
	}
	began := a.Now()
	more, err := a.round(ctx)
	if ctx.Err() != nil {
		return false
	}
	if err != nil {
		a.doubtUnlisted(began)
	}
	was := a.trouble
	if a.trouble = ""; err != nil {
		a.trouble = err.Error()
	}
	if err != nil && a.trouble != was {
		a.Log.Warn("cannot archive, and will try again", "err", err)
	} else if a.trouble != was {
		a.Log.Info("archiving again")
	}
	a.publish()
	return more && err == nil
}

// doubtUnlisted follows a round that failed. Of each shard that it did not list, no evicted volume is known to be anywhere.
func (a *Archiver) doubtUnlisted(began time.Time) {
	voters, _ := a.Node.Replicas()
	for _, id := range slices.Sorted(maps.Keys(a.Disk.Evicted())) {
		if h := a.holdingOf(id); !h.inSight {
			h.takeRole(voters)
			h.loseSight(began)
		}
	}
}

func (a *Archiver) round(ctx context.Context) (more bool, failure error) {
	if err := a.identify(ctx); err != nil {
		return false, err
	}
	replicas, _ := a.Node.Replicas()
	var ids []topology.ShardID
	for _, r := range replicas {
		if r.Horizon > 0 {
			ids = append(ids, r.Shard)
		}
	}
	evicted := a.Disk.Evicted()
	maps.DeleteFunc(a.shards, func(id topology.ShardID, _ *holding) bool { return !slices.Contains(ids, id) && evicted[id] == 0 })
	failure = a.scrub(ctx) // It goes first, so that what it finds is repaired in this round.

	asked := a.Now()
	confirmed := a.Node.Confirm(ctx, ids)
	// A follower hears of an entry's release a little after its owner has spoken of it.
	if err := a.Sleep(ctx, 250*time.Millisecond); err != nil {
		return false, err
	}
	replicas, lineage := a.Node.Replicas()
	for _, r := range withEvicted(replicas, evicted) {
		h := a.holdingOf(r.Shard)
		h.takeRole(replicas)
		word, answered := confirmed[r.Shard]
		if answered {
			h.aimAt(goal{word.End, asked})
		}
		if !word.Redundant { // This store may now have the last copy, so no old listing may speak for it.
			h.volumes.doubted = true
		}
		unfinished, err := h.attend(ctx, r, lineage)
		if more = more || unfinished; err != nil {
			failure = cmp.Or(failure, fmt.Errorf("shard %v: %w", r.Shard, err))
		}
		if a.publish(); errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break // Each of the others would wait as long.
		}
	}
	return more, failure
}

// withEvicted returns the replicas that have a horizon or stubs, whether or not they vote. Whatever has been evicted had been released.
func withEvicted(voters []Replica, evicted map[topology.ShardID]uint64) []Replica {
	all := slices.Clone(voters)
	for _, id := range slices.Sorted(maps.Keys(evicted)) {
		if i := slices.IndexFunc(all, func(r Replica) bool { return r.Shard == id }); i >= 0 {
			all[i].Horizon = max(all[i].Horizon, evicted[id])
		} else {
			all = append(all, Replica{Shard: id, Horizon: evicted[id]})
		}
	}
	return slices.DeleteFunc(all, func(r Replica) bool { return r.Horizon == 0 })
}

// identify claims a store that is nobody's, and refuses the other region's. If both counted one store as their own, its
// loss would take two copies. If they claim it at once the later write wins, and the loser finds out in its next round.
func (a *Archiver) identify(ctx context.Context) error {
	ours := identity{Format: formatVersion, Cluster: a.Cluster, Shards: a.Shards, Region: a.Self.Site().String()}
	found, err := readIdentity(ctx, a.Store, a.Cluster)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) || a.onlyIdentityFails(ctx, err) {
		if a.storeID != "" {
			a.counts.DamagedFiles++
			a.Log.Warn("the store has lost its identity, and may have been emptied; whatever it lacks will be uploaded again", "err", err)
		}
		a.meet("")
		ours.ID = fmt.Sprintf("%016x", a.Rand.Uint64())
		if err = writeNote(ctx, a.Store, path.Join(a.Cluster, identityName), ours); err == nil {
			found, err = readIdentity(ctx, a.Store, a.Cluster)
		}
	}
	if err != nil {
		return err
	}
	if ours.ID = found.ID; found != ours {
		a.meet("")
		return fmt.Errorf("%s's store is already that of %s in cluster %s: give each region a store of its own", ours.Region, found.Region, found.Cluster)
	}
	a.meet(found.ID)
	return nil
}

// onlyIdentityFails reports whether a store is ours by its receipts, and gives one of those, but again not its identity.
func (a *Archiver) onlyIdentityFails(ctx context.Context, err error) bool {
	if err == nil || errors.Is(err, errFormat) || errors.Is(err, context.DeadlineExceeded) {
		return false
	}
	folder := path.Join(a.Cluster, receiptsFolder)
	receipts, err := a.Store.List(ctx, folder, "")
	by := func(site topology.Site) func(Object) bool {
		return func(o Object) bool {
			return strings.Contains(o.Name, "."+site.String()+"-") && path.Ext(o.Name) == ".json"
		}
	}
	if err != nil || slices.ContainsFunc(receipts, by(a.Self.Site().Other())) {
		return false
	}
	store := &impatient{Store: a.Store}
	isOursAndSound := func(o Object) bool { // No receipt is written meanwhile, so one that has rotted too would stay so.
		return by(a.Self.Site())(o) && readNote(ctx, store, path.Join(folder, o.Name), &Receipt{}) == nil
	}
	if !slices.ContainsFunc(receipts, isOursAndSound) {
		return false
	}
	_, err = readIdentity(ctx, a.Store, a.Cluster)
	return err != nil && !errors.Is(err, errFormat)
}

// meet forgets whatever was known of another store than this one.
func (a *Archiver) meet(id string) {
	if id != a.storeID {
		for id := range a.shards {
			a.Disk.Listed(id, 0)
		}
		clear(a.shards)
		a.storeID, a.scrubber = id, scrubber{}
	}
}

// pace spreads work out, so that it takes little of the node's cores and disk at any moment.
func (a *Archiver) pace(ctx context.Context, bytes, perSecond int) error {
	return a.Sleep(ctx, time.Duration(bytes)*time.Second/time.Duration(perSecond))
}
