package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

// seekUntil has a replica that hears only South and the witness seek an owner, until so much is left of its promise.
func (r *replicaRig) seekUntil(left time.Duration) {
	r.silent(north, north2)
	r.pass(r.following.promise.Left(r.now.Mono) - left)
	r.reports(nil, south2, witness)
	r.Tick(r.now)
}

func (r *replicaRig) getsVotes(epoch topology.Epoch) {
	for _, voter := range []topology.NodeID{south2, witness} {
		r.hearIn(epoch, voter, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched, End: r.log.end()})
	}
}

func newBiddingRig(t *testing.T) *replicaRig {
	r := newSouthRig(t)
	r.seekUntil(bidAheadBy)
	r.want("those asked, and its own epoch", []any{len(receivers[*message.VoteRequest](r)), r.raft.epoch}, "[4 1]")
	return r
}

func TestWhenVotesForAnEarlyBidElect(t *testing.T) {
	outcomes(t, newBiddingRig, func(r *replicaRig) any {
		r.sync()
		return []any{r.raft.epoch, r.tenure != nil}
	}, map[string]func(*replicaRig){
		"not while its own promise lasts: [1 false]": func(r *replicaRig) { r.getsVotes(2); r.seekUntil(1) },
		"as soon as that ends: [2 true]":             func(r *replicaRig) { r.getsVotes(2); r.seekUntil(0) },
		"not after it has heard its owner, nor for its next bid: [3 false]": func(r *replicaRig) {
			r.hear(north, &message.Append{Prev: r.log.end()}) // Unlike a renewal, that leaves its promise to end soon.
			r.seekUntil(0)
			r.getsVotes(2)
		},
	})
}

func TestALeaseRunsFromTheEarlyBid(t *testing.T) {
	r := newBiddingRig(t)
	r.getsVotes(2)
	r.seekUntil(0)
	r.sync()
	r.want("what is left", r.tenure.lease.Left(r.now.Mono), r.cfg.earlyPromise()*9/10-bidAheadBy)
}

func TestOnlyAMajoritysReadingsSinceTheBidVouchForTheBetsThatWaited(t *testing.T) {
	r := newBiddingRig(t)
	bidAt := r.now
	r.getsVotes(2)
	r.seekUntil(0)
	r.sync()
	read := func(after lease.Instant, voters ...topology.NodeID) bool {
		for _, n := range voters {
			r.node(n).Clock, r.node(n).ClockAt = lease.ReadWallClock(n, r.now.Wall.SinceUnixEpoch(), r.now.Mono, 0), r.now.Mono
			r.node(n).ClockAfter = after
		}
		return r.View().ClockCheckedAfter([2]topology.NodeID{}) >= bidAt.Awake
	}
	r.want("by earlier readings", read(bidAt.Awake-1, five...), false)
	r.want("by a minority's", read(bidAt.Awake, south2), false)
	r.want("by a majority's", read(bidAt.Awake, witness), true)
}

func TestAReplicaThatHasBeenAskedVotesAndDoesNotStand(t *testing.T) {
	r := newSouthRig(t)
	r.pass(r.cfg.Lease - 1)
	r.hearIn(2, south2, &message.VoteRequest{End: r.log.end(), Length: r.cfg.Lease})
	r.seekUntil(0)
	r.sync()
	r.want("its vote", r.raft.votedFor, south2)
}
