package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Nobody decides a bet from a hand-over until the heir is elected. But every voter hears of the hand-over, and knows what the
// heir is going to ask: its vote in the next epoch, for the log with which the owner ended. So it offers that vote at
// once, and the election takes no round trip. The heir asks all the same, for the sake of those that have offered none.
//
// An offer is a vote like any other, but for two things that a request would have settled:
//
//   - It names the log that it is for, and counts for no other. The heir may stand with a shorter one, if it never hears of the hand-over.
//   - Its promise may begin before the campaign does. So it names a reading of the heir's own clock, from a
//     heartbeat, which it cannot have begun before. The lease runs from there.
//
// model/heir.pml checks the first rule, and lease.pml that a lease may run from before its campaign.

// offersSince is the first protocol whose nodes can read an offer.
const offersSince protocol.Version = 14

// offerVote is called when the owner of the present epoch has handed over, with its log ending at end.
func (r *Replica) offerVote(heir topology.NodeID, end shardlog.Point) {
	node, members := r.group.node(heir), r.group.members
	switch {
	case r.cfg.Protocol != nil && r.cfg.Protocol() < offersSince:
	case heir == r.cfg.Self:
	case r.election.bid != nil: // It has been asked already.
	case members.Joint() || !members.IsVoter(r.cfg.Self):
	case !node.Prompt() || node.RoundTrip > usualTrip || node.BeatAt == 0: // Little of the promise would be left.
	default:
		r.election.bidFor(heir, node.Boot, r.raft.epoch+1, &message.Offer{Log: end, Since: node.BeatAt}, r.now.Mono)
		r.considerBid()
	}
}

// bidFor holds the request that an heir is going to make, as if it had come.
func (e *election) bidFor(heir topology.NodeID, boot topology.Boot, epoch topology.Epoch, o *message.Offer, now lease.Instant) {
	e.hold(heir, boot, epoch, &message.VoteRequest{End: o.Log, Length: offeredPromise}, now)
	e.bid.offer = o
}

// newestEpochOfRivals is group.newestEpoch for an heir. It leaves out those that have entered the next epoch only to offer it their votes.
func newestEpochOfRivals(r *Replica) (newest topology.Epoch) {
	for _, p := range r.group.peers {
		if offered := p.epoch == r.raft.epoch+1 && p.standing.Promise.Holder == r.cfg.Self; !offered {
			newest = max(newest, p.epoch)
		}
	}
	return newest
}

// heldOffer is one that has overtaken the news of the hand-over, or the end of the log.
type heldOffer struct {
	castVote
	epoch topology.Epoch
}

// holdOffer keeps the newest of each voter.
func (e *election) holdOffer(v castVote, epoch topology.Epoch) {
	e.offers = slices.DeleteFunc(e.offers, func(o heldOffer) bool { return o.from == v.from })
	e.offers = append(e.offers, heldOffer{v, epoch})
}

// countOffers is for a campaign that has just begun. They make no mandate without its own vote, which waits for the disk.
func (e *election) countOffers(epoch topology.Epoch) {
	for _, o := range e.offers {
		if o.epoch == epoch {
			e.count(o.castVote)
		}
	}
	e.offers = nil
}

// takesOffer reports whether a vote that was offered may count. If so, the campaign relies on no more than it promises.
func (c *campaign) takesOffer(o *message.Offer) bool {
	ordinary := !c.unanimous && !c.electorate.Members.Joint()
	if !ordinary || o.Log != c.log {
		return false
	}
	c.relyOn(o.Since, offeredPromise)
	return true
}
