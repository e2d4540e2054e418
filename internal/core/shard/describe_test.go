package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestOnlyAWitnessThatIsThereIsSaidToStandIn(t *testing.T) {
	southSilent := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		r.silent(south, south2)
		r.acks(north2)
		return r
	}
	outcomes(t, southSilent, func(r *replicaRig) any { return r.Status().StandIn }, map[string]func(*replicaRig){
		"it answers: true":        func(*replicaRig) {},
		"it is silent: false":     func(r *replicaRig) { r.silent(witness) },
		"it has restarted: false": func(r *replicaRig) { r.reports(only(restarted, witness), witness) },
	})
}

func TestARegionLagsAsTheMajorityThatWouldTakeOverDoes(t *testing.T) {
	oneIsAhead := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		r.place("b")
		r.acks(north2, south)
		return r
	}
	more := []topology.NodeID{topology.Node(topology.Witness, 2), topology.Node(topology.Witness, 3)}
	addWitnesses := func(r *replicaRig) {
		r.group.members.Voters = slices.Concat(five, more)
		r.reports(nil, more...)
	}
	outcomes(t, oneIsAhead, func(r *replicaRig) any { return r.Status().Lag }, map[string]func(*replicaRig){
		"one witness needs both replicas: 2":    func(*replicaRig) {},
		"and both have caught up: 0":            func(r *replicaRig) { r.acks(south2) },
		"three witnesses need only the best: 0": addWitnesses,
		"unless one of those is silent: 2":      func(r *replicaRig) { addWitnesses(r); r.silent(witness) },
		"a silent replica would not come: 0":    func(r *replicaRig) { r.silent(south2) },
	})
}

func TestAnOperatorIsAskedForOnlyOnceNoOwnerCanStillVouch(t *testing.T) {
	wait := func(d time.Duration, change func(topology.NodeID, *said)) func(*replicaRig) {
		return func(r *replicaRig) {
			r.runWith(r.cfg.Lease+d, func(n topology.NodeID, m *said) {
				if m.Trust = lease.Rejoining; n == south2 {
					m.Memory = lease.Lost
				}
				change(n, m)
			})
		}
	}
	nothing := only(func(*said) {})
	outcomes(t, newSouthRig, func(r *replicaRig) any { return strings.Contains(r.Status().Waiting, "recover") }, map[string]func(*replicaRig){
		"it has only just begun: false":         wait(lease.Longest/2, nothing),
		"it has lasted: true":                   wait(2*lease.Longest, nothing),
		"one still hears an owner: false":       wait(2*lease.Longest, only(func(m *said) { m.Holder, m.BoundFor = north, time.Second }, north2)),
		"a report takes seconds to come: false": wait(2*lease.Longest, only(func(m *said) { m.Stale = true }, north)),
	})
}
