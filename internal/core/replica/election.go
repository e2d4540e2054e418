package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// election makes a replica's decisions in finding the next owner: when to stand as a
// candidate, whom to vote for, and whether it has won. It sends and stores nothing:
// succession.go does that.
type election struct {
	cfg *Config

	able          bool // It has been able to win since ableSince.
	ableSince     lease.Instant
	handoverUntil lease.Instant  // See Replica.InHandover.
	quietUntil    lease.Instant  // It does not stand before then, to give another candidate time.
	campaign      *campaign      // Its own candidacy, if it is standing.
	early         *earlyBid      // Its bid for the next epoch, if that has gone ahead of its candidacy.
	offers        []heldOffer    // Votes for the next epoch that have come unasked.
	bidUpTo       topology.Epoch // The highest for which one has.
	bid           *bid           // Another's request for a vote, held until this replica's promise runs out.
	timeouts      lease.BackOff  // See electionTimeouts.
	setbacks      lease.BackOff  // See electionRests.
	wonInSwap     topology.Epoch // The last epoch for which it had a majority during a swap. See mustWinAgain.
	// distance is how much longer than usual a round trip to a majority takes. Every wait for
	// another replica grows by it. Otherwise rivals would stand before they had heard of each
	// other, and votes would come after their campaign had ended.
	distance time.Duration

	permission     lease.Permission // From homeward recover. It lapses at permittedUntil.
	permittedUntil lease.Instant

	triedFor map[topology.NodeID]topology.Boot // See tryFor.

	stoodWithoutRoom int // How often, since the shard last took bets.

	bootedAt   lease.Instant
	hadOwnerAt lease.Instant // When it was last not seeking an owner.
	stuckSince lease.Instant // By Time.Awake. Zero while it sees a way on without an operator.
	soughtAt   lease.Instant // When it last asked the others for reports.
	askedUntil lease.Instant // It stays awake for one lease after another asked it for a report. See Needed.
}

func newElection(cfg *Config, now lease.Instant) *election {
	e := &election{cfg: cfg, bootedAt: now, triedFor: map[topology.NodeID]topology.Boot{}}
	e.timeouts.Schedule, e.setbacks.Schedule = electionTimeouts, electionRests
	return e
}

type campaign struct {
	since      lease.Instant
	timeout    time.Duration
	promise    time.Duration  // What it asks of each voter.
	promised   time.Duration  // For how long after since all of its votes bind. See relyOn.
	log        shardlog.Point // Where the candidate's ends.
	electorate lease.Electorate
	unanimous  bool // It asks for the votes of replicas that are not vouched for.
	everyone   bool // No mere majority will do. See Replica.standAgainToVouch.
	noRoom     bool // The candidate's disk is exhausted. See lease.Poll.OnlyHope.
	votes      []castVote
	missed     []topology.NodeID // Their request or their vote was lost. See onFreeVoter.
}

// castVote is a vote, and the boot of the replica that sent it.
type castVote struct {
	*message.Vote
	from   topology.NodeID
	boot   topology.Boot
	at     lease.Instant
	noRoom bool // The voter takes no entries, so a majority that needs it could vouch for nobody.
}

type bid struct {
	*message.VoteRequest
	offer *message.Offer // Nil unless the voter has made the request up. See offers.go.
	from  topology.NodeID
	boot  topology.Boot
	epoch topology.Epoch
	at    lease.Instant
}

func (e *election) justBooted(now lease.Instant) bool { return now.Since(e.bootedAt) < lease.Longest }

// seek notes whether the replica is without an owner, and reports whether to ask the others for reports.
func (e *election) seek(now lease.Instant, ownerless bool) (ask bool) {
	if !ownerless {
		e.hadOwnerAt = now
	} else if ask = e.cfg.heartbeatDue(now, e.soughtAt); ask {
		e.soughtAt = now
	}
	return ask
}

// seekingFor returns how long the replica has been without an owner, in this boot.
func (e *election) seekingFor(now lease.Instant) time.Duration {
	return now.Since(max(e.hadOwnerAt, e.bootedAt))
}

func (e *election) noteStuck(seemsStuck bool, awake lease.Instant) {
	if !seemsStuck {
		e.stuckSince = 0
	} else if e.stuckSince == 0 {
		e.stuckSince = awake
	}
}

// stuck reports whether it has seen no way on for as long as any lease can last. Until then it may only
// have old reports, and an operator must not be called in where waiting will do.
func (e *election) stuck(awake lease.Instant) bool {
	return e.stuckSince != 0 && awake.Since(e.stuckSince) >= lease.Longest
}

func (e *election) noteDistance(d time.Duration) { e.distance = d }

func (e *election) onAsked(now lease.Instant) { e.askedUntil = now.Add(e.cfg.Lease) }

// onRenewal is called when the replica has accepted one. Any head start that it gave begins again.
func (e *election) onRenewal() { e.able = false }

// onServing is called when the shard takes bets again.
func (e *election) onServing() {
	e.permission = lease.Permission{}
	e.timeouts.Reset()
	e.stoodWithoutRoom = 0
}

// onParting is called when this replica gives up an epoch without an heir.
func (e *election) onParting(now lease.Instant, p *parting) {
	e.setbacks.Fail(now)
	if p.dispensable {
		e.keepQuiet(now.Add(leaveToOthersFor))
	} else if p.unfit {
		e.keepQuiet(now.Add(e.cfg.Lease))
	}
	if p.timedOut {
		e.timeouts.Fail(now)
	}
}

func (e *election) keepQuiet(until lease.Instant) { e.quietUntil = until }

func (e *election) onHandover(now lease.Instant) { e.handoverUntil = now.Add(usualTrip) }

// withdraw ends the campaign or the early bid, if there is one.
func (e *election) withdraw() { e.campaign, e.early = nil, nil }

func (e *election) forgetBid() { e.bid = nil }

func (e *election) permit(now lease.Instant, p lease.Permission) {
	e.permission, e.permittedUntil = p, now.Add(recoveryTime)
}

// allowFor takes a stall of this node's own out of the time that it has waited.
func (e *election) allowFor(stall time.Duration) {
	e.ableSince = e.ableSince.Add(stall) // Or it would stand against a better candidate that is as starved.
	if c := e.campaign; c != nil {
		c.timeout = max(c.timeout, min(c.timeout+stall, 2*lease.Longest))
	}
}

// prolong keeps the campaign going for a little longer.
func (e *election) prolong(now lease.Instant) {
	c := e.campaign
	c.timeout = max(c.timeout, min(now.Since(c.since)+lease.Longest/4, 2*e.cfg.longestSync()))
}

// expire times out the campaign, and an operator's permission.
func (e *election) expire(now lease.Instant, epoch topology.Epoch) {
	if e.campaign != nil && now.Since(e.campaign.since) > e.campaign.timeout {
		e.timeouts.Fail(now)
		// Jitter, so that two candidates that split the vote do not stand together again.
		jitter := (e.cfg.Seed ^ uint64(epoch)*0x9e3779b97f4a7c15) % uint64(headStart+e.distance)
		e.campaign, e.quietUntil = nil, now.Add(time.Duration(jitter))
		e.setbacks.Fail(now)
	}
	if now >= e.permittedUntil {
		e.permission = lease.Permission{}
	}
}

// free reports whether the replica may stand: it is not standing already, backing off, or
// bound by a promise.
func (e *election) free(now lease.Instant, promise lease.Promise) bool {
	free := e.campaign == nil && now >= e.quietUntil && !promise.Binds(now, e.cfg.Self)
	e.able = e.able && free
	return free
}

// mayStand reports whether to stand now. The replica's own standing comes first in poll,
// and able says whether it could win. It waits one headStart for each better candidate, so that
// normally only the best stands and the vote is not split.
func (e *election) mayStand(poll lease.Poll, able bool) bool {
	if !e.able {
		e.ableSince = poll.Now
	}
	if e.able = able; !able {
		return false
	}
	self := poll.Standings[0]
	ahead := poll.Ahead(self)
	if self.Resting {
		if ahead > 0 {
			// The better one may never stand, for a reason that no report shows, such as its clock.
			return poll.Now.Since(e.ableSince) >= leaveToOthersFor+time.Duration(ahead)*(headStart+e.distance)
		}
		ahead = 1 // It sees no better candidate, but after a network cut it may not have heard one yet.
	} else if ahead > 0 && !self.HasLedger() {
		// A resting replica takes one head start, after up to another of jitter. The witness
		// leaves it both, and a third for its bid to arrive, or they would split the vote.
		ahead += 2
	}
	return poll.Now.Since(e.ableSince) >= time.Duration(ahead)*(headStart+e.distance)
}

// defers reports whether a replica that may stand should still leave the election to the others.
func (e *election) defers(now lease.Instant, dispensable bool) bool {
	return dispensable && now.Since(e.ableSince) < leaveToOthersFor
}

// begin starts a campaign for the mandate that the replica hopes for. It must wait for its own
// disk and then for the voters', which together take syncs. It allows no more than
// two stallTimeouts for them, since syncs may tell of a stall that is over. See votesAwaitSlowDisk.
func (e *election) begin(now lease.Instant, members quorum.Members, hope lease.Mandate, syncs time.Duration) *campaign {
	timeout := min(e.timeouts.Stretch(e.cfg.electionTime()+2*syncs), e.cfg.electionTime()+2*e.cfg.stallTimeout()) + e.distance
	e.able, e.campaign = false, &campaign{
		since: now, timeout: timeout, promise: max(e.cfg.Lease, min(timeout, lease.Longest)),
		electorate: lease.Electorate{Members: members}, unanimous: hope != lease.Majority,
	}
	e.campaign.promised = e.campaign.promise
	if hope == lease.Recovery {
		e.campaign.electorate.Permission = e.permission
	}
	return e.campaign
}

// tryFor notes that this replica holds an election by everyone for the sake of a voter's boot.
func (e *election) tryFor(voter *peer) { e.triedFor[voter.node] = voter.boot }

func (e *election) hasTriedFor(voter *peer) bool { return e.triedFor[voter.node] == voter.boot }

func (e *election) needEveryone() { e.campaign.everyone = true }

// maxStandsWithoutRoom bounds what elections in vain take from an exhausted disk. Its node needs the rest to run.
const maxStandsWithoutRoom = 8

func (e *election) mayStandWithoutRoom() bool { return e.stoodWithoutRoom < maxStandsWithoutRoom }

// noteNoRoom says that the campaign is only to pass this replica's log on.
func (e *election) noteNoRoom() {
	e.stoodWithoutRoom++
	e.campaign.noRoom = true
}

// count adds a vote to the campaign. If the votes now make a mandate, it ends the campaign and
// returns it.
func (e *election) count(v castVote) (*campaign, lease.Mandate) {
	c := e.campaign
	// A vote for an earlier boot of this node does not count. Its promise began before this
	// campaign did, so it could run out before the lease that the campaign wins.
	if c == nil || v.For != e.cfg.Boot || c.hasVoteOf(v.from) {
		return nil, lease.NoMandate
	}
	if v.Offer != nil && !c.takesOffer(v.Offer) {
		return nil, lease.NoMandate
	}
	c.votes = append(c.votes, v)
	var voters []lease.Voter
	for _, v := range c.votes {
		voter := lease.Voter{Node: v.from, Trust: v.Trust, Memory: v.Memory}
		if c.everyone || c.noRoom || c.unanimous && v.noRoom {
			voter.Trust = lease.Suspect // So that no majority ends the campaign early.
		}
		voters = append(voters, voter)
	}
	mandate := c.electorate.Tally(e.cfg.Self, voters)
	if mandate == lease.NoMandate {
		return nil, mandate
	}
	e.campaign, e.bid, e.quietUntil = nil, nil, 0
	return c, mandate
}

// mustWinAgain reports whether the winner of an epoch may lead only if it wins the very next one too. That is so
// for a mere majority, or a recovery, during a swap, because the winner may then be no voter to the others: a leaver that has
// not heard that it has left, or a newcomer that alone knows that it has joined.
//
// The others may have held a unanimous election without it, in an earlier epoch. That grant lets an old disk
// acknowledge at once, since every candidate that the disk may have voted for has withdrawn by voting too. This
// one has not, and with a forgotten vote it would lead without the entries that the disk has helped to commit.
//
// A good disk gave one of the first votes. If that was before the unanimous election, the epoch of that election
// is no lower than the second campaign's. If it was after, the second campaign began after the old disk had
// forgotten, and has no forgotten vote. model/outsider.pml checks this.
func (e *election) mustWinAgain(won *campaign, mandate lease.Mandate, epoch topology.Epoch) bool {
	if mandate == lease.Unanimous || !won.electorate.Members.Joint() {
		return false
	}
	second := e.wonInSwap != 0 && epoch == e.wonInSwap+1
	if !second {
		e.wonInSwap = epoch
	}
	return !second
}

// onReboot is called when another replica has restarted, and abandons a unanimous campaign.
// Such a campaign counts voters that may have forgotten things, which is safe only if they
// forgot them before it began. A replica that restarted since may have forgotten a newer
// epoch.
func (e *election) onReboot() {
	if e.campaign != nil && e.campaign.unanimous {
		e.campaign = nil
	}
}

// onRival is called when another voter stands in the same epoch. It has voted for itself, so a
// campaign that needs every vote is lost, and need not wait seconds to find that out.
func (e *election) onRival() {
	if e.campaign != nil && e.campaign.unanimous && !e.campaign.electorate.Given() {
		e.campaign.timeout = 0
	}
}

// onFreeVoter is called when a replica reports, over a path that is not late, that it is promised to nobody.
//
// No voter holds a request for longer than the promise that it asks for, and one that is still saving its vote says that it is
// promised. So after that long, a free voter whose vote has not come will never give it: the request or the vote was lost. If the
// campaign needs that vote, it ends now. Its time-out allows for slow disks, and nobody else would stand for up to ten seconds.
func (e *election) onFreeVoter(voter topology.NodeID, now lease.Instant, alive func(topology.NodeID) bool) {
	c := e.campaign
	if c == nil || len(c.votes) == 0 || c.hasVoteOf(voter) || !c.electorate.Members.IsVoter(voter) {
		return
	}
	askedAt := c.votes[0].at // The requests waited for the same write as the candidate's own vote.
	if now.Since(askedAt) <= c.promise {
		return
	}
	if !slices.Contains(c.missed, voter) {
		c.missed = append(c.missed, voter)
	}
	mayVote := func(n topology.NodeID) bool { return c.hasVoteOf(n) || alive(n) && !slices.Contains(c.missed, n) }
	needed := c.unanimous && !c.electorate.GivesUp(voter)
	if needed || !c.electorate.Members.Majority(mayVote) {
		c.timeout = 0
	}
}

// relyOn allows for votes whose promises may have begun before the campaign did. A lease ends a tenth before
// its promises do, so the time that has gone by since then is taken off with that much more.
func (c *campaign) relyOn(from lease.Instant, length time.Duration) {
	gone := min(max(c.since.Since(from), 0), lease.Longest)
	c.promised = max(min(c.promised, min(length, lease.Longest)-(gone*10+8)/9), 0)
}

func (c *campaign) hasVoteOf(voter topology.NodeID) bool {
	return slices.ContainsFunc(c.votes, func(v castVote) bool { return v.from == voter })
}

// voters lists, in order, those that have voted.
func (c *campaign) voters() (nodes []topology.NodeID) {
	for _, v := range c.votes {
		nodes = append(nodes, v.from)
	}
	slices.Sort(nodes)
	return nodes
}

// hold keeps a request for this replica's vote, in place of any earlier one, for choose.
func (e *election) hold(from topology.NodeID, boot topology.Boot, epoch topology.Epoch, m *message.VoteRequest, now lease.Instant) {
	e.bid = &bid{VoteRequest: m, from: from, boot: boot, epoch: epoch, at: now}
}

// ballot is the voter's own state, against which it judges a request for its vote.
type ballot struct {
	epoch      topology.Epoch
	standing   lease.Standing
	leads      bool
	promise    lease.Promise
	justBooted bool // It may be bound by a longer promise than the one that it boots with.
}

// choose returns the held request for a vote, once the replica may grant it. A refused request
// changes nothing, not even the epoch, so a stray candidate cannot unseat a healthy owner.
func (e *election) choose(now lease.Instant, voter ballot) *bid {
	b := e.bid
	switch {
	case b.epoch <= voter.epoch: // One vote an epoch, even for the same node: a rolled-back disk may have forgotten winning it.
	case now.Since(b.at) > b.Length*3/4:
	case voter.standing.Trust != lease.Vouched && !b.Unanimous:
	case !voter.standing.Accepts(lease.LogEnd(b.End)):
	case b.Recovery && voter.justBooted: // Every other election includes the old owner, or a voter that remembers.
		return nil
	case voter.leads || voter.promise.BindsBoot(now, b.from, b.boot):
		return nil
	default:
		e.bid = nil
		return b
	}
	e.bid = nil
	return nil
}
