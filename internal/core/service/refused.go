package service

import (
	"maps"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	// refusedUnreadFor so long, an entry ends the walk for refused bets, and a key that its market cannot look up is left alone.
	// It outlasts a repair from a peer. To wait for ever would stop all funded money for a store that may have been given up.
	refusedUnreadFor = inVainAfter / 2
	// maxQuietEntries in a row with nothing to ask about end the walk too. They are over two hours of a busy shard.
	// Without the bound, two shards that last traded years ago would have all the history since then read.
	maxQuietEntries = 1 << 20
)

// refusedWalk is the last part of reconciling: it aborts the funded bets that were refused, and whose records a loss has taken.
// A retry of one would be decided afresh, and could take the stake of a customer who had been told that the bet was off.
//
// No flow shows such a bet, since a refund cancels its debit, and a rejected debit moved nothing. But the account's log has
// both. So its owner goes back from the Opening, and resolves the key of each. That changes nothing if the record survived. No
// retry can come first, since nothing is debited until reconciling has ended. The flows must agree already, or a resolve could
// abort a bet that is about to be rebuilt.
//
// The work follows what was lost. A debit closes only after its market has the record, and a bet is accepted only after its
// debit. So if the accepted bet of one debit has survived, then so has the record of every debit that had closed by then, since it
// is earlier in the same log. For that market's shard the walk need only go on to the debits which were still open.
type refusedWalk struct {
	pass
	owner *Service

	// backTo has the markets' shards that may still lack a refusal, each with the serial of the oldest record that
	// matters to it. That is zero until one of its bets has been found to survive.
	backTo map[topology.ShardID]uint64
	// oldestSettled is the least serial that the entries read so far settle. Unlike a refund, a settlement does not have its key.
	oldestSettled uint64
	quiet         uint64 // Entries read since there was anything to ask.

	reading bool
	unasked []schema.Key // The next entries are read only once each of these has been answered.
	asked   int
	askAt   lease.Instant
}

func newRefusedWalk(owner *Service, others []pair) *refusedWalk {
	funds := &owner.ledger.Funds
	w := &refusedWalk{
		pass:  pass{next: funds.OpenedAt(), last: 1, serial: funds.OpenedSerial(), readAt: owner.now.Mono},
		owner: owner, backTo: map[topology.ShardID]uint64{}, oldestSettled: math.MaxUint64,
	}
	for _, p := range others {
		// In its own log, a record comes before the entry that closes its debit, so no cut can take only the record.
		if p.with != owner.cfg.Shard && funds.HasClosedDebitsFor(p.with) {
			w.backTo[p.with] = 0
		}
	}
	return w
}

// step does what is due, and reports whether the walk is over.
func (w *refusedWalk) step() (over bool) {
	now := w.owner.now.Mono
	for len(w.unasked) > 0 && w.asked < maxOffers && now >= w.askAt {
		w.resolve(w.unasked[0])
		w.unasked = w.unasked[1:]
	}
	if w.reading || len(w.unasked)+w.asked > 0 {
		return false
	}
	maps.DeleteFunc(w.backTo, func(_ topology.ShardID, oldest uint64) bool { return w.serial < oldest })
	if w.serial == 0 || w.next < w.last || w.quiet >= maxQuietEntries || len(w.backTo) == 0 {
		return true
	}
	if now >= w.restsUntil {
		w.readOn()
	}
	return false
}

func (w *refusedWalk) readOn() {
	sv := w.owner
	var found []schema.Record
	var unread error
	next, last, serial, oldestSettled := w.next, w.last, w.serial, w.oldestSettled
	kind, log := w.source(sv)
	visit := func(epoch topology.Epoch, batch []byte) { // It has been applied, so it decodes.
		_ = ledger.ScanSettlements(epoch, batch, func(settled uint64) { oldestSettled = min(oldestSettled, settled) })
		_ = ledger.Scan(epoch, batch, func(rec *schema.Record) {
			if rec.MovesFunds() && serial > 0 {
				serial--
			}
			if rec.Tagged == schema.KindDebit || rec.Tagged == schema.KindRefund {
				found = append(found, *rec)
			}
		})
	}
	w.reading = true
	sv.out.Reads = append(sv.out.Reads, &replica.Read{
		Kind: kind,
		Run:  func() { next, unread = readBack(log, next, last, visit) },
		Then: func() {
			w.reading, w.serial, w.oldestSettled, w.quiet = false, serial, oldestSettled, w.quiet+w.next-next
			if stuck := w.advance(next, unread, sv.now.Mono, refusedUnreadFor); stuck {
				w.last = w.next + 1
			}
			w.consider(found)
		},
	})
}

// consider queues the refused bets among some debits and refunds. For each shard that has yet to
// show a survivor, it adds one bet that may be one.
func (w *refusedWalk) consider(found []schema.Record) {
	refused := map[schema.Key]bool{}
	isRefusal := func(rec *schema.Record) bool { return rec.Undoes() || rec.Outcome != schema.Accepted }
	for i := range found {
		if isRefusal(&found[i]) {
			refused[found[i].Mirror()] = true
		}
	}
	probed := map[topology.ShardID]bool{}
	for i := len(found) - 1; i >= 0; i-- { // The oldest entries are the likeliest to have survivors.
		rec := &found[i]
		with, debit := w.owner.shardOf(rec.Market), rec.As(schema.KindDebit)
		oldest, matters := w.backTo[with]
		switch {
		case !matters, w.owner.ledger.Funds.IsOpen(&debit): // An open debit is the sweep's to close.
			continue
		case isRefusal(rec):
		case oldest == 0 && !probed[with] && !refused[rec.Mirror()]:
			probed[with] = true
		default:
			continue
		}
		w.unasked, w.quiet = append(w.unasked, rec.Mirror()), 0
	}
}

// resolve asks as the sweep does, since the market's shard may still be reconciling with another.
func (w *refusedWalk) resolve(bet schema.Key) {
	sv := w.owner
	w.asked++
	sv.ask(schema.Request{Op: schema.Resolve, Key: bet, Heard: schema.Verdict{Outcome: schema.Accepted, Stamp: sv.stamp()}}, func(a *call.Answer) {
		w.asked--
		with, now := sv.shardOf(bet.Market), sv.now.Mono
		unreadable := a.Why() == call.LacksStore || a.Why() == call.Mending
		found := a.Record.Unpack()
		switch survived := found.Outcome == schema.Accepted && !found.Rebuilt; {
		case a.Code == call.OK && survived && w.backTo[with] == 0:
			w.backTo[with] = w.oldestSettled
		case a.Code == call.OK, unreadable && now.Since(w.readAt) >= refusedUnreadFor:
		default:
			w.unasked, w.askAt = append(w.unasked, bet), now.Add(compareEvery)
		}
	})
}
