package replica

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestAFollowerCommitsOnlyWhatTheOwnerHasAndItKnowsToMatch(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any { return fmt.Sprint(r.raft.committed, r.release.released, r.release.inBoth) }, map[string]func(*replicaRig){
		"a renewal: 4 3 3":            func(r *replicaRig) { r.hear(north, r.renewal(message.Cursors{Committed: 4, Released: 3, InBoth: 3})) },
		"a late one: 2 2 2":           func(r *replicaRig) { r.hear(north, r.renewal(message.Cursors{Committed: 1})) },
		"one from a new owner: 2 4 2": func(r *replicaRig) { r.hearIn(2, north2, r.renewal(message.Cursors{Committed: 4, Released: 4})) },
		"the old owner's are dropped: 5 5 5": func(r *replicaRig) {
			r.hear(north, r.renewal(message.Cursors{Committed: 9, Released: 9, InBoth: 9}))
			r.hearIn(2, north2, r.renewal(message.Cursors{}))
		},
		"another says that the members changed: 2 2 2": func(r *replicaRig) {
			r.reports(only(func(m *said) { m.Settled = shardlog.Point{Index: 4, Epoch: 1} }, south2), south2)
		},
		"and there is no owner: 4 2 2": func(r *replicaRig) {
			r.pass(r.cfg.Lease)
			r.reports(only(func(m *said) { m.Settled = shardlog.Point{Index: 4, Epoch: 1} }, south2), south2)
		},
	})
}

func TestAReplicaStopsRatherThanMixTwoHistories(t *testing.T) {
	for name, arrange := range map[string]func(*replicaRig) *message.Append{
		"before the entries": func(*replicaRig) *message.Append { return &message.Append{Prev: shardlog.Point{Index: 2, Epoch: 2}} },
		"among them": func(*replicaRig) *message.Append {
			return &message.Append{Prev: shardlog.Point{Index: 1, Epoch: 1}, Entries: emptyEntries(2, 2, 3)}
		},
		"in what it applied before a crash lost its commit index": func(r *replicaRig) *message.Append {
			for i := uint64(3); i <= 4; i++ {
				r.want("applying", r.release.ledger.Apply(i, 1, nil, nil), nil)
			}
			return &message.Append{Prev: shardlog.Point{Index: 3, Epoch: 1}, Entries: emptyEntries(2, 4, 4)}
		},
	} {
		r := newSouthRig(t)
		r.want(name, stops(func() { r.hearIn(2, north2, arrange(r)) }), true)
	}
}

func TestWhatAFollowerAnswers(t *testing.T) {
	r := newSouthRig(t)
	r.hear(north, &message.Append{Entries: emptyEntries(1, 1, 1)})
	r.sync()
	_, ack := sentTo[*message.Ack](r)
	r.want("an entry that it has long had", ack, &message.Ack{Index: 1})
	r.hearIn(0, north2, r.renewal(message.Cursors{}))
	r.want("a deposed owner", receivers[*message.Report](r), "[north-2]")
	r.hear(north, &message.Renewal{Vouch: message.Vouch{Boot: r.cfg.Boot, Index: 9}})
	r.want("after a late offer to vouch for it, it is", r.outlook.report().Trust, lease.Vouched)
	r.Upkeep().SetExhausted(true)
	r.want("stalled, with no room", r.outlook.report().Stalled, true)
}

func TestAFollowerTakesNoMoreOfAnEpochThatWasGivenUpWithoutAnHeir(t *testing.T) {
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		end := r.log.end()
		r.hear(north, &message.Append{Prev: end, Entries: emptyEntries(1, end.Index+1, end.Index+1)})
		return r.log.last > end.Index
	}, map[string]func(*replicaRig){
		"its owner leads: true":      func(r *replicaRig) { r.hear(north, &message.Report{Claims: true}) },
		"it has stepped down: false": func(r *replicaRig) { r.hear(north, &message.Report{}) },
		"it is the heir, and lags: true": func(r *replicaRig) {
			r.hear(north, &message.Report{Heir: south, End: shardlog.Point{Index: 9, Epoch: 1}})
		},
	})
}
