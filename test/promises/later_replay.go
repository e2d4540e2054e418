package main

import (
	"cmp"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// Standing is what a read must say of a market at one position.
type Standing struct {
	Escrow, PaidOut int64
	Rules           *pb.Rules
}

// replayed is a market as its records so far make it, by the rules of docs/settling.md and docs/trading.md.
type replayed struct {
	Standing
	shard     string
	status    uint8
	version   uint64
	stops     suspensions
	voided    bool
	held      map[string]int64 // by account
	left      map[Key]int64    // of each accepted bet
	records   []*pb.Record
	standings []Standing
	acked     []Tick // the first acknowledgement of each record, or of a later one
}

// replay goes through the feed, which alone shows where halts fall.
func (c *livesChecker) replay() {
	halts := map[string]int{} // in force, by shard
	for _, page := range c.Pages {
		ahead := page.Halts
		for i := range len(page.Records) + 1 {
			for ; len(ahead) > 0 && int(ahead[0].AfterRecords) == i; ahead = ahead[1:] {
				halts[ahead[0].Shard] += 1 - 2*count(ahead[0].Resume)
				for _, m := range c.markets {
					if m.shard == ahead[0].Shard && (m.status == open || m.status == halted) {
						m.version++
						m.stops.haltedAt = m.version
					}
				}
			}
			if i == len(page.Records) {
				break
			}
			r := page.Records[i]
			if c.markets[r.Market] == nil {
				c.markets[r.Market] = &replayed{shard: page.Shards[i], held: map[string]int64{}, left: map[Key]int64{}}
			}
			c.record(c.markets[r.Market], r, halts[page.Shards[i]] > 0)
		}
	}
}

func (c *livesChecker) record(m *replayed, r *pb.Record, halt bool) {
	c.expect("no-gaps", int(r.Position) == len(m.records)+1, "{%v} is record %d", r, len(m.records)+1)
	c.expect("exactly-once", c.ledger[fullKey(r)] == nil, "{%v} repeats {%v}", r, c.ledger[fullKey(r)])
	if needsAllKinds(r) {
		c.expect("no-kind-passes-for-a-bet", r.Liability == 0 && r.Bet == nil, "{%v}", r)
	}
	if uint8(r.Outcome) == aborted {
		c.expect("right-decision", c.abortable[fullKey(r)] && r.Liability == 0 && r.Amount == 0, "nothing asked to abort {%v}", r)
	} else {
		c.decision(m, r, halt)
	}
	if uint8(r.Outcome) == accepted {
		m.apply(r)
	}
	if r.Kind == kindRelease && uint8(r.Outcome) != aborted {
		left := m.left[betKey(r)]
		c.expect("no-over-release", left >= 0, "{%v} leaves %d of {%v}", r, left, c.ledger[betKey(r)])
		c.expect("remaining-is-right", r.Remaining == left, "{%v} leaves %d", r, left)
	}
	if r.Kind == kindChange && uint8(r.Outcome) == accepted {
		c.expect("amendments-hold", r.Version == m.version && uint8(r.Status) == m.status, "{%v} leaves version %d and status %d", r, m.version, m.status)
	}
	c.expect("escrow-is-never-negative", m.Escrow >= 0, "{%v} leaves %d", r, m.Escrow)
	c.expect("voided-or-paid", !m.voided || m.PaidOut == 0, "at {%v} it is void, and has paid out %d", r, m.PaidOut)
	c.ledger[fullKey(r)] = r
	m.records, m.standings, m.acked = append(m.records, r), append(m.standings, m.Standing), append(m.acked, never)
}

// decision allows any reason that is true, since the pages put them in no order.
func (c *livesChecker) decision(m *replayed, r *pb.Record, halt bool) {
	rule := map[bool]string{false: "right-decision", true: "amendments-hold"}[r.Amendment != nil]
	reasons := m.against(r, halt)
	if slices.Contains(reasons, pb.Reason_REASON_SELECTION_REMOVED) {
		rule = "amendments-hold"
	}
	if r.Reason == pb.Reason_REASON_OVER_LIABILITY_CAP || slices.Equal(reasons, []pb.Reason{pb.Reason_REASON_OVER_LIABILITY_CAP}) {
		rule = "releases-free-the-cap"
	}
	var owed int64
	right := uint8(r.Outcome) == rejected && slices.Contains(reasons, r.Reason)
	if uint8(r.Outcome) == accepted {
		if right = len(reasons) == 0; r.Kind == kindBet {
			owed = liability(r.Bet)
		}
	}
	c.expect(rule, right && r.Liability == owed, "{%v}, with %v against it, under {%v}", r, reasons, m.Rules)
	if r.Kind == kindCancel || r.Kind == kindRelease {
		c.expect("unknown-bet-is-aborted", c.ledger[betKey(r)] != nil, "{%v} came before any record of its bet", r)
	}
	if halt {
		c.expect("halt-stops-money", r.Kind != kindRelease && r.Kind != kindPayout, "{%v}", r)
	}
}

// against gives every reason to reject a request.
func (m *replayed) against(r *pb.Record, halt bool) (reasons []pb.Reason) {
	because := func(reason pb.Reason, so bool) {
		if so {
			reasons = append(reasons, reason)
		}
	}
	left, known := m.left[betKey(r)]
	because(pb.Reason_REASON_UNKNOWN_MARKET, m.status == 0 && r.Rules == nil)
	because(pb.Reason_REASON_MARKET_CLOSED, m.status == closed && r.Kind != kindRelease && r.Kind != kindPayout)
	if isReopen(r) {
		because(pb.Reason_REASON_VERSION_CHANGED, !m.stops.reopens(r.MarketVersion, m.version))
	} else {
		because(pb.Reason_REASON_VERSION_CHANGED, r.MarketVersion != 0 && r.MarketVersion != m.version)
	}
	switch rules := cmp.Or(m.Rules, new(pb.Rules)); {
	case r.Kind == kindBet:
		because(pb.Reason_REASON_MARKET_SUSPENDED, m.status == halted || halt)
		because(pb.Reason_REASON_TOO_LATE, r.NotAfter != nil && r.DecidedAt.AsTime().After(r.NotAfter.AsTime()))
		because(pb.Reason_REASON_UNKNOWN_SELECTION, r.Bet.Selection > rules.Selections)
		because(pb.Reason_REASON_SELECTION_REMOVED, slices.Contains(rules.RemovedSelections, r.Bet.Selection))
		because(pb.Reason_REASON_BELOW_MIN_STAKE, r.Bet.Stake < rules.MinStake)
		because(pb.Reason_REASON_ABOVE_MAX_STAKE, rules.MaxStake > 0 && r.Bet.Stake > rules.MaxStake)
		because(pb.Reason_REASON_OVER_LIABILITY_CAP, rules.MaxLiability > 0 && m.held[r.Account]+liability(r.Bet) > rules.MaxLiability)
	case r.Kind == kindCancel:
		because(pb.Reason_REASON_UNKNOWN_BET, !known)
	case r.Kind == kindRelease:
		because(pb.Reason_REASON_UNKNOWN_BET, !known)
		because(pb.Reason_REASON_OVER_RELEASE, known && (left == 0 || r.Amount > left))
		because(pb.Reason_REASON_INSUFFICIENT_ESCROW, cmp.Or(r.Amount, left) > m.Escrow)
		because(pb.Reason_REASON_MARKET_PAID_OUT, r.WholeMarket && m.PaidOut > 0)
	case r.Kind == kindPayout:
		because(pb.Reason_REASON_INSUFFICIENT_ESCROW, r.Amount > m.Escrow)
		because(pb.Reason_REASON_MARKET_VOIDED, m.voided)
	case r.Amendment != nil:
		next := amended(rules, r.Amendment)
		because(pb.Reason_REASON_UNKNOWN_SELECTION, slices.ContainsFunc(r.Amendment.RemovedSelections, func(s uint32) bool { return s > next.Selections }))
		because(pb.Reason_REASON_INVALID_AMENDMENT, next.Selections < rules.Selections)
		because(pb.Reason_REASON_INVALID_AMENDMENT, next.MaxStake > 0 && next.MinStake > next.MaxStake)
		because(pb.Reason_REASON_INVALID_AMENDMENT, next.MaxLiability > 0 && rules.MaxLiability == 0)
	}
	return reasons
}

// isReopen is for a load that suspends a market only by creating it so. No reopen therefore leaves another suspension.
func isReopen(r *pb.Record) bool {
	return r.Kind == kindChange && r.Rules == nil && r.Amendment == nil && uint8(r.Status) == open
}

func amended(old *pb.Rules, a *pb.Amendment) *pb.Rules {
	return &pb.Rules{
		Selections:        cmp.Or(a.Selections, old.Selections),
		RemovedSelections: slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.RemovedSelections, a.RemovedSelections)))),
		MinStake:          *cmp.Or(a.MinStake, &old.MinStake),
		MaxStake:          *cmp.Or(a.MaxStake, &old.MaxStake),
		MaxLiability:      *cmp.Or(a.MaxLiability, &old.MaxLiability),
	}
}

// apply takes in an accepted record.
func (m *replayed) apply(r *pb.Record) {
	switch {
	case r.Kind == kindBet:
		m.Escrow += r.Liability
		m.held[r.Account] += r.Liability
		m.left[fullKey(r)] = r.Liability
	case r.Kind == kindRelease:
		m.Escrow -= r.Amount
		m.held[r.Account] -= r.Amount
		m.left[betKey(r)] -= r.Amount
		m.voided = m.voided || r.WholeMarket
	case r.Kind == kindPayout:
		m.Escrow -= r.Amount
		m.PaidOut += r.Amount
	case r.Rules != nil:
		m.Rules, m.status, m.version = proto.CloneOf(r.Rules), uint8(r.Status), 1
		if m.status == halted {
			m.stops.begin(1)
		}
	case r.Amendment != nil:
		m.Rules, m.version = amended(cmp.Or(m.Rules, new(pb.Rules)), r.Amendment), m.version+1
	case isReopen(r):
		m.status, m.version = m.stops.end(r.MarketVersion), m.version+1
	case r.Kind == kindChange:
		m.status, m.version = uint8(r.Status), m.version+1
	}
}
