package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

// When a region dies, every majority needs the witness, whose promise ends at about the same time as the successor's.
// A request for votes that left only then would find the witness free, and waiting for it. So the successor bids ahead:
// it asks a little before its own promise ends, and each voter holds the request until its own does.
//
// It cannot enter the new epoch yet, or it would depose an owner that was only paused. So the bid is in no saved
// state, and two rules make it as good as one that is:
//
//   - Any word from an owner, and any new epoch, withdraws it. From its bid until it stands, the replica has
//     then helped nobody, just as if it had stood at once. Otherwise it could help to vouch for a voter that had
//     forgotten its vote, and then win by that vote without what the two others had committed.
//   - No epoch is asked for twice, so a vote for a withdrawn bid counts for no later one.
//
// A restart withdraws it too, since votes name the boot. model/early.pml checks the rules, and lease.pml that the lease may run from the bid.

// earlyBid is a bid for an epoch that the replica has yet to enter.
type earlyBid struct {
	epoch topology.Epoch
	at    lease.Instant
	votes []castVote // Those that have come already.
}

// bidAhead asks for votes if the replica's promise is about to end, and it would then stand at once in an ordinary election.
func (r *Replica) bidAhead() {
	e, promise := r.election, r.following.promise
	endsSoon := r.following.owner != 0 && promise.Left(r.now.Mono) <= bidAheadBy
	if !endsSoon || e.early != nil || r.now.Mono < e.quietUntil || r.group.members.Joint() {
		return
	}
	poll := r.outlook.poll()
	poll.Now = promise.Until
	if self := poll.Standings[0]; self.Resting || !self.CanServe() || poll.Ahead(self) > 0 || r.outlook.prospect(poll) != lease.Majority {
		return
	}
	e.bidUpTo = max(e.bidUpTo, r.raft.epoch, r.group.newestEpoch()) + 1
	e.early = &earlyBid{epoch: e.bidUpTo, at: r.now.Mono}
	request := &message.VoteRequest{End: r.log.end(), Length: r.cfg.earlyPromise()}
	for _, voter := range r.group.members.Voters {
		if voter != r.cfg.Self {
			m := r.out.message(voter, request)
			m.Epoch = e.bidUpTo
			r.out.Sends = append(r.out.Sends, m)
		}
	}
}

// standsBy reports whether a campaign that begins now can be the one for which the replica has bid.
func (b *earlyBid) standsBy(hope lease.Mandate, newest topology.Epoch, now lease.Instant) bool {
	return b != nil && hope == lease.Majority && newest <= b.epoch && now.Since(b.at) <= 2*bidAheadBy
}

// resume makes the campaign that has just begun go on from an early bid. Its voters' promises may have begun as
// early as that bid, and last no longer than it asked.
func (e *election) resume(b *earlyBid) {
	e.campaign.relyOn(b.at, e.cfg.earlyPromise())
	for _, v := range b.votes {
		e.count(v) // They make no mandate without its own, which waits for the disk.
	}
}
