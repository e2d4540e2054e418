package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// sawHalt checks the answer to a request about a halt.
func (ref *referee) sawHalt(r *replica, c *clientCall, a *call.Answer) {
	sentToEndIt := ref.keys[schema.HaltRequest(schema.AbortHalt, ref.shard, schema.HaltID(c.RequestID)).Key].has(schema.AbortHalt)
	key, rec := ref.keys[c.Key], *a.Record.Unpack()
	switch {
	case a.Code == call.Conflict && c.Op == schema.Halt && sentToEndIt:
		ref.reach(HaltCameLate)
		return
	case a.Code != call.OK || rec.Key != c.Key || rec.Outcome != schema.Accepted && c.Op != schema.AbortHalt && c.Op != schema.ResumeFunds:
		ref.fail("answers fit their calls", "%v answers %v with %s", r, c, outcome(a))
	case key.record != nil && *key.record != rec:
		ref.fail("one record per key", "%v shows %+v, after a client saw %+v", r, rec, *key.record)
	}
	key.record = &rec
	ref.checkDurable(r, &rec, a.DurableIn)
	if home := ref.homes[decision{rec.Key, rec.Epoch}]; rec.Outcome == schema.Accepted && precedes(ref.newestHalt, home) {
		ref.newestHalt = home
	}
}

func (k *keyStory) has(op schema.Op) bool {
	return k != nil && slices.ContainsFunc(k.sent, func(req schema.Request) bool { return req.Op == op })
}

// precedes orders two committed entries, even if a salvage has given the first up.
func precedes(a, b shardlog.Point) bool {
	return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Index < b.Index
}

// loggedHalt is an accepted halt or resume, and where it falls among one market's records.
type loggedHalt struct {
	schema.Record
	at    shardlog.Point
	after uint64 // The position of the market's last record before it.
}

// loggedHalts reads a market's halts and resumes from the log of its shard's owner, which is at rest.
func (ref *referee) loggedHalts(market string) (halts []loggedHalt) {
	log := ref.node(ref.rank[0]).replica(ref.shard).written
	var position uint64
	for index := uint64(1); index <= log.last(); index++ {
		e := shardlog.Entry{Point: log.point(index)}
		e.Data = ref.entries[e.Point].data
		err := ledger.Scan(e.Epoch, e.Batch(), func(rec *schema.Record) {
			if bookOf(rec.Key) == marketKey(market) {
				position = rec.Position
			} else if rec.IsOfHalt() && rec.Outcome == schema.Accepted {
				halts = append(halts, loggedHalt{*rec, e.Point, position})
			}
		})
		if err != nil {
			ref.fail("the books balance", "entry %v cannot be read: %v", e.Point, err)
		}
	}
	return halts
}

// book is a market at one moment, as the referee adds it up.
type book struct {
	schema.View        // Its status is the market's own, whatever the halts.
	halts       int    // In force.
	leaps       uint64 // Of those so far.
	newestHalt  shardlog.Point
}

func (b book) after(h loggedHalt) book {
	if b.halts++; h.Kind() == schema.KindResume {
		b.halts -= 2
	}
	if b.Status == schema.Open || b.Status == schema.Suspended {
		b.Version += 1 + h.Leap
	}
	b.leaps, b.newestHalt = b.leaps+h.Leap, h.at
	return b
}

// shown returns the market as bets and reads must meet it.
func (b book) shown() schema.View {
	v := b.View
	if v.Status == schema.Open && b.halts > 0 {
		v.Status, v.Halted = schema.Suspended, true
	}
	return v
}

// seenView is a view that a client was served.
type seenView struct {
	schema.View
	in *history
	// newestHalt is the newest halt or resume that was acknowledged before the call, if that was for an owner read.
	newestHalt shardlog.Point
}

// checkView holds a view against the moments at which its market had that position.
func (ref *referee) checkView(market string, v seenView, moments []book) {
	// A salvage may have given up halts that the view showed, and no record of the market. Its own status must still fit.
	haltsMayBeLost := v.in != ref.history && ref.sentHalts
	fits := func(b book) bool {
		want := b.shown()
		underHalts := v.Status == want.Status && v.Halted == want.Halted && v.Version == want.Version && !precedes(b.newestHalt, v.newestHalt)
		underLostHalts := haltsMayBeLost && (v.Halted && b.Status == schema.Open || !v.Halted && v.Status == b.Status)
		return v.Escrow == want.Escrow && v.FundedEscrow == want.FundedEscrow && v.Rules == want.Rules && (underHalts || underLostHalts)
	}
	if !slices.ContainsFunc(moments, fits) {
		ref.fail("the books balance", "%s was shown as %+v, and its records and halts add up to one of %+v", market, v.View, moments)
	}
}
