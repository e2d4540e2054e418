package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A restarted replica may be running on an old disk, and so may have forgotten
// an acknowledgement or a vote that someone is still counting. It is silent
// until an owner has committed, without it, an entry that names its boot.
//
// That entry makes whatever it forgot harmless. A forgotten vote can elect nobody: a majority
// of the others holds the entry, so a candidate from before the restart, which lacks it, can
// no longer win. A forgotten acknowledgement loses nothing: the owner that wrote the entry
// holds everything that it could have committed. Once the replica has synced the log up to the
// entry, it holds all that too, and may vote again.
//
// An empty disk is treated as a very old one, with one difference: a replica that knows that
// it has lost its data does not count even in a unanimous election. See
// lease.Electorate.Tally.
//
// That would last for the whole of its rebuild, and an outage meanwhile would need an operator. So as soon
// as it is told of the committed entry, it saves that point as its floor. From then on it counts again, but it
// votes only for a log that reaches the floor. Such a log has all that the replica had ever acknowledged, and
// knows of every change of members that it had seen. So its vote says what it would have said with its data.
//
// Any replica also raises its floor to each committed entry that it hears of and lacks. Within the fault model that changes
// nothing, since every winner has such an entry. Beyond it, the disks that held the entry may all be lost or rolled back
// afterwards. The floor is then the only sign of the loss: it stops a recovery, and tells a salvage what it gives up.

// trust is how far this replica's own disk may be believed.
type trust struct {
	*env
	saver *saver

	level     lease.Trust
	vouchedBy uint64         // The entry that it must sync before it may vote again.
	floor     shardlog.Point // A committed entry that it may lack, and that any candidate must have. It is saved.
	unsaved   bool           // The floor has risen since saveFloor last asked for a write.

	incarnation        topology.Incarnation // The disk's, now.
	vouchedIncarnation topology.Incarnation // See state.
	intactAt           uint64               // The number of the write that last saved vouchedIncarnation.
	lostAt             uint64               // That of the write that last saved its loss.
	cutBack            bool                 // Stored.CutBack, at this boot.
}

func newTrust(e *env, sv *saver, saved shardlog.State) *trust {
	return &trust{env: e, saver: sv, incarnation: e.cfg.Incarnation, vouchedIncarnation: saved.VouchedIncarnation, floor: saved.Floor}
}

func (t *trust) vouched() bool { return t.level == lease.Vouched }

// voter is what the replica's vote is worth. A machine that was replaced has lost all that its replacement acknowledged.
func (t *trust) voter() lease.Voter {
	v := lease.Voter{Node: t.cfg.Self, Trust: t.level, Memory: t.memory()}
	if !t.vouched() && t.cfg.Replaced != nil && t.cfg.Replaced(v.Memory) {
		v.Memory = lease.Lost
	}
	return v
}

// memory is what the replica's own state says of its data.
func (t *trust) memory() lease.Memory {
	switch {
	case t.vouchedIncarnation == t.incarnation:
		return lease.Intact
	case t.vouchedIncarnation.SameLineage(t.incarnation):
		return lease.Old
	}
	return lease.Lost
}

// awaits reports whether v is the word that this replica needs in order to rejoin.
func (t *trust) awaits(v message.Vouch) bool { return t.level == lease.Suspect && v.Boot == t.cfg.Boot }

// rejoin lets a suspect replica follow the log again, because an entry vouches for its present boot.
// Only a grant does so before it is committed. Such an entry may yet be replaced, and makes no floor.
func (t *trust) rejoin(entry shardlog.Point, committed bool) {
	t.level, t.vouchedBy = lease.Rejoining, entry.Index
	if committed && t.memory() == lease.Lost {
		t.raiseFloor(entry)
		t.noteIntact()
	}
}

func (t *trust) raiseFloor(committed shardlog.Point) {
	if !lease.LogEnd(t.floor).Covers(lease.LogEnd(committed)) {
		t.floor, t.unsaved = committed, true
	}
}

// hearOfCommit takes another replica's word that an entry is committed. A node that has no
// generation yet hears those of any, so their word may not be about the ledger that it will join.
func (t *trust) hearOfCommit(entry shardlog.Point) {
	if t.lacks(entry) && !t.cfg.Start.awaited() {
		t.raiseFloor(entry)
	}
}

func (t *trust) lacks(entry shardlog.Point) bool {
	return !lease.LogEnd(t.saver.log.end()).Covers(lease.LogEnd(entry))
}

// saveFloor is called while no owner is bringing the replica up to date, so that no other write would take the floor to disk.
// One that is vouched for waits for a moment: it is about to vote, which saves the floor, and a second write would delay that vote.
func (t *trust) saveFloor(ownerlessFor time.Duration) {
	aboutToVote := t.vouched() && ownerlessFor < t.cfg.stallTimeout()
	if t.unsaved && t.lacks(t.floor) && !aboutToVote && !t.saver.exhausted {
		t.unsaved = false
		t.saver.changeState()
	}
}

// catchUp gives a replica that has rejoined its vote back, once it has synced the entry
// that vouches for it. Its log is committed, synced and the same as the owner's up to held.
func (t *trust) catchUp(held uint64) {
	if t.level != lease.Rejoining || held < t.vouchedBy {
		return
	}
	if t.memory() != lease.Intact {
		t.noteIntact()
	}
	// Wait until vouchedIncarnation is on disk. Otherwise after a total power cut the replica
	// would still count as having lost its data, and the shard would wait for an operator.
	if t.intactAt > t.saver.synced {
		return
	}
	t.level = lease.Vouched
	t.out.event(EventVouched, "by entry %d", t.vouchedBy)
}

// reincarnate is Upkeep.Reincarnate.
func (t *trust) reincarnate(incarnation topology.Incarnation) {
	before := t.incarnation
	t.incarnation = incarnation
	switch {
	case t.vouched():
		t.noteIntact()
	case t.cfg.Start.awaited():
		// It casts no vote until an owner gives its node a generation, so nobody must hope for an election by everyone.
	case t.memory() == lease.Lost && t.lostAt == 0:
		// The copy may be from before this replica was a voter, when it was empty or had retired. It is then no
		// worse than any other old disk: the rollback is its site's one fault, where erasing a former voter is none.
		t.vouchedIncarnation = before
		t.saver.changeState()
	}
}

// retire is Upkeep.Retire.
func (t *trust) retire() bool {
	if t.vouched() || t.memory() == lease.Lost {
		return false
	}
	t.noteLoss()
	return true
}

// noteLoss makes the replica count as having lost its data, until it is next vouched for.
func (t *trust) noteLoss() {
	t.vouchedIncarnation = ^t.incarnation
	t.saver.changeState()
	t.lostAt = t.saver.nextWrite()
}

// saveCutBack moves a loss from the disk's mark into the state. A salvage's plan allows for a loss that
// the state has. The mark may be newer than the plan, and so outlasts it: the shard might then never elect an owner.
func (t *trust) saveCutBack() {
	if t.cutBack && t.memory() != lease.Intact {
		t.saver.changeState()
	}
}

// mayBeOld is Upkeep.MayBeOld.
func (t *trust) mayBeOld() bool {
	return !t.vouched() && (t.memory() != lease.Lost || t.lostAt > t.saver.synced)
}

func (t *trust) noteIntact() {
	t.vouchedIncarnation = t.incarnation
	t.saver.changeState()
	t.intactAt = t.saver.nextWrite()
}

// The rest of this file is the owner's side.

// vouchFor starts to vouch for a suspect replica. The entry cannot commit with
// that replica's help, since a suspect acknowledges nothing.
func (f *followers) vouchFor(p *progress) {
	if p.vouchAt == 0 {
		p.vouchAt = f.proposeVouch(p.peer)
	}
}

// vouchByGrant is for a unanimous election or a recovery. In the first, every candidate that a bad disk may have voted
// for has withdrawn, by voting too. So the grant itself vouches for all. A recovery leaves some out, and
// so vouches only for those that have forgotten nothing. Any other must wait for an entry that commits without it.
func (f *followers) vouchByGrant(votes []castVote, mandate lease.Mandate, grantAt uint64) {
	for _, v := range votes {
		if mandate == lease.Unanimous || v.Memory == lease.Intact {
			f.of(v.from).vouchAt = grantAt
		}
	}
}

func (f *followers) proposeVouch(p *peer) uint64 {
	return f.propose(shardlog.EntryVouch, wire.Word(wire.Uint(nil, p.node), p.boot))
}

// padLogFor appends filler entries for a replica that has had the whole committed log for a
// while, and is still not vouched for. That happens when it was told to wait for a grant at,
// say, index 100, and a later epoch cut the log back to 90. An idle log would never reach 100.
func (f *followers) padLogFor(p *progress) {
	if p.standing.Trust == lease.Rejoining && p.match == f.log.last && f.raft.committed == f.log.last && f.now.Mono >= p.probeAt {
		p.padding = min(2*p.padding+1, BehindEntries/2)
		for range p.padding {
			f.proposeVouch(p.peer)
		}
	}
}

// padLogForSelf does the same for a leader that was elected in that state.
func (t *tenure) padLogForSelf() {
	if t.trust.level == lease.Rejoining && t.raft.committed == t.log.last && t.log.last < t.trust.vouchedBy {
		for range min(t.trust.vouchedBy-t.log.last, BehindEntries/2) {
			t.followers.proposeVouch(t.group.self)
		}
	}
}

// allowRejoins marks the restarted replicas whose vouching entries have committed, so that the
// next renewal tells them, and reports whether there are new ones. A grant that vouches need
// only be on the owner's disk: it cannot commit until those replicas are told, and acknowledge
// it.
func (f *followers) allowRejoins(grantAt uint64) (news bool) {
	for _, p := range f.all() {
		held := p.vouchAt <= f.raft.committed || p.vouchAt == grantAt && p.vouchAt <= f.own.match
		if p.vouchAt != 0 && held && !p.mayRejoin && p.chooseSkip(f) {
			p.shared, p.mayRejoin = f.sharedWith(p)
			news = news || p.mayRejoin
		}
	}
	return news
}

// awaitsLaggard returns a restarted voter whose vouching entry is overdue, if it and the others whose logs
// are nearly whole would be a majority. Otherwise it returns nil.
func (t *tenure) awaitsLaggard() *progress {
	if !t.commitOverdue() || t.group.members.Joint() || !t.trust.vouched() {
		return nil
	}
	upToDate := func(n topology.NodeID) bool { // A witness may skip what it lacks.
		p := t.followers.of(n)
		if n != t.cfg.Self && t.room().takesNoEntries(n) {
			return false // It takes no entries, however long the owner waits.
		}
		if p.throttle.on && p.match < t.awaited.index && t.now.Awake.Since(t.awaited.at) > 2*MaxWait {
			return false // What it lacks is new, but its link takes as long over that as over a backlog.
		}
		return p.match >= t.raft.committed || !n.Site().IsRegion() && p.standing.Trust != lease.Suspect
	}
	if t.group.members.Majority(upToDate) {
		return nil // The majority is only slow, and has nothing old to fetch.
	}
	nearlyWhole := func(n topology.NodeID) bool {
		p := t.followers.of(n)
		if p.standing.Trust == lease.Suspect && n != t.cfg.Self {
			return p.standing.End.Index+BehindEntries >= t.raft.committed
		}
		return p.match > t.raft.committed
	}
	for _, p := range t.followers.all() {
		waits := t.group.members.IsVoter(p.node) && p.standing.Trust == lease.Suspect && p.vouchAt > t.raft.committed && p.vouchAt != t.grantAt
		if waits && t.group.members.Majority(nearlyWhole) {
			return p
		}
	}
	return nil
}
