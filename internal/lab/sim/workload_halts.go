package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// halt halts the shard of one of the markets, and ends that halt a little later, or even a little sooner.
func (w *workload) halt() {
	ref, id := w.refereeOf(pick(w.dice, w.markets...)), schema.HaltID(w.newID())
	w.client.undecided += 2 // The run is not at rest until both have been sent.
	w.after(pick(w.dice, 0, 0, 0, w.upTo(400*ms)), func() {
		w.client.undecided--
		w.client.insist(schema.HaltRequest(schema.Halt, ref.shard, id), func(*call.Answer) {
			if w.left > 0 { // A bet and a read that follow the answer at once have the best chance to get past.
				market := pick(w.dice, w.markets...)
				w.write(w.newBet(market))
				w.read(w.client.entrance(), schema.Key{Market: market}, false)
			}
		})
	})
	w.after(w.upTo(time.Second), func() {
		w.client.undecided--
		w.client.endHalt(ref.shard, id)
	})
}

// endHalt does for one shard what the API's Resume does. Like that, it begins again if the resume is undecided.
func (cl *client) endHalt(id topology.ShardID, halt schema.HaltID) {
	cl.insist(schema.HaltRequest(schema.AbortHalt, id, halt), func(a *call.Answer) {
		if a.Record.Unpack().Outcome != schema.Accepted {
			return
		}
		resume := schema.HaltRequest(schema.Resume, id, halt)
		cl.undecided++
		cl.call(cl.entranceFor(resume.Market), resume, func(a *call.Answer) {
			cl.after(cl.between(50*ms, 400*ms), func() {
				if cl.undecided--; a.Code.Undecided() {
					cl.endHalt(id, halt)
				}
			})
		})
	})
}
