package replica

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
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

func TestAnEmptyReplicaAsksForNoOperatorBesideAPeerThatKnowsBetter(t *testing.T) {
	mostAreEmpty := func(t *testing.T) *replicaRig {
		r := newReplicaRig(t, south)
		r.trust.level = lease.Suspect
		r.trust.noteLoss()
		r.reports(only(func(m *said) { m.Trust, m.Memory = lease.Suspect, lease.Lost }, north, north2, south2), r.others()...)
		return r
	}
	asks := func(r *replicaRig) any { return r.Status().Wait.Cure != CureNone }
	outcomes(t, mostAreEmpty, asks, map[string]func(*replicaRig){
		"none does: true": func(*replicaRig) {},
		"the witness follows another owner: false": func(r *replicaRig) {
			r.reports(func(_ topology.NodeID, m *said) { m.Holder, m.BoundFor = south3, r.cfg.Lease }, witness)
		},
		"one that is not yet in touch has later voters: false": func(r *replicaRig) {
			r.hear(south3, &message.Report{End: shardlog.Point{Index: 9, Epoch: 1}, Settled: shardlog.Point{Index: 9, Epoch: 1}})
			r.node(south3).HeardAt = 0
		},
	})
}
