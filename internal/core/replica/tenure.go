package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// tenure is a replica's hold on an epoch that it leads: its lease, and the decision to give the
// epoch up. Stepping down drops all of it, so nothing that was in flight can leak into a later epoch.
type tenure struct {
	*env
	log       *replicaLog
	saver     *saver
	trust     *trust
	group     *group
	raft      *replicator
	release   *release
	followers *followers

	since    lease.Instant
	lease    *lease.Lease
	leasedAt lease.Instant // When it last had a lease, by Time.Awake.
	// marooned means that it lost its lease while it was cut off, and has not got it back. To
	// clients and operators it is then like any replica without an owner.
	marooned       bool
	oversleptUntil lease.Instant // By Time.Awake. See notePause.
	grantAt        uint64
	open           bool // It takes requests.
	serving        bool // Its grant is released and applied.
	toVouch        bool // The epoch was begun only to vouch for a voter. See Replica.standAgainToVouch.
	noRoom         bool // It was elected with an exhausted disk, only to pass its log on.

	copied   uint64 // How far a majority has the log. It last advanced at copiedAt, by Time.Awake.
	copiedAt lease.Instant
	neededAt lease.Instant // When the others last could not do without it, while the log was stuck.
	awaited  stamp         // The end of the log at some moment, until that is committed.
	// backlogged means that one such wait has lasted too long, and that some voter is throttled still.
	backlogged bool

	wellAt        lease.Instant // When its node was last not slow.
	clockJudgedAt lease.Instant
	outvotedFor   time.Duration // See judgeClock.
	hopefulUntil  lease.Instant // Placement's first choice has been heard of so lately that it may yet recover.

	heir      topology.NodeID // The replica that it is handing over to, or zero.
	heirUntil lease.Instant   // When it calls that off.
}

// parting is a leader's decision to give its epoch up for good. Nil means that it stays.
type parting struct {
	heir        topology.NodeID // It hands over to this replica. If zero, it steps down.
	why         string
	unfit       bool // It leaves the next election to the others.
	dispensable bool // The others can do without it, so it leaves them longer.
	timedOut    bool // It waited in vain, and will wait longer next time.
}

const noProgress = "no majority is taking its entries"

func stepDown(why string) *parting { return &parting{why: why} }
func unfit(why string) *parting    { return &parting{why: why, unfit: true} }

// newTenure is for the winner of a campaign, whose votes were the first promises.
func newTenure(p *parts, won *campaign) *tenure {
	l := lease.Begin(p.cfg.Self, p.cfg.Lease, lease.Renewal{SentAt: won.since, Length: won.promised}, p.now.Mono)
	return &tenure{
		env: p.env, log: p.log, saver: p.saver, trust: p.trust, group: p.group, raft: p.raft, release: p.release,
		followers: newFollowers(p, l), lease: l, toVouch: won.everyone, noRoom: won.noRoom,
		since: p.now.Mono, leasedAt: p.now.Awake, copiedAt: p.now.Awake, awaited: stamp{at: p.now.Awake}, wellAt: p.now.Mono, clockJudgedAt: p.now.Mono,
	}
}

// begin opens the epoch with its grant, which names the owner and who voted for it.
func (t *tenure) begin(won *campaign, mandate lease.Mandate) {
	voters := won.voters()
	t.raft.win(voters)
	t.followers.ship()
	grant := shardlog.Grant{Epoch: t.raft.epoch, Owner: t.cfg.Self, Voters: voters}
	t.grantAt = t.followers.propose(shardlog.EntryGrant, shardlog.AppendGrant(nil, grant))
	t.out.event(EventElected, "%v, by %v", mandate, voters)
	if mandate != lease.Majority {
		if t.trust.level == lease.Suspect {
			t.trust.rejoin(t.log.point(t.grantAt), false)
		}
		t.followers.vouchByGrant(won.votes, mandate, t.grantAt)
	}
	t.renew()
	for _, v := range won.votes {
		t.followers.onVote(v)
	}
}

// mayInherit reports whether it may take requests now, if its draft takes in the entries that are
// not yet applied. Its first batch then follows the grant at once, instead of a round trip later.
//
// That is as safe as deciding ahead of its own batches: nothing is shown until it is released, and
// a batch cannot be released without all that comes before it. The old lease ran out before the
// votes were cast.
func (t *tenure) mayInherit() bool {
	if !t.release.hasLedger() || t.noRoom || !t.trust.vouched() || t.release.applied()+BehindEntries < t.log.last {
		return false
	}
	_, agreed := t.group.decisionTime() // If not, the replies to its first renewal may settle that.
	return agreed
}

func (t *tenure) markOpen() { t.open = true }

// beginServing reports, once, that the ledger has every record of the earlier epochs.
func (t *tenure) beginServing() bool {
	if t.serving || !t.release.hasLedger() || t.release.applied() < t.grantAt {
		return false
	}
	t.serving = true
	t.out.event(EventServing, "from entry %d", t.grantAt)
	return true
}

// deciding is false for an owner that wakes from a pause without its lease, since another may have taken over.
func (t *tenure) deciding() bool { return t.open && t.heir == 0 && !t.lapsed() }

// lapsed reports whether it is waiting for its lease to be renewed.
func (t *tenure) lapsed() bool { return t.lease.Left(t.now.Mono) == 0 }

// checkLease ends the tenure some time after its lease. An owner without a lease decides nothing,
// but keeps the epoch for a little longer, since a renewal that is only late is much cheaper than
// an election. If it is cut off, it keeps the epoch for as long as that lasts: an election would help
// nobody, and if the others hold one without it, it hears of that when it returns.
func (t *tenure) checkLease() *parting {
	switch {
	case !t.group.members.IsVoter(t.cfg.Self):
		return stepDown("it is no longer a voter")
	case t.lease.Left(t.now.Mono) > 0:
		t.leasedAt = t.now.Awake
		t.marooned = false
	case t.grantHoldsUpRenewals():
		t.leasedAt = t.now.Awake
	case t.now.Awake.Since(t.leasedAt) <= max(t.lease.Newest().Length/2, peers.SilentAfter): // By then the view knows who is left.
	case t.now.Awake.Since(t.leasedAt) <= t.timeToLengthen():
	case t.group.cutOff():
		t.marooned = true
		t.copiedAt = t.now.Awake
		t.leasedAt = t.now.Awake
	default:
		return stepDown("its lease ran out")
	}
	return nil
}

// grantHoldsUpRenewals reports whether the lease waits for the owner's own disk. The voters that its grant
// vouches for accept no renewal until that is synced. It is for checkProgress to judge the disk.
func (t *tenure) grantHoldsUpRenewals() bool {
	own := t.followers.own
	return own.vouchAt == t.grantAt && own.match < t.grantAt && t.saver.stuckFor(t.now.Awake) > peers.SilentAfter
}

// timeToLengthen is how long a lease may need to come back over a path that has grown long: one round trip to
// learn of that, and one for the longer promises. An owner that the others can do without does not wait for it,
// unless an operator has chosen it.
func (t *tenure) timeToLengthen() time.Duration {
	distance := t.group.distance()
	if distance == 0 || !t.group.node(t.cfg.Self).Chosen && t.cfg.Peers.CouldDoWithout(t.group.members.Majority) {
		return 0
	}
	return 2*(distance+usualTrip) + peers.SilentAfter
}

func (t *tenure) renew() {
	if t.marooned && t.group.cutOff() {
		return // Voters that can still hear it must be free to elect another.
	}
	if t.group.faltering() && t.dispensable() {
		t.lease.Shorten() // Or its own stalls would put off its failover, when its next turn is long in coming.
	}
	round, trim := t.lease.Renew(t.now.Mono), t.followers.trimPoint()
	full := t.room().whyFull() != ""
	for _, p := range t.followers.all() {
		if !t.group.members.Has(p.node) || t.now.Awake.Since(p.renewedAt) < min(t.group.pause(p.node), round.Length/3) {
			continue
		}
		p.renewedAt = t.now.Awake
		m := &message.Renewal{Renewal: round, Cursors: t.followers.cursors(p), Open: t.open, Serving: t.serving, Full: full}
		if p.mayRejoin && p.standing.Trust == lease.Suspect {
			m.Vouch = message.Vouch{Boot: p.boot, Index: p.vouchAt, Shared: p.shared}
			m.Trim = p.skipTo
		}
		if p.node.Site() == topology.Witness {
			m.Trim = trim
		}
		t.out.send(p.node, m)
	}
}

// onReport takes the report of a member that is in this epoch or an earlier one.
func (t *tenure) onReport(from topology.NodeID, epoch topology.Epoch, m *message.Report) {
	p := t.followers.of(from)
	if t.log.holds(m.End) { // A deposed owner's tail may be longer than the log will be for some time.
		p.noteLog(m.Skipped, m.End.Index)
	}
	switch {
	case m.Trust == lease.Suspect:
		t.followers.vouchFor(p)
	case epoch == t.raft.epoch:
		t.lease.Accept(t.group.members, from, m.Accepted, t.now.Mono)
		t.followers.padLogFor(p)
	}
}

func (t *tenure) onReboot(p *peer) *parting {
	if !t.followers.forget(p.node) {
		return stepDown(p.node.String() + " restarted during a swap")
	}
	return nil
}

// tick renews, probes and steers. patience is how long no majority may take its entries.
func (t *tenure) tick(patience time.Duration) *parting {
	if p := t.checkProgress(patience); p != nil {
		return p
	}
	if p := t.stepAside(); p != nil {
		return p
	}
	if t.cfg.heartbeatDue(t.now.Mono, t.lease.Newest().SentAt) {
		t.renew()
	}
	t.raft.pace(t.serving && t.group.members.Majority(t.followers.healthy))
	announceReleases(t.followers)
	t.followers.probeLagging()
	t.padLogForSelf()
	t.judgeFitness()
	t.steerMembers()
	return nil
}

// checkProgress has the owner step down although its lease holds, if the log is getting nowhere.
// Otherwise an owner with a stuck disk could renew for ever and answer no bet. It watches
// replication, not releases: when releases must wait for a dead region, another owner would do
// no better. And it is four times as patient if the others cannot do without it, since they would
// most likely elect it again, and start over.
func (t *tenure) checkProgress(patience time.Duration) *parting {
	if copied := quorum.Agreed(t.group.members, t.followers.match); copied > t.copied || t.raft.committed == t.log.last {
		t.copied, t.copiedAt = copied, t.now.Awake
	}
	t.backlogged = t.commitOverdue() || t.outrunsPath() || t.backlogged && t.followers.trickling(MaxWait)
	if t.raft.committed >= t.awaited.index {
		t.awaited = stamp{t.log.last, t.now.Awake}
	}
	waited := t.now.Awake.Since(t.copiedAt)
	// If its own figures explain the wait, it is for stepAside to judge whether others would do better.
	if waited > peers.SilentAfter && (t.group.node(t.cfg.Self).Delayed() || !t.replaceableAtOnce()) {
		t.neededAt = t.now.Awake
	}
	switch {
	case t.saver.exhausted && !t.passingLogOn():
		return unfit("its disk is full")
	case t.group.hung(t.saver):
		return unfit("its disk has stalled")
	case !t.release.hasLedger() && waited > t.cfg.electionTime() && t.trimmedTooMuch():
		return unfit("most voters lack entries that it has trimmed, and a replica in a region has them all")
	case !t.release.hasLedger() && waited > t.cfg.stallTimeout() && t.cannotCommit():
		return unfit("most voters have restarted or lack entries that it has trimmed, so only a new election can vouch for them")
	case waited > 4*patience && !t.followers.trickling(4*patience) && !t.awaitsCatchUp() && (waited > 12*patience || !t.awaitsWitness()):
		return &parting{why: noProgress, unfit: true, timedOut: true}
	case waited > patience && t.now.Awake.Since(t.neededAt) > patience/2:
		return &parting{why: noProgress, unfit: true, timedOut: true, dispensable: true}
	}
	return nil
}

// replaceableAtOnce reports whether a majority without the owner is sound, and has no long catch-up to make first.
func (t *tenure) replaceableAtOnce() bool {
	return t.cfg.Peers.CouldDoWithout(t.group.members.Majority) && t.followers.othersHaveLog()
}

// passingLogOn reports whether a leader with no room still has to lead. It is done once a majority has its log, and
// the others have had a moment to be vouched for. If they are not by then, they can hold an election by everyone.
func (t *tenure) passingLogOn() bool {
	if !t.noRoom || t.serving {
		return false
	}
	ready := func(n topology.NodeID) bool {
		return n != t.cfg.Self && t.followers.healthy(n) && t.followers.match(n) == t.log.last
	}
	heir := func(n topology.NodeID) bool {
		return n != t.cfg.Self && t.followers.of(n).held() == t.log.last
	}
	overdue := t.raft.committed == t.log.last && slices.ContainsFunc(t.group.members.Voters, heir) && t.now.Mono.Since(t.since) > t.cfg.stallTimeout()
	return !t.group.members.Majority(ready) && !overdue
}

// awaitsCatchUp reports whether the log waits for a region's catch-up that no nearer replica could send.
// Over a thin link one append of that can outlast any patience. If the owner stepped down, the next
// would queue the same entries behind the stale ones, and the catch-up would never end.
//
// An owner that has taken bets does step down, since the fault may be its own.
func (t *tenure) awaitsCatchUp() bool {
	if t.serving {
		return false
	}
	answers := func(n topology.NodeID) bool { return n == t.cfg.Self || t.group.answering(t.group.peer(n)) }
	current := func(n topology.NodeID) bool { return answers(n) && !t.followers.of(n).bulk }
	farAway := func(n topology.NodeID) bool { return n.Site().IsRegion() && n.Site() != t.cfg.Self.Site() }
	nearerSource := func(n topology.NodeID) bool { return farAway(n) && current(n) }
	catchingUp := func(n topology.NodeID) bool { return farAway(n) && answers(n) && !current(n) }
	voters := t.group.members.Voters
	return t.group.members.Majority(answers) && !t.group.members.Majority(current) &&
		slices.ContainsFunc(voters, catchingUp) && !slices.ContainsFunc(voters, nearerSource)
}

// awaitsWitness reports whether a new owner's first appends are still on their way to a sound witness. They go on Bulk, where
// the view sees no queue. The next epoch's grant would queue behind them, and behind all the bets that this one has taken.
func (t *tenure) awaitsWitness() bool {
	return !t.serving && slices.ContainsFunc(t.followers.all(), func(p *progress) bool {
		sound := t.group.answering(p.peer) && p.standing.Trust == lease.Vouched && !p.standing.Stalled
		return p.node.Site() == topology.Witness && t.group.members.IsVoter(p.node) && sound && t.followers.overdueOnBulk(p)
	})
}

// trimmedTooMuch reports whether a witness that leads cannot bring a majority up to date,
// while a full replica could. That takes a region's disks to have gone bad since it trimmed.
func (t *tenure) trimmedTooMuch() bool {
	hasAll := func(n topology.NodeID) bool { return t.followers.of(n).held() == t.log.last }
	return quorum.Agreed(t.group.members, t.followers.match) < t.log.base.Index && slices.ContainsFunc(t.group.members.Voters, hasAll)
}

func (t *tenure) commitOverdue() bool {
	return t.raft.committed < t.awaited.index && t.now.Awake.Since(t.awaited.at) > MaxWait
}

// outrunsPath reports whether the owner must hold bets back before a commit is overdue, since they would cross a narrow
// path. A new one must at once, or a crowd would get in ahead of its first commit. Every entry taken now delays the next owner too.
// On a full path every owner must, or one burst would put seconds of bets ahead of the next suspension.
func (t *tenure) outrunsPath() bool {
	late := t.raft.committed < t.awaited.index && t.now.Awake.Since(t.awaited.at) > MaxWait/2
	return (late || !t.serving) && widthsOf(t.followers).dependsOnNarrowPath() || widthsOf(t.followers).dependsOnFullPath()
}

// cannotCommit reports whether a witness that leads has heard from every voter, and too few of them
// will ever take its entries. A restarted one takes none until an entry has committed without it.
func (t *tenure) cannotCommit() bool {
	answers := func(n topology.NodeID) bool { return n == t.cfg.Self || t.group.answering(t.group.peer(n)) }
	follows := func(n topology.NodeID) bool {
		st := &t.group.peer(n).standing
		canCatchUp := !n.Site().IsRegion() || st.End.Index >= t.log.base.Index
		return n == t.cfg.Self || st.Trust != lease.Suspect && canCatchUp
	}
	return t.group.members.Everyone(answers) && !t.group.members.Majority(follows)
}

// whyRefusing says why an owner takes no new bets, or is empty.
func (t *tenure) whyRefusing() string {
	if why := t.whyBehind(t.followers.lag.tooFarBehind(t.now.Awake)); why != "" {
		return why
	}
	return t.room().whyFull()
}

// whyRefusingResolves allows the other region to lag a little more. So what that region can still take goes
// to the keys in doubt, and not to whichever request comes first. So does the first part of a disk's reserve.
func (t *tenure) whyRefusingResolves() string {
	if why := t.whyBehindForResolves(); why != "" || t.room().haveRoomForResolves() {
		return why
	}
	return t.room().whyFull()
}

func (t *tenure) whyBehindForResolves() string {
	return t.whyBehind(t.followers.lag.tooFarBehindForResolves(t.now.Awake))
}

// whyBehind is told whether the other region lags too far for the request at hand.
func (t *tenure) whyBehind(regionLags bool) string {
	// A call would expire first, and its record would only lengthen the wait of those that follow. Once that
	// has happened, a crowd of retries is waiting, so it is let in only as fast as the entries leave.
	if t.commitOverdue() || (t.backlogged || t.outrunsPath()) && !t.followers.majorityHasRoom() {
		return fmt.Sprintf("most voters are more than %v behind", MaxWait)
	}
	if regionLags {
		return fmt.Sprintf("%v is more than %v behind, and could not take over in time", t.cfg.Self.Site().Other(), maxLag)
	}
	return ""
}
