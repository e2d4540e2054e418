package ledger

import (
	"errors"
	"unsafe"

	"github.com/kestrel-odds/homeward/internal/invariant"
	"github.com/kestrel-odds/homeward/internal/wire"
)

// Draft is an owner's view ahead of its ledger: the applied state plus the
// records in flight, which are decided but not yet applied. Nothing in it shows
// through Find or Read. The owner bounds it, by watching Size and InFlight.
type Draft struct {
	ledger *Ledger

	keys    map[string]struct{}   // The encoded keys in flight.
	markets map[marketName]market // The markets with records in flight, as those leave them.
	held    map[holder]int64      // Liability in flight, on capped markets.

	// open is the batch being filled. Its memory is never written twice, so the
	// keys can point into it, and a record needs no allocation of its own.
	open []byte
	base Micros // The open batch's time.
}

// draftChunk is how much room for batches a draft allocates at a time.
const draftChunk = 32 << 10

// BeginDraft starts deciding, in place of any earlier draft. Every record that
// is in the log must have been applied: until DropDraft, the only batches to
// come are the draft's own, in the order in which they were sealed.
func (l *Ledger) BeginDraft() *Draft {
	l.draft = &Draft{ledger: l, keys: map[string]struct{}{}, markets: map[marketName]market{}, held: map[holder]int64{}}
	return l.draft
}

// DropDraft forgets the records in flight. Those that were committed after all
// come back through Apply, like any other owner's.
func (l *Ledger) DropDraft() { l.draft = nil }

// Decide adds the record for a valid write to the open batch. The caller has
// just seen Find miss its key. If the key is in flight, Decide does nothing and
// returns false: the record will come through Apply. It keeps no part of req.
func (d *Draft) Decide(req *Request, now Micros) (fresh bool) {
	if d.ledger.draft != d || !req.Op.Writes() {
		invariant.Fail("request of kind %d given to a draft that was dropped, or is not a write", req.Op)
	}
	var scratch [maxRecordSize]byte
	key := appendKey(scratch[:0], &req.Key)
	if _, inFlight := d.keys[string(key)]; inFlight {
		return false
	}
	rec := d.decide(req, now)
	d.makeRoom(now)
	encoded := appendStored(key, &rec, d.base)
	d.open = wire.Bytes(d.open, encoded)
	d.keys[unsafe.String(&d.open[len(d.open)-len(encoded)], len(key))] = struct{}{}
	return true
}

// decide makes req's record, and moves the draft's market past it.
func (d *Draft) decide(req *Request, now Micros) stored {
	name := nameOf(req.Market)
	m, ahead := d.markets[name]
	if !ahead {
		m = d.ledger.markets[name]
	}
	if req.Op == Create && m.status != 0 {
		invariant.Fail("market %s exists, yet its creation was not found", req.Market)
	}
	var rec Record
	if m.capped() {
		h := holderOf(&req.Key)
		if rec = m.decide(req, d.ledger.heldBy(&h)+d.held[h], now); rec.Liability != 0 {
			d.held[h] += rec.Liability
		}
	} else {
		rec = m.decide(req, 0, now)
	}
	m.add(&rec)
	d.markets[name] = m
	return stored{Record: rec, balance: checkDigit(m.escrow)}
}

// makeRoom readies the open batch for one more record.
func (d *Draft) makeRoom(now Micros) {
	if cap(d.open)-len(d.open) < 2*maxRecordSize {
		d.open = append(make([]byte, 0, draftChunk+2*len(d.open)), d.open...)
	}
	if len(d.open) == 0 {
		d.open, d.base = appendBatchHeader(d.open, now), now
	}
}

// Size returns the number of bytes in the open batch: zero if it has no record.
func (d *Draft) Size() int { return len(d.open) }

// InFlight returns the number of records decided and not yet applied.
func (d *Draft) InFlight() int { return len(d.keys) }

// Seal appends the open batch to prefix, and opens a new one.
func (d *Draft) Seal(prefix []byte) []byte {
	prefix = append(prefix, d.open...)
	d.open = d.open[len(d.open):]
	return prefix
}

// retire forgets a record that the ledger has just applied to m.
func (d *Draft) retire(key []byte, name *marketName, m *market, rec *Record) error {
	inFlight := len(d.keys)
	if delete(d.keys, string(key)); len(d.keys) == inFlight {
		return errors.New("the owner's draft did not make this record, so it has been deciding on stale state")
	}
	if d.markets[*name].position == m.position {
		delete(d.markets, *name)
	}
	if m.capped() && rec.Liability != 0 {
		h := holderOf(&rec.Key)
		if d.held[h] -= rec.Liability; d.held[h] == 0 {
			delete(d.held, h)
		}
	}
	return nil
}
