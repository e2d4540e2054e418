package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The referee judges each record of funded money as soon as it is written, and not when a client sees it. One shard writes
// a debit, a refund or a credit on another's word. A mistake there may do harm only if a failover then drops the very tail
// that was spoken of, which few seeds would bring about.
//
// This file follows the logs. referee_transfers.go holds one shard's records against another's, and referee_statements.go
// has the rules of one account.

// moneyLog is the funded money in the log of a shard's newest leader. That log has every released entry,
// and its tail may yet be dropped.
type moneyLog struct {
	tip        shardlog.Point
	postings   []*posting              // By serial, from 1.
	byKey      map[schema.Key]*posting // The newest.
	open       map[uint64]*posting     // By serial: debits, and what is still to be credited.
	statements map[string]*statement
	// gains has what each transfer has added to this shard's balances, under the key of its bet, release or payout.
	gains map[schema.Key]int64
	halts int    // In force.
	leaps uint64 // Of all the halts so far.

	reconciling, onHold bool
	hold                hold // The newest.
	// live has the markets that are open or suspended, and salvaged those that were when the generation began.
	live, salvaged map[string]bool
	survived       map[string]bool // It is salvaged, without what noteChange excuses.
}

// posting is an entry on a statement, or a funded account's bet, release, payout or reversal.
type posting struct {
	schema.Record
	entry  shardlog.Point
	serial uint64
	onHold bool // The shard's funds were.
	hold   hold // Which that was.
}

// hold is what a log had when a hold began.
type hold struct {
	leaps    uint64        // They tell it from any other.
	lastKept schema.Micros // The latest time on any statement.
}

func newMoneyLog() moneyLog {
	return moneyLog{
		byKey: map[schema.Key]*posting{}, open: map[uint64]*posting{},
		statements: map[string]*statement{}, gains: map[schema.Key]int64{}, live: map[string]bool{},
	}
}

func funded(account string) bool { return strings.Contains(account, ".") }

func movesFunds(key schema.Key) bool { return funded(key.Account) && key.Kind() != schema.KindCancel }

// marketKey and accountKey name a whole book, as in a read.
func marketKey(market string) schema.Key { return schema.Key{Market: market} }

func accountKey(account string) schema.Key {
	return schema.Key{Tagged: schema.KindCashier, Account: account}
}

func bookOf(key schema.Key) schema.Key {
	if key.OnStatement() {
		return accountKey(key.Account)
	}
	return marketKey(key.Market)
}

// keeperOf returns the referee of the shard that keeps a key's record.
func (h *history) keeperOf(key schema.Key) *referee { return h.refereeOf(key.Book()) }

// logged returns a key's record, which need not be released, or nil.
func (h *history) logged(key schema.Key) *posting { return h.keeperOf(key).money.byKey[key] }

// released returns a key's record if the disks would let it be released, or nil.
func (h *history) released(key schema.Key) *posting {
	keeper := h.keeperOf(key)
	if p := keeper.money.byKey[key]; p != nil && keeper.onEnoughDisks(p.entry) {
		return p
	}
	return nil
}

func (ref *referee) onEnoughDisks(p shardlog.Point) bool {
	anywhere := func(*replica) bool { return true }
	return ref.inherited[p] || ref.sitesThatHeld(p).Len() >= 2 && ref.copiesOf(p, anywhere) > len(ref.founders)/2
}

// followMoney takes in the log that ends at an entry. If that does not follow on from the
// last one, a tail was dropped, and it reads the whole log again.
func (ref *referee) followMoney(newest shardlog.Point) {
	var unread []shardlog.Point
	p := newest
	for ; p.Index > 0 && p != ref.money.tip; p = ref.entries[p].prev {
		if _, seen := ref.entries[p]; !seen {
			return // The newest was sent before it was written, and this one has not left.
		}
		unread = append(unread, p)
	}
	if p != ref.money.tip {
		if last := len(ref.money.postings) - 1; last >= 0 && !slices.Contains(unread, ref.money.postings[last].entry) {
			ref.reach(MoneyDropped)
		}
		ref.money = newMoneyLog()
	}
	for _, p := range slices.Backward(unread) {
		ref.readMoney(p)
	}
	ref.money.tip = newest
}

// readMoney adds an entry to the money log. It judges only one that is new, since the other shards have moved on.
func (ref *referee) readMoney(entry shardlog.Point) {
	data := ref.entries[entry].data
	if kindOfEntry(data) != batchEntry {
		return
	}
	isNew := !ref.inherited[entry] && !ref.judged[entry]
	ref.judged[entry] = true

	m, items := &ref.money, itemsOf(data)
	settle := func() {
		for ; len(items) > 0 && isSettlement(items[0]); items = items[1:] {
			r := wire.NewReader(items[0][1:])
			serial := r.Uint()
			if isNew {
				ref.checkSettlement(serial, schema.ReadStamp(&r))
			}
			m.settle(serial)
		}
	}
	err := ledger.Scan(entry.Epoch, data[entryHeader:], func(rec *schema.Record) {
		settle()
		items = items[1:]
		switch {
		case rec.IsOfHalt():
			m.noteHalt(rec)
		case rec.Kind() == schema.KindChange:
			m.noteChange(rec)
		case movesFunds(rec.Key):
			p := &posting{Record: *rec, entry: entry, serial: uint64(len(m.postings) + 1), onHold: m.onHold, hold: m.hold}
			if isNew {
				ref.checkPosting(p)
			}
			m.post(p)
		}
	})
	settle()
	if err != nil {
		ref.fail("disks hold only what was written", "entry %v of %v: %v", entry, ref.shard, err)
	}
}

func (m *moneyLog) noteHalt(rec *schema.Record) {
	switch {
	case rec.Outcome != schema.Accepted:
		m.onHold = m.onHold && !strings.HasPrefix(rec.RequestID, "funds.")
	case rec.Kind() == schema.KindHalt:
		m.halts++
		m.leaps += rec.Leap
		if rec.Leap > 0 && !m.onHold {
			m.hold = hold{leaps: m.leaps}
			for _, s := range m.statements {
				m.hold.lastKept = max(m.hold.lastKept, s.newest().DecidedAt)
			}
		}
		if rec.Leap > 0 {
			m.reconciling, m.onHold = true, true
			m.salvaged, m.survived = maps.Clone(m.live), maps.Clone(m.live)
		}
	default:
		m.halts--
	}
}

func (m *moneyLog) noteChange(rec *schema.Record) {
	if rec.Outcome != schema.Accepted || !rec.IsCreation() && rec.Status != schema.Closed {
		return
	}
	m.live[rec.Market] = rec.IsCreation()
	if !m.survived[rec.Market] && m.reconciling && len(m.postings) == 0 && m.halts == 0 { // A shard with no sign of funds, and no halt, need not wait for the others, as docs/funds.md says.
		m.salvaged[rec.Market] = rec.IsCreation()
	}
}

func (m *moneyLog) post(p *posting) {
	m.postings = append(m.postings, p)
	m.byKey[p.Key] = p
	var held int64
	switch kind := p.Kind(); {
	case p.Rebuilt: // Its other half exists.
	case kind == schema.KindDebit:
		m.open[p.serial], held = p, -p.gain()
	case kind == schema.KindRefund:
		if debit := m.byKey[p.As(schema.KindDebit)]; m.isOpen(debit) {
			delete(m.open, debit.serial)
			held = debit.gain()
		}
	case settles(p.Key) && p.Outcome == schema.Accepted:
		m.open[p.serial] = p
	}
	if !p.OnStatement() {
		return
	}
	m.enter(p, held)
	if p.Kind() != schema.KindCashier {
		m.gains[p.Mirror()] += p.gain()
	}
}

func (m *moneyLog) isOpen(p *posting) bool { return p != nil && m.open[p.serial] != nil }

// settle closes a debit that needs no refund, or a release or payout that has been credited.
func (m *moneyLog) settle(serial uint64) {
	if p := m.open[serial]; p != nil && p.Kind() == schema.KindDebit && p.Outcome == schema.Accepted {
		m.statements[p.Account].settle(p.Amount)
	}
	delete(m.open, serial)
	m.reconciling = m.reconciling && serial != settlesAll
}

func drawsOnEscrow(key schema.Key) bool {
	return key.Kind() == schema.KindRelease || key.Kind() == schema.KindPayout
}

// settles reports whether a record's market decides first, and its account follows.
func settles(key schema.Key) bool { return drawsOnEscrow(key) || key.Kind() == schema.KindReversal }

// gain returns what a record adds to its own book's balance or escrow.
func (p *posting) gain() int64 {
	switch {
	case p == nil || p.Outcome != schema.Accepted || p.Op == schema.SetAccountLimit:
		return 0
	case p.Kind() == schema.KindBet:
		return liability(p.Bet)
	case p.Kind() == schema.KindDebit, p.Op == schema.Withdraw, p.UndoesCredit(), p.Kind() == schema.KindCharge, drawsOnEscrow(p.Key):
		return -p.Amount
	}
	return p.Amount
}

func liability(bet schema.Bet) int64 {
	if bet.Side == schema.Lay {
		return (bet.Stake*int64(bet.Price-100) + 99) / 100
	}
	return bet.Stake
}

// unsettled is empty once the shard has reconciled, and has no transfer open.
func (ref *referee) unsettled() string {
	if ref.money.reconciling {
		return fmt.Sprintf("%v has not reconciled", ref.shard)
	}
	if open := ref.money.open; len(open) > 0 {
		return fmt.Sprintf("%v is open", open[slices.Min(slices.Collect(maps.Keys(open)))])
	}
	return ""
}

func (p *posting) String() string {
	if p == nil {
		return "none"
	}
	return fmt.Sprintf("[%s %+v in entry %v: %s]", nameOf(p.Key), p.Bet, p.entry, describeRecord(&p.Record))
}
