package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A halt suspends every market of a shard with one record, and a resume ends one halt. Both
// have keys, so each is decided once, and the index remembers them for ever at no cost in memory.
//
// A resume may overtake its halt. So whoever ends a halt first sends AbortHalt, which returns the
// halt's record or else takes its key. Only an accepted halt is then resumed, and one that arrives
// later finds its key taken.
//
// Neither record has a position. A salvage must be able to write one without reading the ledger.

// MaxHalts is how many halts may be in force before an owner refuses another. Only an Opening passes it.
const MaxHalts = 64

// halts is the sum of a shard's halts and resumes. A copy is a snapshot, since inForce is never written to.
type halts struct {
	inForce []schema.HaltInForce // Oldest first.
	// raised is what they have added to the version of a market that was live all along: one
	// for each, and the leaps. A market keeps the value at its last change, so a halt touches no market.
	raised uint64
	leaps  uint64 // The part of raised that counts for markets which are created later, too.
}

func (h *halts) halted() bool { return len(h.inForce) > 0 }

func (h *halts) has(id schema.HaltID) bool {
	return slices.ContainsFunc(h.inForce, func(halt schema.HaltInForce) bool { return halt.ID == id })
}

// add takes in a record, of any kind.
func (h *halts) add(rec *schema.Record) {
	if !rec.IsOfHalt() || rec.Outcome != schema.Accepted {
		return
	}
	h.raised += 1 + rec.Leap
	h.leaps += rec.Leap
	id := schema.HaltID(strings.Clone(rec.RequestID))
	h.inForce = slices.DeleteFunc(slices.Clone(h.inForce), func(halt schema.HaltInForce) bool { return halt.ID == id })
	if rec.Kind() == schema.KindHalt {
		h.inForce = append(h.inForce, schema.HaltInForce{ID: id, AskedBy: strings.Clone(rec.AskedBy), Since: rec.DecidedAt})
	}
}

// over returns the halts that cover a market. None covers the registry, through which the operator ends an emergency.
func (h *halts) over(market string) *halts {
	if h.raised == 0 || schema.IsInternal(market) {
		return &noHalts
	}
	return h
}

var noHalts halts

// Halts returns the halts in force, oldest first, as applied. The caller must not change the slice. A Visitor may call it.
func (l *Ledger) Halts() []schema.HaltInForce { return l.halts.inForce }

// InForce is Halts for one halt.
func (l *Ledger) InForce(id schema.HaltID) bool { return l.halts.has(id) }

// MayHalt reports whether there is room for another halt. Decide takes none otherwise.
func (d *Draft) MayHalt() bool { return len(d.halts.inForce) < MaxHalts }

// MayResume reports whether a halt is in force. Decide takes no resume otherwise: its record
// would use up the key, and the halt could then arrive and never be ended.
func (d *Draft) MayResume(id schema.HaltID) bool { return d.halts.has(id) }

// OpenedBy stands for the token's name in an Opening. No token can have it.
const OpenedBy = "(generation)"

// Opening returns the batch that begins a new generation in a shard's log. It halts the shard, since the lost history
// may have suspended or closed any market. It also raises by leap the version of every market, live or
// created later, so that a bet or a reopen which names a version of the lost history matches nothing.
//
// It depends only on its arguments. The shard must have had no halt with this id. No draft makes it, so a
// draft must inherit it, or begin after it is applied.
func Opening(shard topology.ShardID, halt schema.HaltID, leap uint64, at schema.Micros) []byte {
	rec := stored{Record: schema.Record{
		Key: schema.HaltRequest(schema.Halt, shard, halt).Key, Outcome: schema.Accepted, DecidedAt: at, Leap: leap, Cause: schema.Cause{AskedBy: OpenedBy},
	}}
	batch := wire.Bytes(appendBatchHeader(nil, at), appendStored(schema.AppendKey(nil, &rec.Key), &rec, at))
	raiseBatchVersion(batch, &rec)
	return batch
}

// A leap is more changes than any market has, and so little that versions still fit a signed column after 30,000 of them.
const (
	minLeap = 1 << 32
	maxLeap = 1 << 48
)

// LeapFrom makes a leap of a random number. It is random so that two generations with one parent share no version either.
func LeapFrom(random uint64) uint64 { return minLeap + random%(maxLeap-minLeap) }

// Checkpoints and messages share this encoding.
//
//	in-force = count (id asked-by since)*

func appendInForce(b []byte, inForce []schema.HaltInForce) []byte {
	b = wire.Uint(b, len(inForce))
	for _, halt := range inForce {
		b = wire.Uint(wire.Bytes(wire.Bytes(b, halt.ID), halt.AskedBy), halt.Since)
	}
	return b
}

func readInForce(r *wire.Reader) (inForce []schema.HaltInForce) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		inForce = append(inForce, schema.HaltInForce{ID: schema.HaltID(strings.Clone(r.String())), AskedBy: strings.Clone(r.String()), Since: schema.Micros(r.Uint())})
	}
	return inForce
}
