package replica

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func offerSkip(r *replicaRig, to shardlog.Place) {
	m := r.renewal(message.Cursors{Committed: to.Index})
	m.Trim = &message.TrimPoint{Place: to, Members: quorum.Members{Voters: five}}
	r.hearIn(to.Epoch, north, m)
	r.sync()
}

func TestOnlyAnEmptyReplicaSkips(t *testing.T) {
	r := newSouthRig(t)
	offerSkip(r, at(90, 1))
	r.want("a laggard's log", []any{r.log.base.Index, r.log.last, r.release.hasLedger()}, []any{0, 5, true})

	r = newReplicaRig(t, south)
	offerSkip(r, at(90, 1))
	r.want("an empty one's", []any{r.log.base.Index, r.log.last, r.release.hasLedger()}, []any{90, 90, false})
	r.want("it says so", r.outlook.report().Skipped, true)
}

// On an idle shard the entry that it skipped to is still the commit index, whose hash the next state must have.
func TestAReplicaThatRegainsItsLogKeepsTheHashOfItsBase(t *testing.T) {
	r, base := newReplicaRig(t, south), shardlog.Place{Point: shardlog.Point{Index: 90, Epoch: 3}, Hash: shardlog.Hash{7}}
	books := r.release.ledger
	offerSkip(r, base)
	r.Upkeep().Regain([]shardlog.Point{{Index: 1, Epoch: 1}, {Index: 40, Epoch: 3}}, books)
	r.want("its commit index", r.state().Committed, base)
	r.want("its old entries", []shardlog.Point{r.log.point(39), r.log.point(40)}, []shardlog.Point{{Index: 39, Epoch: 1}, {Index: 40, Epoch: 3}})
}

func TestALogCountsAsACopyOnlyOnceItIsKnownToBeWhole(t *testing.T) {
	p := &progress{peer: &peer{node: south}, match: 95}
	p.noteLog(true, 95)
	p.noteLog(false, 0) // A late report, from before it skipped.
	if p.held() != 0 {
		t.Errorf("a replica that has skipped holds %d entries", p.held())
	}
	p.noteLog(false, 95)
	p.noteLog(true, 92) // A late acknowledgement.
	if p.held() != 95 {
		t.Errorf("one that has its history holds %d entries", p.held())
	}
}

func TestAnOwnerThatRegainsItsLogCountsAsACopy(t *testing.T) {
	r := newOwnerRig(t)
	books := r.release.ledger
	r.release.ledger, r.progress(r.cfg.Self).whole = nil, false // As if it had been elected while it was rebuilding.
	r.Upkeep().Regain(nil, books)
	r.want("it is complete", r.tenure.complete(r.cfg.Self), true)
}
