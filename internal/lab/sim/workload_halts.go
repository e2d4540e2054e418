package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// halt halts the shard of one of the markets, and ends that halt a little later, or even a little sooner.
func (w *workload) halt() {
	ref, id := w.refereeOf(pick(w.dice, w.markets...)), ledger.HaltID(w.newID())
	w.client.undecided += 2 // The run is not at rest until both have been sent.
	w.after(pick(w.dice, 0, 0, 0, w.upTo(400*ms)), func() {
		w.client.undecided--
		w.client.insist(ledger.HaltRequest(ledger.Halt, ref.shard, id), func(*shard.Answer) {
			if w.left > 0 { // A bet and a read that follow the answer at once have the best chance to get past.
				market := pick(w.dice, w.markets...)
				w.write(w.newBet(market))
				w.read(w.client.entrance(), ledger.Key{Market: market}, false)
			}
		})
	})
	w.after(w.upTo(time.Second), func() {
		w.client.undecided--
		w.client.endHalt(ref.shard, id)
	})
}

// endHalt does for one shard what the API's Resume does. Like that, it begins again if the resume is undecided.
func (cl *client) endHalt(id topology.ShardID, halt ledger.HaltID) {
	cl.insist(ledger.HaltRequest(ledger.AbortHalt, id, halt), func(a *shard.Answer) {
		if a.Record.Outcome != ledger.Accepted {
			return
		}
		resume := ledger.HaltRequest(ledger.Resume, id, halt)
		cl.undecided++
		cl.call(cl.entranceFor(resume.Market), resume, func(a *shard.Answer) {
			cl.after(cl.between(50*ms, 400*ms), func() {
				if cl.undecided--; a.Code.Undecided() {
					cl.endHalt(id, halt)
				}
			})
		})
	})
}
