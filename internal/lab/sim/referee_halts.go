package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// sawHalt checks the answer to a request about a halt.
func (ref *referee) sawHalt(r *replica, c *call, a *shard.Answer) {
	sentToEndIt := ref.keys[ledger.HaltRequest(ledger.AbortHalt, ref.shard, ledger.HaltID(c.RequestID)).Key].has(ledger.AbortHalt)
	key, rec := ref.keys[c.Key], a.Record
	switch {
	case a.Code == shard.Conflict && c.Op == ledger.Halt && sentToEndIt:
		ref.reach(HaltCameLate)
		return
	case a.Code != shard.OK || rec.Key != c.Key || rec.Outcome != ledger.Accepted && c.Op != ledger.AbortHalt && c.Op != ledger.ResumeFunds:
		ref.fail("answers fit their calls", "%v answers %v with %s", r, c, outcome(a))
	case key.record != nil && *key.record != rec:
		ref.fail("one record per key", "%v shows %+v, after a client saw %+v", r, rec, *key.record)
	}
	key.record = &rec
	ref.checkDurable(r, &rec, a.DurableIn)
	if home := ref.homes[decision{rec.Key, rec.Epoch}]; rec.Outcome == ledger.Accepted && precedes(ref.newestHalt, home) {
		ref.newestHalt = home
	}
}

func (k *keyStory) has(op ledger.Op) bool {
	return k != nil && slices.ContainsFunc(k.sent, func(req ledger.Request) bool { return req.Op == op })
}

// precedes orders two committed entries, even if a salvage has given the first up.
func precedes(a, b shard.Point) bool {
	return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Index < b.Index
}

// loggedHalt is an accepted halt or resume, and where it falls among one market's records.
type loggedHalt struct {
	ledger.Record
	at    shard.Point
	after uint64 // The position of the market's last record before it.
}

// loggedHalts reads a market's halts and resumes from the log of its shard's owner, which is at rest.
func (ref *referee) loggedHalts(market string) (halts []loggedHalt) {
	log := ref.node(ref.rank[0]).replica(ref.shard).written
	var position uint64
	for index := uint64(1); index <= log.last(); index++ {
		e := shard.Entry{Point: log.point(index)}
		e.Data = ref.entries[e.Point].data
		err := ledger.Scan(e.Epoch, e.Batch(), func(rec *ledger.Record) {
			if bookOf(rec.Key) == marketKey(market) {
				position = rec.Position
			} else if rec.IsOfHalt() && rec.Outcome == ledger.Accepted {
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
	ledger.View        // Its status is the market's own, whatever the halts.
	halts       int    // In force.
	leaps       uint64 // Of those so far.
	newestHalt  shard.Point
}

func (b book) after(h loggedHalt) book {
	if b.halts++; h.Kind() == ledger.KindResume {
		b.halts -= 2
	}
	if b.Status == ledger.Open || b.Status == ledger.Suspended {
		b.Version += 1 + h.Leap
	}
	b.leaps, b.newestHalt = b.leaps+h.Leap, h.at
	return b
}

// shown returns the market as bets and reads must meet it.
func (b book) shown() ledger.View {
	v := b.View
	if v.Status == ledger.Open && b.halts > 0 {
		v.Status, v.Halted = ledger.Suspended, true
	}
	return v
}

// seenView is a view that a client was served.
type seenView struct {
	ledger.View
	in *history
	// newestHalt is the newest halt or resume that was acknowledged before the call, if that was for an owner read.
	newestHalt shard.Point
}

// checkView holds a view against the moments at which its market had that position.
func (ref *referee) checkView(market string, v seenView, moments []book) {
	// A salvage may have given up halts that the view showed, and no record of the market. Its own status must still fit.
	haltsMayBeLost := v.in != ref.history && ref.sentHalts
	fits := func(b book) bool {
		want := b.shown()
		underHalts := v.Status == want.Status && v.Halted == want.Halted && v.Version == want.Version && !precedes(b.newestHalt, v.newestHalt)
		underLostHalts := haltsMayBeLost && (v.Halted && b.Status == ledger.Open || !v.Halted && v.Status == b.Status)
		return v.Escrow == want.Escrow && v.FundedEscrow == want.FundedEscrow && v.Rules == want.Rules && (underHalts || underLostHalts)
	}
	if !slices.ContainsFunc(moments, fits) {
		ref.fail("the books balance", "%s was shown as %+v, and its records and halts add up to one of %+v", market, v.View, moments)
	}
}
