package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestReadingsFromBeforeAJumpOfBothClocksDoNotAgreeWithIt(t *testing.T) {
	r := newOwnerRig(t)
	_, before := r.group.decisionTime()
	r.now.Mono, r.now.Wall = r.now.Mono.Add(time.Hour), r.now.Wall+schema.Micros(time.Hour.Microseconds())
	r.Observe(r.now)
	_, after := r.group.decisionTime()
	r.want("agreed before, and after", []bool{before, after}, []bool{true, false})
}

func TestWhoseClocksAnOwnerGoesBy(t *testing.T) {
	ahead := func(r *replicaRig, by, roundTrip time.Duration) {
		r.pass(r.cfg.Lease / 2)
		r.tenure.renew()
		r.pass(roundTrip)
		r.reports(func(_ topology.NodeID, m *said) { m.Clock.Offset, m.Clock.Delay = m.Clock.Offset-by, roundTrip }, r.others()...)
	}
	const over = lease.ClockTolerance + 50*time.Millisecond
	outcomes(t, newOwnerRig, func(r *replicaRig) any { _, agreed := r.group.decisionTime(); return agreed }, map[string]func(*replicaRig){
		"they agree: true":                    func(*replicaRig) {},
		"they did, long ago: false":           func(r *replicaRig) { r.silent(r.others()...) },
		"a lease ago: false":                  func(r *replicaRig) { r.pass(r.cfg.Lease) },
		"its own is ahead: false":             func(r *replicaRig) { ahead(r, over, 0) },
		"or the reports were that slow: true": func(r *replicaRig) { ahead(r, over, 50*time.Millisecond) },
	})
}

// A limit's period goes by the date of its account's newest entry, which never moves back.
func TestAJumpOfItsOwnClocksDatesNothingInTheFuture(t *testing.T) {
	jumps := []time.Duration{0, 100 * time.Millisecond, time.Second, 30 * time.Minute, time.Hour, 48 * time.Hour}
	for _, mono := range jumps {
		for _, wall := range jumps {
			r := newOwnerRig(t)
			trueTime := r.now.Wall
			r.now.Mono, r.now.Wall = r.now.Mono.Add(mono), r.now.Wall+schema.Micros(wall.Microseconds())
			r.Observe(r.now)
			if date, _ := r.group.decisionTime(); (date - trueTime).SinceUnixEpoch().Abs() > r.cfg.Lease {
				t.Errorf("after jumps of %v and %v, it dates entries %v ahead", mono, wall, (date - trueTime).SinceUnixEpoch())
			}
		}
	}
}
