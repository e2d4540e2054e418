package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

func TestWhenAnOwnerStepsDownAlthoughItHasItsLease(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		if p := r.tenure.checkProgress(r.cfg.stallTimeout()); p != nil {
			return p.why + "."
		}
		return "."
	}, map[string]func(*replicaRig){
		"idle: .":                                            func(r *replicaRig) { r.run(3 * r.cfg.stallTimeout()) },
		"no room: its disk is full.":                         func(r *replicaRig) { r.Upkeep().SetExhausted(true) },
		"no sync: its disk has stalled.":                     func(r *replicaRig) { r.saver.began(2, 0); r.saver.syncedAt = 0 },
		"none, and it is needed: .":                          func(r *replicaRig) { r.place("a"); r.run(4 * r.cfg.stallTimeout()) },
		"for far longer: no majority is taking its entries.": func(r *replicaRig) { r.place("a"); r.run(4 * r.cfg.stallTimeout()); r.pass(1) },
		"no acknowledgements: no majority is taking its entries.": func(r *replicaRig) {
			r.view.dispensable = true
			r.place("a")
			r.run(r.cfg.stallTimeout())
			r.pass(1)
		},
		"followers that are always one entry behind: .": func(r *replicaRig) {
			for i := range 4 {
				r.place(fmt.Sprint(i))
				r.hear(north2, &message.Ack{Index: r.log.last - 1})
				r.hear(south, &message.Ack{Index: r.log.last - 1})
				r.run(r.cfg.stallTimeout() / 2)
			}
		},
	})
}

// A follower that took this for a waiver would vote for another while the lease held.
func TestAnOwnerThatIsAskedSaysThatItStillClaimsTheShard(t *testing.T) {
	r := newOwnerRig(t)
	r.hear(south3, &message.Report{Asking: true})
	to, m := sentTo[*message.Report](r)
	r.want("it answers", []any{to, m.Claims, m.Holder, m.BoundFor}, []any{"[south-3]", true, north, r.cfg.Lease})
	r.run(RenewEvery)
	r.want("it renews with its members alone", receivers[*message.Renewal](r), five[1:])
	r.hear(south3, &message.Ack{Index: 2})
	r.want("the stranger's copy counts up to", r.tenure.followers.match(south3), 0)
	r.hearIn(9, south3, new(message.Report))
	r.want("it leads after a stranger's higher epoch", r.tenure != nil, true)
}

func TestAnOwnerThatKeepsFailingBacksOff(t *testing.T) {
	r := newOwnerRig(t)
	r.view.dispensable = true
	r.place("a")
	r.run(r.cfg.stallTimeout() + RenewEvery)
	r.want("it may stand again at once", r.tenure != nil || r.election.free(r.now.Mono, lease.Promise{}), false)
	r.want("its next time-out", r.election.timeouts.Stretch(time.Second), 2*time.Second)
	r.election.setbacks.Fail(r.now.Mono)
	r.want("resting after one more setback", r.outlook.report().Resting, true)
	r.hearIn(2, north2, r.renewal(message.Cursors{}))
	r.want("its time-out once the shard takes bets", r.election.timeouts.Stretch(time.Second), time.Second)
}

// Its renewals might still arrive, and would bind voters that could otherwise elect another.
func TestAMaroonedOwnerRenewsOnlyOnceItHearsAMajority(t *testing.T) {
	r := newOwnerRig(t)
	renews := func(hears []topology.NodeID) bool {
		r.node(north).Hears = hears
		r.pass(RenewEvery)
		r.effects.Sends = nil
		r.Tick(r.now)
		return len(receivers[*message.Renewal](r)) > 0
	}
	for !r.tenure.marooned {
		renews(nil)
	}
	r.want("cut off", renews(nil), false)
	r.want("back in touch", renews(five), true)
}

// A voter's promise may have begun as soon as the renewal was sent, however long its answer then took.
func TestALeaseRunsFromItsRenewalAndNotFromTheAnswers(t *testing.T) {
	r := newOwnerRig(t)
	r.run(RenewEvery) // It ends with a renewal that nobody has answered yet.
	old := r.tenure.lease.Newest()
	r.pass(r.cfg.Lease / 2)
	r.Tick(r.now) // The owner's own promise is newer, and so does not bound the lease.
	before := r.tenure.lease.Left(r.now.Mono)
	r.reports(func(_ topology.NodeID, m *said) { m.Accepted = old }, r.others()...)
	if left := r.tenure.lease.Left(r.now.Mono); left <= before || left > r.cfg.Lease/2 {
		t.Errorf("the answers took what is left of the lease from %v to %v", before, left)
	}
}
