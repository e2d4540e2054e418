package main

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

const (
	accepted = uint8(pb.Outcome_OUTCOME_ACCEPTED)
	rejected = uint8(pb.Outcome_OUTCOME_REJECTED)
	aborted  = uint8(pb.Outcome_OUTCOME_ABORTED)
	tooLate  = uint8(pb.Reason_REASON_TOO_LATE)
	open     = uint8(pb.MarketStatus_MARKET_STATUS_OPEN)
	halted   = uint8(pb.MarketStatus_MARKET_STATUS_SUSPENDED)
	closed   = uint8(pb.MarketStatus_MARKET_STATUS_CLOSED)
)

// Breaches counts what broke each rule, and keeps the first example.
type Breaches map[string]*breach

type breach struct {
	count   int
	example string
}

func (b Breaches) add(rule, format string, args ...any) {
	if b[rule] == nil {
		b[rule] = &breach{example: fmt.Sprintf(format, args...)}
	}
	b[rule].count++
}

func (b Breaches) rules() []string { return slices.Sorted(maps.Keys(b)) }

func (b Breaches) print() {
	for _, rule := range b.rules() {
		fmt.Printf("BREACH %s x%d: %s\n", rule, b[rule].count, b[rule].example)
	}
}

// checker holds North's ledger to be the truth, once it has seen that South's is the same.
type checker struct {
	*History
	Breaches
	truth    *Ledger
	names    []string
	resolved []bool   // by bet: a resolve was sent
	where    []uint32 // by bet: its position, or 0
	// By the index of a record in truth:
	heads  []Head         // the market just before the next
	passed map[int][]Head // how it looked before each halt or resume in between
	acked  []Tick         // the first acknowledgement of it, or of a later one of its market
}

// checkSafety holds a history against the promises that must hold under every fault.
func checkSafety(h *History) Breaches {
	c := &checker{History: h, Breaches: Breaches{}, passed: map[int][]Head{}, truth: &h.Ledgers[0], names: h.marketNames(),
		resolved: make([]bool, len(h.Bets)), where: make([]uint32, len(h.Bets))}
	c.heads, c.acked = make([]Head, len(c.truth.Entries)), slices.Repeat([]Tick{never}, len(c.truth.Entries))
	for a := range h.Retries.all() {
		c.resolved[a.Bet] = c.resolved[a.Bet] || a.Kind == resolve
	}
	for m := range uint32(len(c.names)) {
		c.market(m)
	}
	c.answers()
	c.order()
	c.reads()
	owners := map[[2]uint64]string{}
	for _, s := range h.Sightings {
		key := [2]uint64{uint64(s.Shard), s.Epoch}
		if other, ok := owners[key]; ok && other != s.Owner {
			c.add("one-owner", "%s in epoch %d: %s and %s", shardName(s.Shard, h.Shards), s.Epoch, other, s.Owner)
		}
		owners[key] = s.Owner
	}
	if h.Trial != nil {
		c.trial()
	}
	return c.Breaches
}

// market replays one market's records.
func (c *checker) market(m uint32) {
	name, entries := c.names[m], c.truth.of(m)
	if !slices.Equal(entries, c.Ledgers[1].of(m)) {
		c.add("regions-agree", "%s", name)
	}
	var head Head
	var epoch uint64
	halts := halting{ahead: c.Crossings[m]}
	halts.pass(&head)
	changed, held, rules := map[uint32]bool{}, map[uint64]int64{}, c.Workload.rules(m)
	for i, e := range entries {
		if head.Position++; e.Position != head.Position {
			c.add("no-gaps", "%s has %d at %d", name, e.Position, head.Position)
		}
		if e.Epoch < epoch {
			c.add("epochs-rise", "%s at %d: %d after %d", name, e.Position, e.Epoch, epoch)
		}
		epoch = e.Epoch
		if i > 0 && e.DecidedAt < entries[i-1].DecidedAt {
			c.add("decided-at-rises", "%s at %d: %d µs back", name, e.Position, entries[i-1].DecidedAt-e.DecidedAt)
		}
		switch {
		case e.Class == creation && (i == 0 || c.late(m)) && e.Digest == rulesDigest(name, rules):
			if head.Status != 0 {
				c.add("exactly-once", "%s was created twice", name)
			}
			head.Status, head.Version = open, 1
			if at, ok := c.Created[m]; ok {
				c.acked[c.truth.Offsets[m]+i] = at
			}
		case e.Class == change && int(e.Key) < len(c.Changes) && c.Changes[e.Key].Market == m:
			if changed[e.Key] {
				c.add("exactly-once", "%s has change %d twice", name, e.Key)
			}
			changed[e.Key] = true
			asked := c.Changes[e.Key]
			leftAnother := asked.Asked == open && e.Outcome == accepted && e.Status == halted // change holds that to the truth.
			if e.Status != asked.Asked && !leftAnother || e.Named != asked.Named || e.Blanket {
				c.add("nothing-invented", "%s: %+v", name, e)
			}
			c.change(name, e, asked.Asked, &head, &halts.stops)
			halts.resumed = halts.resumed && e.Outcome != accepted
		case e.Class == betting && int(e.Key) < len(c.Bets) && c.Bets[e.Key].Market == m && c.Bets[e.Key].Sent != never:
			bettor := c.bettor(e.Key)
			if e.Outcome == accepted && head.Status == halted && halts.resumed {
				c.add("reopen-all-spares-traders", "%s: %+v", name, e)
			}
			c.decision(name, e, halts.shown(head), rules, held[bettor], i > 0 && e.DecidedAt == entries[i-1].DecidedAt)
			if head.Escrow += e.Liability; rules.MaxLiability > 0 {
				held[bettor] += e.Liability
			}
		default:
			c.add("nothing-invented", "%s: %+v", name, e)
		}
		if looks := halts.pass(&head); looks != nil {
			c.passed[c.truth.Offsets[m]+i] = looks
		}
		c.heads[c.truth.Offsets[m]+i] = halts.shown(head)
	}
	if _, made := c.Created[m]; head.Status == 0 && (made || !c.late(m)) {
		c.add("answer-is-in-ledger", "%s was created, and is not there", name)
	}
	for region, l := range c.Ledgers {
		if l.Heads[m] != halts.shown(head) {
			c.add("books-balance", "%s has %s as %+v, but its records make %+v", sites[region], name, l.Heads[m], head)
		}
	}
}

// change checks a change of status, and applies it.
func (c *checker) change(name string, e Entry, asked uint8, market *Head, stops *suspensions) {
	stale := e.Named != 0 && e.Named != market.Version
	if asked == open {
		stale = !stops.reopens(uint64(e.Named), uint64(market.Version))
	}
	against := map[pb.Reason]bool{
		pb.Reason_REASON_UNKNOWN_MARKET:  market.Status == 0,
		pb.Reason_REASON_MARKET_CLOSED:   market.Status == closed,
		pb.Reason_REASON_VERSION_CHANGED: stale,
	}
	before, right := *market, against[pb.Reason(e.Reason)]
	if e.Outcome == accepted {
		switch market.Status, market.Version = asked, market.Version+1; asked {
		case halted:
			stops.begin(uint64(market.Version))
		case open:
			market.Status = stops.end(uint64(e.Named))
		}
		right = !slices.Contains(slices.Collect(maps.Values(against)), true) && e.Version == market.Version && e.Status == market.Status
	}
	if !right {
		c.add("right-decision", "%s, being %+v: %+v", name, before, e)
	}
}

// decision checks that a bet's record is its only one, and is what the market's state called for.
func (c *checker) decision(name string, e Entry, market Head, rules *pb.Rules, held int64, repeatsTime bool) {
	if c.where[e.Key] != 0 {
		c.add("exactly-once", "%s has bet %d at %d and %d", name, e.Key, c.where[e.Key], market.Position)
	}
	c.where[e.Key] = market.Position
	terms := c.terms(e.Key)
	if e.Outcome == aborted {
		terms = nil
	}
	if e.Digest != digest(name, c.account(e.Key), c.requestID(e.Key), terms) {
		c.add("nothing-invented", "%s at %d has another key or other terms than were sent", name, e.Position)
	}
	notAfter, timed := c.notAfter(e.Key)
	late := timed && e.DecidedAt > notAfter // by the owner's own clock
	if c.Trial != nil && c.Trial.WrongClocks && repeatsTime {
		late = false // decidedAt may repeat a time that ran ahead, so only deadlines-hold can tell
	}
	version := c.Bets[e.Key].Version
	stale := version != 0 && version != market.Version
	var over [pb.Reason_REASON_ESCROW_FULL + 1]bool // the market's own limits
	if terms != nil && market.Status != 0 {
		over[pb.Reason_REASON_UNKNOWN_SELECTION] = terms.Selection > rules.Selections
		over[pb.Reason_REASON_BELOW_MIN_STAKE] = terms.Stake < rules.MinStake
		over[pb.Reason_REASON_ABOVE_MAX_STAKE] = rules.MaxStake > 0 && terms.Stake > rules.MaxStake
		over[pb.Reason_REASON_OVER_LIABILITY_CAP] = rules.MaxLiability > 0 && held+liability(terms) > rules.MaxLiability
	}
	right := false
	switch reason := pb.Reason(e.Reason); e.Outcome {
	case accepted:
		if market.Status != open {
			c.add("suspension-holds", "%s accepted a bet at %d", name, e.Position)
		}
		if i := slices.Index(over[:], true); i >= 0 {
			c.add("limits-hold", "%s at %d accepted {%v} despite %v, with %d held", name, e.Position, terms, pb.Reason(i), held)
		}
		right = !late && !stale && e.Liability == liability(terms)
	case rejected:
		byLimit := reason >= pb.Reason_REASON_UNKNOWN_SELECTION && int(reason) < len(over)
		if byLimit && !over[reason] {
			c.add("limits-hold", "%s at %d rejected {%v} with %v, with %d held", name, e.Position, terms, reason, held)
		}
		right = e.Liability == 0 && (byLimit || e.Reason == tooLate && timed && e.DecidedAt >= notAfter ||
			reason == pb.Reason_REASON_VERSION_CHANGED && stale ||
			reason == pb.Reason_REASON_UNKNOWN_MARKET && market.Status == 0 ||
			reason == pb.Reason_REASON_MARKET_CLOSED && market.Status == closed ||
			reason == pb.Reason_REASON_MARKET_SUSPENDED && market.Status == halted)
	case aborted:
		right = e.Liability == 0 && c.resolved[e.Key]
	}
	if !right {
		c.add("right-decision", "%s, being %+v: %+v", name, market, e)
	}
}

func (c *checker) holds(m uint32, e Entry) bool {
	entries := c.truth.of(m)
	return e.Position >= 1 && int(e.Position) <= len(entries) && entries[e.Position-1] == e
}

func (c *checker) answers() {
	acknowledged := func(m uint32, a *Answer) {
		if a.Kind != lookup && bits.OnesCount8(a.DurableIn) < 2 {
			c.add("two-sites", "%s: %+v", c.names[m], *a)
		}
		if a.Kind != lookup && c.Trial != nil && c.Trial.Never && a.DurableIn != 3 {
			c.add("both-regions-if-never", "%s: %+v", c.names[m], *a)
		}
		if !c.holds(m, a.Entry) {
			c.add("answer-is-in-ledger", "%s: %+v", c.names[m], *a)
			return
		}
		i := c.truth.Offsets[m] + int(a.Position) - 1
		c.acked[i] = min(c.acked[i], a.At)
	}
	for a := range c.Answers.all() {
		acknowledged(c.Bets[a.Bet].Market, a)
		if a.Class != betting || a.Key != a.Bet {
			c.add("answer-is-in-ledger", "bet %d got the record of another: %+v", a.Bet, *a)
		}
		if a.Kind == altered && a.Outcome != aborted {
			c.add("other-terms-refused", "%+v", *a)
		}
	}
	for i := range c.Changes {
		if ch := &c.Changes[i]; ch.At != never {
			acknowledged(ch.Market, &ch.Answer)
		}
	}
	for e := range c.Errors.all() {
		switch code := pb.ErrorCode(e.Code); {
		case code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE, code == pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED:
		case code == pb.ErrorCode_ERROR_CODE_ALREADY_EXISTS && e.Kind == altered:
		case code == pb.ErrorCode_ERROR_CODE_NOT_FOUND && e.Kind == lookup:
			c.add("lookup-finds-acknowledged", "%s at %s: %+v", c.names[c.Bets[e.Bet].Market], c.Nodes[e.Node].Name, *e)
		default:
			c.add("errors-are-retryable", "%+v", *e)
		}
	}
}

// order checks that nothing sent after an acknowledgement got in ahead of it. With the replay, that covers suspensions.
func (c *checker) order() {
	for m := range uint32(len(c.names)) {
		entries, acked := c.truth.of(m), c.acked[c.truth.Offsets[m]:c.truth.Offsets[m+1]]
		for i := len(entries) - 2; i >= 0; i-- {
			e, sent := entries[i], Tick(0)
			if e.Class == betting && int(e.Key) < len(c.Bets) {
				sent = c.Bets[e.Key].Sent
			} else if e.Class == change && int(e.Key) < len(c.Changes) {
				sent = c.Changes[e.Key].Sent
			}
			if acked[i+1] < sent {
				c.add("real-time-order", "%s at %d was sent at %d µs, and a later record acknowledged at %d", c.names[m], e.Position, sent, acked[i+1])
			}
			acked[i] = min(acked[i], acked[i+1])
		}
	}
}

func (c *checker) reads() {
	for r := range c.Reads.all() {
		name, entries, at := c.names[r.Market], c.truth.of(r.Market), int(r.Position)
		next := c.truth.Offsets[r.Market] + at
		if at == 0 && r.Owner && c.late(r.Market) && (len(entries) == 0 || c.acked[next] >= r.Sent) {
			continue // rightly not found
		}
		if r.Owner && (at == 0 || !r.Authoritative || at < len(entries) && c.acked[next] < r.Sent) {
			c.add("owner-read-is-fresh", "%s: %+v", name, *r)
		}
		if !r.Owner && (int(r.ServedBy) >= len(c.Nodes) || c.Nodes[r.ServedBy].Site != c.Nodes[r.Node].Site) {
			c.add("local-read-is-local", "%s: %+v", name, *r)
		}
		if at == 0 || at > len(entries) || c.heads[next-1] != r.Head && !slices.Contains(c.passed[next-1], r.Head) ||
			r.After < r.Position && r.Page != entries[r.After] || r.After >= r.Position && r.Page != (Entry{}) {
			c.add("read-is-a-prefix", "%s: %+v", name, *r)
		} else if r.Epoch < entries[at-1].Epoch {
			c.add("read-states-epoch", "%s: %+v", name, *r)
		}
	}
}

// checkRestored holds the ledgers of a restored cluster against the history of the one that was backed up.
func checkRestored(h *History, restored []Ledger, before Tick) Breaches {
	b := Breaches{}
	for region := range restored {
		l, kept := &restored[region], make([]int, h.Markets)
		for m := range uint32(h.Markets) {
			got, old := l.of(m), h.Ledgers[0].of(m)
			if l.Heads[m].Status == open {
				b.add("restore-suspends", "market %d is open in %s", m, sites[region])
			}
			if kept[m] = len(got); len(got) > len(old) || !slices.Equal(got, old[:len(got)]) {
				b.add("restore-is-a-prefix", "market %d in %s", m, sites[region])
			}
		}
		for a := range h.Answers.all() {
			if a.At < before && int(a.Position) > kept[h.Bets[a.Bet].Market] {
				b.add("backup-is-whole", "%+v", *a)
			}
		}
	}
	return b
}
