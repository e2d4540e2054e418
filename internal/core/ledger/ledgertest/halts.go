package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Shard is the shard whose halts a Scenario makes.
var Shard = topology.Shard(topology.North, 0)

// inForce returns those of some halts that no resume among them has ended.
func inForce(halts []ledger.Record) (left []ledger.HaltInForce) {
	for _, rec := range halts {
		ends := func(other ledger.Record) bool {
			return other.Kind() == ledger.KindResume && other.RequestID == rec.RequestID
		}
		if !slices.ContainsFunc(halts, ends) {
			left = append(left, ledger.HaltInForce{ID: ledger.HaltID(rec.RequestID), AskedBy: rec.AskedBy, Since: rec.DecidedAt})
		}
	}
	return left
}

// decideHalt records a request about a halt, whose key is free.
func (m *model) decideHalt(req *ledger.Request, leap uint64, now ledger.Micros) {
	rec := ledger.Record{Key: req.Key, Epoch: Epoch, Outcome: ledger.Aborted, DecidedAt: now}
	if req.AskedBy != ledger.OpenedBy {
		rec.DecidedAt = max(now, m.haltedAt)
	}
	if m.haltedAt = rec.DecidedAt; req.Op != ledger.AbortHalt {
		rec.Outcome, rec.Cause, rec.Leap = ledger.Accepted, req.Cause, leap
		m.halts = append(m.halts, rec)
	}
	m.byKey[req.Key] = rec
}

// randomHalt returns a request about a halt. Most halts soon end, and some ids come again, before or after that.
func (m *model) randomHalt(r *rand.Rand) ledger.Request {
	op, id := ledger.Halt, ledger.HaltID(fmt.Sprint("h", r.IntN(60)))
	switch halts := inForce(m.halts); {
	case len(halts) > 0 && r.IntN(8) > 0:
		op, id = ledger.Resume, halts[r.IntN(len(halts))].ID
	case r.IntN(2) == 0:
		op = ledger.AbortHalt
	}
	req := ledger.HaltRequest(op, Shard, id)
	req.AskedBy = "desk"
	return req
}

// open begins a new generation, as a salvage that loses nothing would.
func (c *cluster) open(id ledger.HaltID, leap uint64) {
	req := ledger.HaltRequest(ledger.Halt, Shard, id)
	req.AskedBy = ledger.OpenedBy
	c.model.decideHalt(&req, leap, c.now)
	c.seal()
	c.log = append(c.log, ledger.Opening(Shard, id, leap, c.now))
	c.entryOf[req.Key] = uint64(len(c.log))
	c.elect(c.any())
}

// haltsApplied returns how many halts and resumes the replica has applied.
func (r *replica) haltsApplied() (n int) {
	for n < len(r.model.halts) && r.has(r.model.halts[n].Key) {
		n++
	}
	return n
}
