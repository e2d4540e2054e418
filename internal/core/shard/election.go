package shard

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// election makes a replica's decisions in finding the next owner: when to stand, whom to
// vote for, and whether it has won. It sends and stores nothing: see succession.go.
type election struct {
	cfg *Config

	able       bool // It could win,
	ableSince  lease.Instant
	quietUntil lease.Instant // It leaves the field to others until then.
	campaign   *campaign     // Its own bid.
	bid        *bid          // Another's, waiting for a promise to run out.
	setbacks   lease.Setbacks

	permission     lease.Permission // From an operator,
	permittedUntil lease.Instant
}

type campaign struct {
	since      lease.Instant
	electorate lease.Electorate
	unanimous  bool // It asks for the votes of replicas that are not vouched for.
	votes      []lease.Voter
}

type bid struct {
	*VoteRequest
	from  topology.NodeID
	boot  topology.Boot
	epoch topology.Epoch
	at    lease.Instant
}

// expire ends a campaign in epoch that has taken too long, and a permission that is too old.
func (e *election) expire(now lease.Instant, epoch topology.Epoch) {
	if e.campaign != nil && now.Since(e.campaign.since) > e.cfg.electionTime() {
		// Rivals that each think themselves first must not keep in step.
		jitter := (uint64(e.cfg.Boot) ^ uint64(epoch)*0x9e3779b97f4a7c15) % uint64(turnTime)
		e.campaign, e.quietUntil = nil, now.Add(time.Duration(jitter))
		e.setbacks.Add(now)
	}
	if now >= e.permittedUntil {
		e.permission = lease.Permission{}
	}
}

// free reports whether the replica may think of standing.
func (e *election) free(now lease.Instant, promise lease.Promise) bool {
	free := e.campaign == nil && now >= e.quietUntil && !promise.Binds(now, e.cfg.Self)
	e.able = e.able && free
	return free
}

// turnHasCome reports whether to stand now. The replica's own standing comes first in poll,
// and able says whether it could win. Each better candidate gets a head start.
func (e *election) turnHasCome(poll lease.Poll, able bool) bool {
	if !e.able {
		e.ableSince = poll.Now
	}
	if e.able = able; !able {
		return false
	}
	self := poll.Standings[0]
	turns := poll.Ahead(self)
	if self.Resting {
		if turns > 0 {
			return false
		}
		turns = 1 // If it has just been cut off, it has yet to hear from some of its rivals.
	}
	return poll.Now.Since(e.ableSince) >= time.Duration(turns)*turnTime
}

// begin starts a campaign for the mandate that the replica hopes for.
func (e *election) begin(now lease.Instant, members quorum.Members, hope lease.Mandate) *campaign {
	e.campaign, e.able = &campaign{since: now, electorate: lease.Electorate{Members: members}, unanimous: hope != lease.Majority}, false
	if hope == lease.Recovery {
		e.campaign.electorate.Permission = e.permission
	}
	return e.campaign
}

// count takes a vote in the campaign's epoch. If that wins, it ends the campaign and returns it.
func (e *election) count(from topology.NodeID, v *Vote) (*campaign, lease.Mandate) {
	c := e.campaign
	// A vote for an earlier boot was a promise to that boot, and dates from before this campaign.
	if c == nil || v.For != e.cfg.Boot || slices.ContainsFunc(c.votes, func(v lease.Voter) bool { return v.Node == from }) {
		return nil, lease.NoMandate
	}
	c.votes = append(c.votes, lease.Voter{Node: from, Trust: v.Trust, Memory: v.Memory})
	mandate := c.electorate.Tally(e.cfg.Self, c.votes)
	if mandate == lease.NoMandate {
		return nil, mandate
	}
	e.campaign, e.bid, e.quietUntil = nil, nil, 0
	return c, mandate
}

// onReboot is for when any other replica has restarted. An election by everyone is sound
// because all that the voters forgot is older than the bid. A boot that began since may
// have forgotten a newer epoch.
func (e *election) onReboot() {
	if e.campaign != nil && e.campaign.unanimous {
		e.campaign = nil
	}
}

// ballot is what a voter goes by.
type ballot struct {
	epoch   topology.Epoch
	trust   lease.Trust
	end     Point
	leads   bool
	promise lease.Promise
}

// choose returns the waiting bid, once the replica may vote for it. A bid that is refused
// changes nothing, not even the epoch, so it cannot unseat a healthy owner.
func (e *election) choose(now lease.Instant, voter ballot) *bid {
	b := e.bid
	switch {
	case b.epoch <= voter.epoch: // Not even twice for the same node: its disk may have forgotten winning.
	case now.Since(b.at) > e.cfg.electionTime():
	case voter.trust != lease.Vouched && !b.Unanimous:
	case !lease.LogEnd(b.End).Covers(lease.LogEnd(voter.end)):
	case voter.leads || voter.promise.BindsBoot(now, b.from, b.boot):
		return nil
	default:
		e.bid = nil
		return b
	}
	e.bid = nil
	return nil
}
