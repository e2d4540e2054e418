package main

import (
	"math"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// span is the time within which a key took effect: from its first attempt to its first answer. A lookup is neither.
type span struct{ sent, answered Tick }

const unanswered = Tick(math.MaxUint32)

// decision is a record or an entry.
type decision interface {
	GetDecidedAt() *timestamppb.Timestamp
	GetRebuilt() bool
	GetOutcome() pb.Outcome
	GetReason() pb.Reason
}

// inherited says whether a decision was an earlier generation's.
func (c *booksChecker) inherited(d decision) bool {
	return d.GetRebuilt() || d.GetDecidedAt().AsTime().Before(c.Began)
}

// spanOf puts what was inherited before all else. What no client of this generation asked for, such as a void's release, may have come at any time.
func (c *booksChecker) spanOf(key Key, d decision) span {
	if c.inherited(d) {
		return span{}
	}
	if s, asked := c.spans[key]; asked {
		return s
	}
	return span{0, unanswered}
}

func (c *booksChecker) judgeClients() {
	for _, t := range slices.Concat(c.Earlier, c.Tries) {
		c.asked[t.Ask.key()] = append(c.asked[t.Ask.key()], t)
	}
	for _, t := range c.Tries {
		if t.How == lookup {
			continue
		}
		s, seen := c.spans[t.Ask.key()]
		if !seen {
			s = span{t.Sent, unanswered}
		}
		if s.sent = min(s.sent, t.Sent); t.Code == success {
			s.answered = min(s.answered, t.At)
		}
		c.spans[t.Ask.key()] = s
	}
	for _, t := range c.Tries {
		c.judgeAnswer(t)
	}
	for _, t := range c.Owed {
		c.expect("safe-money-is-kept", c.holds(t), "the answer was {%v%v}, and the ledger has {%v} %v", t.Record, t.Entry, c.records[t.Ask.key()], c.entries[t.Ask.key()])
	}
	for _, r := range c.Reads {
		c.judgeRead(r)
	}
	c.judgePlainBets()
	for key, r := range c.records {
		c.judgeRecord(key, r)
	}
	for key, entries := range c.entries {
		if key.Kind == kindEntry {
			c.judgeEntry(key, entries[0])
		}
	}
}

// holds says whether the ledger has an answer.
func (c *booksChecker) holds(t *Try) bool {
	if t.Entry != nil {
		return slices.ContainsFunc(c.entries[t.Ask.key()], func(e *pb.Entry) bool { return proto.Equal(e, t.Entry) })
	}
	return t.Record != nil && proto.Equal(t.Record, c.records[t.Ask.key()])
}

// fits says whether a key's decision is of this request's terms. An aborted key fits any.
func (c *booksChecker) fits(a Ask) bool {
	if entries := c.entries[a.key()]; a.Kind == kindEntry && len(entries) > 0 {
		e := entries[0]
		return uint8(e.Outcome) == aborted || e.Kind == a.EntryKind && e.Amount == a.Amount && statusAsked(e) == a.AccountStatus && e.AccountVersion == a.AccountVersion &&
			proto.Equal(e.Until, a.Until) && sameLimit(e.Limit, a.Limit)
	}
	r := c.records[a.key()]
	if r.GetRebuilt() && a.Kind == kindRelease && a.Amount == 0 { // All that was left is what its credit says, which halves-match holds it to.
		a.Record = proto.CloneOf(a.Record)
		a.Amount = r.Amount
	}
	return r != nil && (uint8(r.Outcome) == aborted || repeats(r, a.Record))
}

func (c *booksChecker) judgeAnswer(t *Try) {
	key := t.Ask.key()
	switch t.Code {
	case success:
		c.expect("answer-is-in-ledger", c.holds(t), "%s answered {%v%v}, and the ledger has {%v} %v", t.Node, t.Record, t.Entry, c.records[key], c.entries[key])
		c.expect("two-sites", t.How == lookup || len(t.DurableIn) >= 2, "{%v} is durable in %v", t.Ask, t.DurableIn)
		c.expect("other-terms-refused", t.How != place || c.fits(t.Ask), "{%v} was answered with {%v%v}", t.Ask, t.Record, t.Entry)
	case "already_exists":
		unclear := key.Kind == kindRelease && (!c.records[key].GetRebuilt() || c.hasTwin(t.Ask)) // Its record does not say whether it named its amount.
		c.expect("own-terms-are-answered", unclear || !c.fits(t.Ask), "{%v} was refused, and the ledger has {%v} %v", t.Ask, c.records[key], c.entries[key])
	case "not_found":
		s, asked := c.spans[key]
		c.expect("lookup-finds-acknowledged", t.How == lookup && (!asked || t.Sent < s.answered), "%s did not find {%v}", t.Node, t.Ask)
	default:
		c.expect("errors-are-retryable", undecided(t.Code), "%s answered {%v} with %s", t.Node, t.Ask, t.Code)
	}
}

// hasTwin says whether a release's record may be that of a rival which was not refused. One of the two named the amount, and the other asked for all.
func (c *booksChecker) hasTwin(a Ask) bool {
	return slices.ContainsFunc(c.asked[a.key()], func(t *Try) bool {
		return t.How == place && t.Code != "already_exists" && t.Ask.Amount != a.Amount && c.fits(t.Ask)
	})
}

func (c *booksChecker) wasAsked(key Key) bool {
	return slices.ContainsFunc(c.asked[key], func(t *Try) bool { return t.How == place && c.fits(t.Ask) })
}

func (c *booksChecker) judgeRecord(key Key, r *pb.Record) {
	if !isFunded(r.Account) || uint8(r.Outcome) == aborted {
		return
	}
	byAVoid := r.Cause == pb.ReleaseCause_RELEASE_CAUSE_VOID && c.asked[key] == nil
	c.expect("nothing-invented", byAVoid || c.wasAsked(key), "{%v}", r)
	// A bet whose debit was inherited was judged by its account then.
	if c.inherited(r) || slices.ContainsFunc(c.entries[key], func(e *pb.Entry) bool { return c.inherited(e) }) {
		return
	}
	s := c.spanOf(key, r)
	if r.Kind == kindBet {
		c.judgeInTime(key, r, debit, liability(r.Bet))
		c.judgeDeadline(s, r)
		return
	}
	c.judgeHalts(s, r)
	if r.Kind == kindPayout {
		opening := span{unanswered, unanswered}
		for _, e := range c.Accounts[r.Account].GetEntries() {
			if d := c.spanOf(entryKey(e), e); e.Kind == deposit && uint8(e.Outcome) == accepted {
				opening = span{min(opening.sent, d.sent), min(opening.answered, d.answered)}
			} else if e.Rebuilt {
				opening.sent = 0
			}
		}
		c.expect("payout-opens-no-account", uint8(r.Outcome) != accepted || opening.sent < s.answered, "no deposit had been sent before {%v}", r)
		c.expect("payout-opens-no-account", r.Reason != pb.Reason_REASON_UNKNOWN_ACCOUNT || opening.answered >= s.sent, "a deposit had been answered before {%v}", r)
	}
}

func (c *booksChecker) judgeEntry(key Key, e *pb.Entry) {
	if uint8(e.Outcome) == aborted {
		c.expect("nothing-invented", slices.ContainsFunc(c.asked[key], func(t *Try) bool { return t.How == resolve }), "{%v}", e)
		return
	}
	if c.expect("nothing-invented", c.wasAsked(key), "{%v}", e); c.inherited(e) {
		return
	}
	switch {
	case e.Kind == deposit: // See judgeDeposit.
	case e.Kind == withdrawal:
		c.judgeInTime(key, e, withdrawal, e.Amount)
		c.judgeHalts(c.spanOf(key, e), e)
	case e.Status == accountOpen && uint8(e.Outcome) == accepted:
		c.expect("stale-reopen-fails", !slices.Contains(c.Earlier, c.asked[key][0]), "it was first sent to an earlier generation: {%v}", e)
	}
}

func (c *booksChecker) judgeHalts(s span, d decision) {
	for _, halt := range c.Halts {
		c.expect("halt-stops-money", s.sent < halt[0] || s.answered > halt[1], "{%v}", d)
	}
}

// judgeInTime holds a bet or a withdrawal against what had been answered when it was first sent, and what had been sent when it was first answered.
func (c *booksChecker) judgeInTime(key Key, d decision, kind pb.EntryKind, amount int64) {
	s := c.spanOf(key, d)
	var least int64                             // that the account can have had meanwhile, counting as its own whatever was only held
	statuses := []pb.AccountStatus{accountOpen} // that it can have had
	everOwed := false
	for _, e := range c.Accounts[key.Account].GetEntries() {
		everOwed = everOwed || e.Debt > 0
		if uint8(e.Outcome) != accepted {
			continue
		}
		switch other := c.spanOf(entryKey(e), e); {
		case e.Kind == statusChange && other.answered < s.sent:
			statuses = []pb.AccountStatus{c.standing[e].status}
		case e.Kind == statusChange && other.sent < s.answered:
			statuses = append(statuses, c.standing[e].status)
		case e.Kind == debit && c.isRefunded(e), e.Kind == refund && !e.Rebuilt:
		case gain(e) > 0 && other.answered < s.sent, gain(e) < 0 && other.sent < s.answered:
			least += gain(e)
		}
	}
	mayBeBarred := slices.ContainsFunc(statuses, func(status pb.AccountStatus) bool { return bars(status, kind) })
	mayBeFree := slices.ContainsFunc(statuses, func(status pb.AccountStatus) bool { return !bars(status, kind) })
	r, isBet := d.(*pb.Record)
	needsNoDebit := isBet && c.isDoomed(r)
	calledFrozen := d.GetReason() == pb.Reason_REASON_ACCOUNT_FROZEN
	c.expect("exclusion-holds", mayBeFree || uint8(d.GetOutcome()) != accepted, "the account was %v from before it was sent: {%v}", statuses, d)
	c.expect("frozen-is-the-reason", mayBeFree || calledFrozen || needsNoDebit, "the account was %v from before it was sent: {%v}", statuses, d)
	c.expect("frozen-only-if-so", mayBeBarred || everOwed || !calledFrozen, "the account was %v from before it was sent: {%v}", statuses, d)
	c.expect("money-is-spendable", least < amount || d.GetReason() != pb.Reason_REASON_INSUFFICIENT_FUNDS, "the account had at least %d throughout {%v}", least, d)
}

// isDoomed says whether a bet was rejected when it was past its notAfter, or after its market's close. Its account need not have been asked.
func (c *booksChecker) isDoomed(r *pb.Record) bool {
	closes := func(change *pb.Record) bool {
		return change.Kind == kindChange && uint8(change.Outcome) == accepted && uint8(change.Status) == closed && change.Position < r.Position
	}
	if r.Reason == pb.Reason_REASON_MARKET_CLOSED {
		return slices.ContainsFunc(c.Markets[r.Market].GetRecords(), closes)
	}
	return uint8(r.Outcome) == rejected && r.NotAfter != nil && r.DecidedAt.AsTime().After(r.NotAfter.AsTime())
}

func (c *booksChecker) judgeRead(r AccountRead) {
	statement := c.Accounts[r.Account].GetEntries()
	position := r.Out.GetPosition()
	if !c.expect("read-is-a-prefix", position <= uint64(len(statement)), "%s has %d entries, and was read as {%v}", r.Account, len(statement), r.Out) {
		return
	}
	if position > 0 {
		s := c.standing[statement[position-1]]
		if s.money < 0 {
			s.status = frozen
		}
		c.expect("no-overdraft", r.Out.Balance >= 0 && r.Out.Held >= 0, "%s was read as {%v}", r.Account, r.Out)
		c.expect("read-is-a-prefix", r.Out.Balance-r.Out.Debt == s.money && r.Out.Status == s.status, "%s stood at %+v, and was read as {%v}", r.Account, s, r.Out)
		c.judgeLimitsRead(r, statement[position-1])
	}
	for _, e := range statement[position:] {
		// A refund may follow its bet's answer, and so may a debit that a late attempt made. An account that is not open need not be found.
		owed := e.Kind == credit || e.Kind == reversal || e.Kind == deposit || e.Market == "" && r.Out != nil
		if r.Owner && owed && !e.Rebuilt {
			c.expect("owner-read-is-fresh", c.spanOf(entryKey(e), e).answered >= r.Sent, "{%v} lacks {%v}", r.Out, e)
		}
	}
}
