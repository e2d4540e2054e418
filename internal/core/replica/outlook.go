package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// outlook answers the questions that span several parts: what this replica tells the others of
// itself, whether it could win an election, and (in describe.go) what it tells an operator. It has
// no state, and changes none.
type outlook struct{ *parts }

// seekingOwner reports whether the replica has no owner, or one that has gone silent. That
// starts well before the promise runs out, so that by then the replicas have exchanged reports
// and know who should stand.
func (o *outlook) seekingOwner() bool {
	return o.tenure == nil && !o.following.hearsOwner()
}

// leading returns the replica's tenure, unless it has none or is marooned.
func (o *outlook) leading() *tenure {
	if o.tenure == nil || o.tenure.marooned {
		return nil
	}
	return o.tenure
}

// serving reports whether the shard has an owner that takes requests.
func (o *outlook) serving() bool {
	return o.following.serving || o.leading() != nil && o.tenure.serving
}

// clockOff reports whether this replica's monotonic clock runs at a rate that a majority
// disagrees with.
func (o *outlook) clockOff() bool {
	return o.group.members.Majority(func(n topology.NodeID) bool { return o.group.node(n).ClockOff })
}

// standing describes this replica, for its reports and for its own poll.
func (o *outlook) standing() lease.Standing {
	st := lease.Standing{
		Voter: o.trust.voter(), Base: lease.LogEnd(o.log.base.Point), End: lease.LogEnd(o.log.end()),
		Promise: o.following.promise, Hears: o.group.node(o.cfg.Self).Hears,
		Full: o.group.node(o.cfg.Self).Full, Skipped: o.release.rebuilding(), Unstored: o.release.unstored,
		Stalled: o.stalled(), Behind: o.release.behind(), Resting: o.group.unwilling() || o.election.setbacks.Resting(o.now.Mono) || o.clockOff(),
	}
	if o.seekingOwner() || !o.trust.vouched() {
		st.Committed = lease.LogEnd(o.log.point(max(o.raft.committed, o.release.applied())))
	}
	if floor := lease.LogEnd(o.trust.floor); !st.End.Covers(floor) {
		st.Floor = floor
	}
	if o.tenure != nil {
		st.Promise = lease.Promise{Holder: o.cfg.Self, Until: o.now.Mono.Add(o.cfg.Lease)}
	} else if c := o.election.campaign; c != nil {
		// A candidate reports itself as promised to itself. It may win at any moment, and a rival
		// that stood in the hope of its vote would only depose it.
		st.Promise = lease.Promise{Holder: o.cfg.Self, Until: c.since.Add(c.timeout)}
	} else if st.Promise.Holder != 0 && o.saver.holdsVote() {
		// The promise that went with a vote may run out before a slow disk has let that vote leave. If the replica then looked
		// free, a second candidate would stand on its word and depose the first, and the two could take turns for ever.
		st.Promise.Until = max(st.Promise.Until, o.now.Mono.Add(2*RenewEvery+usualTrip))
	}
	if o.seekingOwner() && (o.group.node(o.cfg.Self).Shaky || o.group.faltering() || o.group.wallClocks(o.cfg.Lease).Outvoted(o.group.members, o.cfg.Self)) {
		st.Resting = true
	}
	return st
}

func (o *outlook) report() *message.Report {
	st := o.standing()
	return &message.Report{
		Trust: st.Trust, Memory: st.Memory, End: shardlog.Point(st.End), Floor: shardlog.Point(st.Floor), Committed: shardlog.Point(st.Committed),
		Settled: o.log.point(max(o.group.membersAt, o.log.base.Index)),
		Stalled: st.Stalled, Behind: st.Behind, Resting: st.Resting, Skipped: st.Skipped, Watched: o.now.Mono < o.following.watchedUntil,
		Unstored: st.Unstored, Holder: st.Promise.Holder, BoundFor: st.Promise.Left(o.now.Mono),
		Claims: o.tenure != nil || o.election.campaign != nil,
	}
}

func (o *outlook) poll() lease.Poll {
	poll := lease.Poll{
		Electorate: lease.Electorate{Members: o.group.members, Permission: o.election.permission},
		Now:        o.now.Mono, Rank: o.group.rank, Standings: []lease.Standing{o.standing()},
	}
	for _, p := range o.group.peers {
		if o.group.polled(p) && !o.group.deaf(p.node) {
			st := p.standing
			st.Promise = o.group.promiseOf(p)
			st.Hears = o.group.node(p.node).Hears
			st.Full = o.group.node(p.node).Full
			poll.Standings = append(poll.Standings, st)
		}
	}
	// Nobody waits for a slow node to stand, or counts on its vote, if the rest are enough.
	quick := slices.DeleteFunc(slices.Clone(poll.Standings), func(st lease.Standing) bool {
		return st.Node != o.cfg.Self && (o.group.node(st.Node).Slow != peers.Well || o.group.missedReports(o.group.peer(st.Node)))
	})
	if o.group.members.Majority(func(n topology.NodeID) bool {
		canVote := func(st lease.Standing) bool { return st.Node == n && st.Trust == lease.Vouched && !st.Stalled }
		return o.group.node(n).InTouch && slices.ContainsFunc(quick, canVote)
	}) {
		poll.Standings = quick
	}
	return poll
}

// prospect returns the mandate that this replica would get if it stood now, if it may stand for that.
func (o *outlook) prospect(poll lease.Poll) lease.Mandate {
	mandate := poll.Prospect(poll.Standings[0])
	if o.saver.exhausted && !o.group.hung(o.saver) && o.election.mayStandWithoutRoom() && poll.OnlyHope(poll.Standings[0]) {
		mandate = lease.Unanimous
	}
	switch {
	case mandate == lease.NoMandate:
	case o.clockOff():
	case o.stranded():
	case mandate == lease.Recovery && o.election.justBooted(o.now.Mono):
	case mandate != lease.Majority && o.mayHaveMoved():
	default:
		return mandate
	}
	return lease.NoMandate
}

// voteFor returns this replica's vote for a candidate's boot. It must not be sent until the log is synced.
func (o *outlook) voteFor(boot topology.Boot) *message.Vote {
	v := o.trust.voter()
	return &message.Vote{For: boot, Trust: v.Trust, Memory: v.Memory, Base: o.log.base.Point, End: o.log.end()}
}

func (o *outlook) ballot() ballot {
	return ballot{
		epoch:      o.raft.epoch,
		standing:   o.standing(),
		leads:      o.tenure != nil,
		promise:    o.following.promise,
		justBooted: o.election.justBooted(o.now.Mono),
	}
}
