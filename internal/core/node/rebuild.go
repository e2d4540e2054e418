package node

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A replica that has skipped its history votes at once, and its node copies that history from a donor, outside Raft:
//
//	ask for a list ─▶ copy each file that is lacking ─▶ volumes reach the gap's end? ─ no ─▶ ask again
//	                                                       │ yes
//	                    the same for the index's runs ◀────┘ ─▶ join them to the log ─▶ load the ledger
//
// The donor keeps no state, and is not trusted: the volumes must lead by their hashes to the entry that the owner named,
// and the index is checked against the log as at any boot. A file counts once it is synced and has been checked from end to
// end, so a restart costs one file. So does another donor, except that each has an index of its own. transfer.go moves the bytes.

// File is a volume, a piece of one, or a run of an index.
type File struct {
	Name string
	Size int64
	Last uint64 // The last entry that it covers.
}

// IndexOnly is in place of an entry, in a question for the runs of an index.
const IndexOnly uint64 = math.MaxUint64

// History is the side of a Disk that gives and takes a replica's files.
type History interface {
	// Offer lists, in order, some of the files that hold the entries from after+1 to through. If
	// after is IndexOnly, it lists the index's runs. ok is false while it has yet to make the first.
	Offer(id topology.ShardID, after, through uint64) (_ []File, ok bool)
	// ReadFile fills p from a file that was offered, or fails.
	ReadFile(id topology.ShardID, name string, p []byte, offset int64) error

	// Copied returns the entry through which the disk has files, with no gap.
	Copied(topology.ShardID) uint64
	// Select returns those of an offer that should be copied now, and drops the files that they replace.
	Select(id topology.ShardID, offered []File) ([]File, error)
	// Receive begins a file that Select has returned.
	Receive(topology.ShardID, File) (IncomingFile, error)
	// Graft durably makes the files a part of the log, and returns the first entry of each of their epochs. If they do
	// not lead to the gap's end, it drops those at fault and returns ErrCopyAgain. Any other error stops the node.
	Graft(topology.ShardID, shard.Gap) ([]shardlog.Point, ledger.Index, error)
	// Free removes all the files of a replica that has forgotten its history.
	Free(topology.ShardID) error
	// DropIndex removes a replica's index, and leaves its volumes.
	DropIndex(topology.ShardID) error
}

// IncomingFile is one that is being copied. Either of its last two methods ends it.
type IncomingFile interface {
	WriteAt(p []byte, offset int64) (int, error)
	// Install syncs it, reads it back, and gives it its name.
	Install() error
	Discard()
}

// ErrCopyAgain is wrapped by the error of a Graft that will succeed after more copying.
var ErrCopyAgain = errors.New("the copied files do not join the log")

// ErrPoorIndex is wrapped by the error of a Select that would rather have another donor's index. It has changed nothing.
var ErrPoorIndex = errors.New("its index is not worth copying")

// rebuild is the copying of one replica's history. It has at most one job running.
type rebuild struct {
	node    *Node
	slot    int
	replica *replica
	beganAt lease.Instant
	copied  uint64 // The last entry in the volumes so far.

	donor      topology.NodeID // Zero until one is chosen.
	turn       int             // Says which of the donors that is.
	failures   int             // Since a file was last installed.
	busy       bool            // A job is running.
	restsTil   lease.Instant
	listedAt   lease.Instant // When a donor last answered with a list that was of use.
	unanswered int           // How many have not, since then.

	listing  *listing  // The question that the donor has yet to answer.
	transfer *transfer // Of what is left of its last answer.
	// indexed means that that answer was the index. It covers the log up to indexedTo.
	indexed   bool
	indexedTo uint64
	bestIndex uint64 // The furthest that any donor's has reached.
}

// listing is a question to a donor, and with files its answer.
type listing struct {
	shard          topology.ShardID
	after, through uint64
	files          []File

	firstAskedAt lease.Instant
}

// rebuilder is what a node's rebuilds share, and its side of its peers'.
type rebuilder struct {
	node      *Node
	windows   map[topology.NodeID]*window // By donor.
	donorJobs int
}

// tick starts, drives and ends the rebuilds.
func (rb *rebuilder) tick() {
	n := rb.node
	for slot, r := range n.replicas {
		switch _, skipped := r.Upkeep().Gap(); {
		case r.rebuild != nil:
			r.rebuild.advance()
		case skipped && (n.roster.keeps(n.cfg.Self, slot) || !r.freed):
			r.rebuild, r.freed = &rebuild{node: n, slot: slot, replica: r, beganAt: n.now.Mono, listedAt: n.now.Mono}, false
		}
	}
}

// advance takes the next step, if it is due.
func (b *rebuild) advance() {
	n, now := b.node, b.node.now.Mono
	gap, skipped := b.replica.Upkeep().Gap()
	switch wanted := skipped && n.roster.keeps(n.cfg.Self, b.slot) && !n.fence.stopped(); {
	case b.busy:
	case !wanted && b.transfer != nil:
		b.startOver()
	case !skipped || b.replica.freed:
		b.replica.rebuild = nil
	case !wanted && n.router.routes[b.slot].left() && now >= b.restsTil:
		b.startOver()
		b.run(History.Free, func() { b.replica.freed = true })
	case !wanted:
	case b.transfer != nil:
		b.copyFiles()
	case now < b.restsTil:
	case b.listing != nil && now.Since(b.listing.firstAskedAt) > donorPatience:
		b.unanswered++
		b.passOver(errors.New("it has listed no files"))
	case b.listing != nil:
		n.out.Outbox.addListing(b.donor, itemListWanted, b.listing)
		b.restsTil = now.Add(listEvery)
	case !b.indexed:
		b.beginListing(gap)
	case gap.Settled >= b.indexedTo || b.deserted():
		b.graft(gap) // That drops any runs which the log has not reached.
	}
}

// deserted reports whether no donor has answered for so long that the index had better be made again, however slowly.
func (b *rebuild) deserted() bool {
	donors, _ := b.donors()
	return b.unanswered >= len(donors) && b.node.now.Mono.Since(b.listedAt) > replayAfter
}

// run does some work on the disk, and goes on once that has succeeded.
func (b *rebuild) run(work func(History, topology.ShardID) error, then func()) {
	var err error
	history, id := b.node.disk.disk, b.replica.ID()
	b.busy = true
	b.node.jobs.start(rebuildLane, func() { err = work(history, id) }, func() {
		if b.busy = false; err != nil {
			b.fail(err)
		} else {
			then()
		}
		b.advance()
	})
}

func (b *rebuild) beginListing(gap shard.Gap) {
	l := &listing{shard: b.replica.ID(), through: gap.Through.Index}
	b.run(func(h History, id topology.ShardID) error {
		l.after = h.Copied(id)
		return nil
	}, func() {
		now, hasVolumes := b.node.now.Mono, l.after >= l.through
		donors, neighbourGoesFirst := b.donors()
		switch b.copied = l.after; {
		case hasVolumes && b.deserted():
			b.indexed, b.indexedTo = true, 0
		case len(donors) == 0 || neighbourGoesFirst && !hasVolumes:
			b.restsTil = now.Add(listEvery / 2)
		default:
			b.donor, b.listing, l.firstAskedAt = donors[b.turn%len(donors)], l, now
			if hasVolumes {
				l.after = IndexOnly
			}
		}
	})
}

func (b *rebuild) onList(from topology.NodeID, answer listing) {
	if asked := b.listing; asked == nil || from != b.donor || answer.after != asked.after || answer.through != asked.through {
		return
	}
	b.listing, b.restsTil = nil, 0
	var reach uint64
	for _, f := range answer.files {
		reach = f.Last
	}
	if answer.after == IndexOnly {
		if b.bestIndex = max(b.bestIndex, reach); b.hopesForMoreThan(reach) {
			b.fail(ErrPoorIndex)
			return
		}
	}
	var lacking []File
	b.run(func(h History, id topology.ShardID) (err error) {
		lacking, err = h.Select(id, answer.files)
		return err
	}, func() {
		b.unanswered, b.listedAt = 0, b.node.now.Mono
		if len(lacking) > 0 {
			b.transfer = &transfer{files: lacking}
		}
		b.indexed, b.indexedTo = answer.after == IndexOnly, reach
	})
}

// hopesForMoreThan reports whether to ask the other donors once, before settling for an index that ends at an entry. One that
// is mending or replaying has only a beginning to offer, and to replay the rest would take longer than to copy another whole.
func (b *rebuild) hopesForMoreThan(reach uint64) bool {
	donors, _ := b.donors()
	return reach < b.bestIndex-b.bestIndex/8 && b.unanswered < len(donors)-1
}

func (b *rebuild) graft(gap shard.Gap) {
	var epochs []shardlog.Point
	var books *ledger.Ledger
	upkeep := b.replica.Upkeep()
	var fatal error // The log may be whole on the disk by then, and only a boot would find out.
	b.run(func(h History, id topology.ShardID) error {
		var index ledger.Index
		if epochs, index, fatal = h.Graft(id, gap); errors.Is(fatal, ErrCopyAgain) {
			return fatal
		} else if fatal == nil {
			books, fatal = upkeep.LoadLedger(index)
		}
		return nil
	}, func() {
		invariant.Must(fatal)
		if now, skipped := b.replica.Upkeep().Gap(); skipped && now.Through == gap.Through {
			b.node.wake(b.replica).Upkeep().Regain(epochs, books)
		} else {
			books.Close()
			b.startOver()
		}
	})
}

// fail is common enough: a donor replaces its pieces and its newer runs all the time.
func (b *rebuild) fail(cause error) {
	if errors.Is(cause, ErrPoorIndex) {
		b.unanswered, b.restsTil = b.unanswered+1, b.node.now.Mono.Add(listEvery)
		b.passOver(cause)
		return
	}
	b.restsTil = b.node.now.Mono.Add(min(listEvery*time.Duration(b.failures), donorPatience))
	if b.failures++; b.failures%failuresPerDonor == 0 {
		b.passOver(cause)
	} else {
		b.startOver()
	}
}

// passOver gives the next donor its turn.
func (b *rebuild) passOver(cause error) {
	if n := b.node; n.disk.warn.due(n.now.Mono, warnEvery) {
		n.out.log(Warn, "cannot copy or free a shard's history, and will keep trying", "shard", b.replica.ID(), "from", b.donor, "error", cause)
	}
	b.turn++
	b.startOver()
}

// startOver keeps only the files that are installed.
func (b *rebuild) startOver() {
	t := b.transfer
	b.listing, b.transfer, b.indexed = nil, nil, false
	if t != nil && t.into != nil {
		b.run(func(History, topology.ShardID) error {
			t.into.Discard()
			return nil
		}, func() {})
	}
}

// failuresPerDonor is how often in a row a donor may fail before the next has its turn.
const failuresPerDonor = 4

// donors lists a neighbour first, and last those that have not been vouched for: they may have all the history that is left in reach.
// If a neighbour is rebuilding too, one of the two copies across the regions and the other waits for it, so that the history crosses once.
func (b *rebuild) donors() (donors []topology.NodeID, neighbourGoesFirst bool) {
	n := b.node
	var near, far, unvouched []topology.NodeID
	comesFirst := true
	for _, id := range b.replica.Members().All() {
		h := n.neighbors.last(id)
		if comesFirst = comesFirst && id != n.cfg.Self; id == n.cfg.Self || !id.Site().IsRegion() || h == nil || !n.view.Of(id).InTouch {
			continue
		}
		role, neighbour := h.state(b.slot).role, id.Site() == n.cfg.Self.Site()
		switch {
		case role >= shard.Behind && neighbour:
			near = append(near, id)
		case role >= shard.Behind:
			far = append(far, id)
		case role == shard.Unvouched:
			unvouched = append(unvouched, id)
		}
		aboutToSkip := role == shard.Unvouched && n.now.Mono.Since(b.beganAt) < donorPatience
		willCopy := n.roster.keeps(id, b.slot) && !n.view.Of(id).Full && (role == shard.Rebuilding || aboutToSkip)
		neighbourGoesFirst = neighbourGoesFirst || neighbour && willCopy && comesFirst == (b.slot%2 == 0)
	}
	return slices.Concat(near, far, unvouched), neighbourGoesFirst
}
