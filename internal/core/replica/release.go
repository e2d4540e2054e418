package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// release knows how much of the log may be shown. Three things advance it: the release rule at
// the owner, the same rule at the near side (near.go), and the owner's word.
type release struct {
	log    *replicaLog
	trust  *trust
	raft   *replicator
	ledger *ledger.Ledger // Nil at the witness, and during a rebuild. Only the service changes it.

	released uint64 // The last entry known to be released. It may lie beyond this replica's log.
	inBoth   uint64 // Released entries up to here are in both regions.

	awaited  stamp         // The entry that the ledger should take next, and since when, by Time.Awake. Zero if there is none.
	stuckFor time.Duration // How long it has waited to take that entry.

	stretch lastStretch
	rate    entryRate

	unstored uint64 // See Upkeep.SetUnstored.
	evicted  uint64 // See Upkeep.SetEvicted.
}

func newRelease(p *parts, books *ledger.Ledger, saved shardlog.State) *release {
	return &release{log: p.log, trust: p.trust, raft: p.raft, ledger: books, released: saved.InBoth, inBoth: saved.InBoth}
}

// copies says how far each site has synced the owner's log.
type copies struct{ owner, otherRegion, witness uint64 }

// releasable is the release rule: an entry must be committed, synced by the owner, and synced
// in the other region or, during a stand-in, at the witness. Commitment alone is not enough. A
// majority may leave out the owner's disk, and an answer would then name a copy that does not
// exist. Or it may be North and the witness, and leave South with no copy although it is
// healthy.
func releasable(committed uint64, c copies, standIn bool) uint64 {
	second := c.otherRegion
	if standIn {
		second = max(second, c.witness)
	}
	return min(committed, c.owner, second)
}

// byRule applies the release rule at the owner. A witness has acknowledged up to skipped without
// holding the entries.
func (r *release) byRule(c copies, standIn bool, skipped uint64) {
	r.released = max(r.released, releasable(r.raft.committed, c, standIn))
	// The witness skips only what both regions have synced, so durableIn must name those.
	r.inBoth = max(r.inBoth, releasable(r.raft.committed, c, false), min(r.released, skipped))
}

// learn takes the word of the owner, or of the near side's rule.
func (r *release) learn(released, inBoth uint64) {
	r.released = max(r.released, released)
	r.inBoth = max(r.inBoth, inBoth)
}

// retract forgets what an old owner said of entries that are not committed here. If this replica
// leads next, it must release nothing before it has committed that itself.
func (r *release) retract() {
	r.released = min(r.released, r.raft.committed)
	r.inBoth = min(r.inBoth, r.raft.committed)
}

// applicable returns the last entry that may go into the ledger.
func (r *release) applicable() uint64 { return min(r.released, r.raft.committed, r.log.synced) }

// applied returns the last entry in the ledger. The witness has no ledger, so there it is the
// last committed one.
func (r *release) applied() uint64 {
	if r.ledger == nil {
		return r.raft.committed
	}
	return r.ledger.Applied()
}

// watchLedger is called each time that the ledger has had the chance to apply.
func (r *release) watchLedger(now lease.Instant) {
	switch next := r.applied() + 1; {
	case next > r.applicable():
		r.awaited = stamp{at: now}
	case next != r.awaited.index:
		r.awaited = stamp{next, now}
	}
	r.stuckFor = now.Since(r.awaited.at)
	r.rate.note(r.applied(), r.ledger != nil && !r.behind(), now)
}

// stuck reports whether the ledger has stopped, because its index takes no more or the log cannot be read. One
// that is only overloaded still takes an entry now and then.
func (r *release) stuck() bool { return r.stuckFor > StuckAfter }

// farBehind reports whether the ledger is too far back to give timely answers, or is stuck.
func (r *release) farBehind() bool {
	return r.stuck() || r.ledger != nil && r.applied()+r.slack() < r.released
}

// behind reports whether calls, and the owner's commits, had better do without this replica.
func (r *release) behind() bool { return r.farBehind() || r.stretch.on }

// horizon returns the last entry that the feed and backups may read straight from the disk.
// Entries up to it are synced and released, so no write will touch them, and they are the same
// on every replica. A replica that is not vouched for has no horizon: its log has yet
// to be compared with the owner's.
func (r *release) horizon() shardlog.Point {
	if r.ledger == nil || !r.trust.vouched() {
		return shardlog.Point{}
	}
	return r.log.point(min(r.applied(), r.released))
}

// Newest returns the horizon, and the last entries up to it that come after an index and are still in memory.
// It stops once they pass maxBytes. The feed calls it between turns.
func (r *Replica) Newest(after uint64, maxBytes int) (horizon shardlog.Point, entries []shardlog.Entry) {
	horizon = r.release.horizon()
	for i := horizon.Index; i >= max(after+1, r.log.tailStart()) && maxBytes > 0; i-- {
		e := fromRaft(r.log.cached(i))
		entries, maxBytes = append(entries, e), maxBytes-len(e.Data)
	}
	slices.Reverse(entries)
	return horizon, entries
}
