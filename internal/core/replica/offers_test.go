package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func (r *replicaRig) hearsOfHandover(heir topology.NodeID, end shardlog.Point) {
	r.hear(north, &message.Report{Trust: lease.Vouched, End: end, Heir: heir})
	r.sync()
}

func TestWhenAVoterOffersItsVote(t *testing.T) {
	newRig := func(t *testing.T) *replicaRig {
		r := newSouthRig(t)
		r.reports(nil, north2)
		r.node(north2).Boot, r.node(north2).BeatAt = 7, 1
		return r
	}
	outcomes(t, newRig, func(r *replicaRig) any { return receivers[*message.Vote](r) }, map[string]func(*replicaRig){
		"as it hears of the hand-over: [north-2]": func(r *replicaRig) { r.hearsOfHandover(north2, r.log.end()) },
		"not for a shorter log: []":               func(r *replicaRig) { r.hearsOfHandover(north2, shardlog.Point{}) },
		"not to a far heir: []": func(r *replicaRig) {
			r.node(north2).RoundTrip = time.Second
			r.hearsOfHandover(north2, r.log.end())
		},
		"not while a node may be unable to read it: []": func(r *replicaRig) {
			r.cfg.Protocol = func() protocol.Version { return offersSince - 1 }
			r.hearsOfHandover(north2, r.log.end())
		},
	})
}

func TestWhatAnHeirMakesOfOffers(t *testing.T) {
	const age = 90 * time.Millisecond
	offer := func(r *replicaRig, log shardlog.Point) {
		for _, voter := range []topology.NodeID{north, north2} {
			o := &message.Offer{Log: log, Since: r.now.Mono.Add(-age)}
			r.hearIn(2, voter, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched, End: r.log.end(), Offer: o})
		}
	}
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		if r.sync(); r.tenure == nil {
			return "no lease"
		}
		return r.tenure.lease.Left(r.now.Mono)
	}, map[string]func(*replicaRig){
		"its lease runs from the reading that they name: 180ms": func(r *replicaRig) { r.hearsOfHandover(south, r.log.end()); offer(r, r.log.end()) },
		"they may come first: 180ms":                            func(r *replicaRig) { offer(r, r.log.end()); r.hearsOfHandover(south, r.log.end()) },
		"they are for another log: no lease": func(r *replicaRig) {
			r.hearsOfHandover(south, r.log.end())
			offer(r, shardlog.Point{Index: r.log.last + 1, Epoch: 1})
		},
	})
}
