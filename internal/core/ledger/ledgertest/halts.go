package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Shard is the shard whose halts a Scenario makes.
var Shard = topology.Shard(topology.North, 0)

// inForce returns those of some halts that no resume among them has ended.
func inForce(halts []schema.Record) (left []schema.HaltInForce) {
	for _, rec := range halts {
		ends := func(other schema.Record) bool {
			return other.Kind() == schema.KindResume && other.RequestID == rec.RequestID
		}
		if !slices.ContainsFunc(halts, ends) {
			left = append(left, schema.HaltInForce{ID: schema.HaltID(rec.RequestID), AskedBy: rec.AskedBy, Since: rec.DecidedAt})
		}
	}
	return left
}

// decideHalt records a request about a halt, whose key is free.
func (m *model) decideHalt(req *schema.Request, leap uint64, now schema.Micros) {
	rec := schema.Record{Key: req.Key, Epoch: Epoch, Outcome: schema.Aborted, DecidedAt: now}
	if req.AskedBy != ledger.OpenedBy {
		rec.DecidedAt = max(now, m.haltedAt)
	}
	if m.haltedAt = rec.DecidedAt; req.Op != schema.AbortHalt {
		rec.Outcome, rec.Cause, rec.Leap = schema.Accepted, req.Cause, leap
		m.halts = append(m.halts, rec)
	}
	m.byKey[req.Key] = rec
}

// randomHalt returns a request about a halt. Most halts soon end, and some ids come again, before or after that.
func (m *model) randomHalt(r *rand.Rand) schema.Request {
	op, id := schema.Halt, schema.HaltID(fmt.Sprint("h", r.IntN(60)))
	switch halts := inForce(m.halts); {
	case len(halts) > 0 && r.IntN(8) > 0:
		op, id = schema.Resume, halts[r.IntN(len(halts))].ID
	case r.IntN(2) == 0:
		op = schema.AbortHalt
	}
	req := schema.HaltRequest(op, Shard, id)
	req.AskedBy = "desk"
	return req
}

// open begins a new generation, as a salvage that loses nothing would.
func (c *cluster) open(id schema.HaltID, leap uint64) {
	req := schema.HaltRequest(schema.Halt, Shard, id)
	req.AskedBy = ledger.OpenedBy
	c.model.decideHalt(&req, leap, c.now)
	c.seal()
	c.log = append(c.log, ledger.Opening(Shard, id, leap, c.now))
	c.entryOf[req.Key], c.opened = uint64(len(c.log)), len(c.log)
	c.elect(c.any())
}

// haltsApplied returns how many halts and resumes the replica has applied.
func (r *replica) haltsApplied() (n int) {
	for n < len(r.model.halts) && r.has(r.model.halts[n].Key) {
		n++
	}
	return n
}
