package main

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// Lives is all that the case later-lives sent and got back.
type Lives struct {
	Exchanges []*Exchange
	Readings  []*Reading
	Sieves    []*Sieve
	Created   map[string]*pb.Market
	Voids     map[string]bool        // the markets that `market void` was run on, and whether it exited 0
	Pages     []*pb.ReadFeedResponse // the final ledger
}

// livesChecker holds Lives against the promises.
type livesChecker struct {
	*Lives
	Breaches
	tried     map[string]bool
	asked     map[Key][]*Exchange
	abortable map[Key]bool // it was resolved, or a cancel or a release named it
	ledger    map[Key]*pb.Record
	markets   map[string]*replayed
}

func checkLives(h *Lives) (breaches Breaches, tried []string) {
	c := &livesChecker{h, Breaches{}, map[string]bool{}, map[Key][]*Exchange{}, map[Key]bool{}, map[Key]*pb.Record{}, map[string]*replayed{}}
	for _, e := range h.Exchanges {
		if e.How == resolve {
			c.abortable[fullKey(e.Ask)] = true
		} else if e.How == place {
			c.abortable[betKey(e.Ask)] = true
		}
		c.asked[fullKey(e.Ask)] = append(c.asked[fullKey(e.Ask)], e)
	}
	c.replay()
	for key, exchanges := range c.asked {
		c.answers(c.ledger[key], exchanges)
	}
	for id, m := range c.markets {
		c.origins(m)
		if c.Voids[id] {
			c.expect("void-releases-everything", m.status == closed && m.Escrow == 0 && m.PaidOut == 0, "%s ends as %+v", id, m.Standing)
		}
	}
	for _, r := range h.Readings {
		c.reading(r)
	}
	c.sieves()
	return c.Breaches, slices.Sorted(maps.Keys(c.tried))
}

func (c *livesChecker) expect(rule string, so bool, format string, args ...any) bool {
	if c.tried[rule] = true; !so {
		c.add(rule, format, args...)
	}
	return so
}

// repeats says whether a record has the terms and conditions of a request.
func repeats(r, ask *pb.Record) bool {
	terms := proto.CloneOf(r)
	terms.Position, terms.Epoch, terms.DecidedAt, terms.AskedBy, terms.Rebuilt = 0, 0, nil, "", false
	terms.Outcome, terms.Reason, terms.Liability, terms.Remaining, terms.Version = 0, 0, 0, 0, 0
	if tookTheRest := r.Kind == kindRelease && uint8(r.Outcome) == accepted && r.Remaining == 0; tookTheRest && ask.Amount == 0 {
		terms.Amount = 0
	}
	if r.Kind == kindReversal { // Its amount is its payout's.
		terms.Amount = 0
	}
	if r.Amendment != nil {
		terms.Status = 0
	}
	return proto.Equal(terms, ask)
}

// answers checks all that was said about one key.
func (c *livesChecker) answers(r *pb.Record, exchanges []*Exchange) {
	var winner *pb.Record // the request whose terms got the record
	acked := never
	for _, e := range exchanges {
		if e.Code != success || !c.expect("answer-is-in-ledger", r != nil && proto.Equal(e.Record, r), "%+v, and the ledger has {%v}", e, r) || e.How == lookup {
			continue
		}
		acked = min(acked, e.At)
		c.expect("two-sites", bits.OnesCount8(siteBits(e.DurableIn)) >= 2, "%+v", e)
		if e.How == place && uint8(r.Outcome) != aborted {
			c.expect("other-terms-refused", repeats(r, e.Ask) && (winner == nil || proto.Equal(winner, e.Ask)), "%+v", e)
			winner = e.Ask
		}
	}
	if m := c.markets[r.GetMarket()]; m != nil && int(r.Position) <= len(m.acked) {
		m.acked[r.Position-1] = acked
	}
	for _, e := range exchanges {
		switch {
		case e.Code == "already_exists":
			hasRival := r != nil && slices.ContainsFunc(exchanges, func(other *Exchange) bool { return !proto.Equal(other.Ask, e.Ask) && repeats(r, other.Ask) })
			c.expect("errors-are-retryable", hasRival && !proto.Equal(winner, e.Ask), "%+v, and the ledger has {%v}", e, r)
		case e.How == lookup && !undecided(e.Code):
			c.expect("lookup-finds-acknowledged", e.Code == success || e.Code == "not_found" && e.Sent <= acked, "%+v", e)
		default:
			c.expect("errors-are-retryable", e.Code == success || undecided(e.Code), "%+v", e)
		}
	}
}

// firstSent is zero for a record that no request of its own may have caused.
func (c *livesChecker) firstSent(r *pb.Record) Tick {
	exchanges := c.asked[fullKey(r)]
	if len(exchanges) == 0 || uint8(r.Outcome) == aborted {
		return 0
	}
	return slices.MinFunc(exchanges, func(a, b *Exchange) int { return int(a.Sent) - int(b.Sent) }).Sent
}

// origins checks that each of a market's records was asked for, and not after a later one had been acknowledged.
func (c *livesChecker) origins(m *replayed) {
	later := never
	for i, r := range slices.Backward(m.records) {
		c.expect("real-time-order", c.firstSent(r) <= later, "{%v} was sent at %d µs, and a later record acknowledged at %d", r, c.firstSent(r), later)
		later = min(later, m.acked[i])
		m.acked[i] = later

		asked := slices.ContainsFunc(c.asked[fullKey(r)], func(e *Exchange) bool { return e.How == place && repeats(r, e.Ask) })
		if want := c.Created[r.Market]; r.Rules != nil {
			asked = r.Status == want.GetStatus() && proto.Equal(r.Rules, &pb.Rules{Selections: want.Selections, MaxLiability: want.MaxLiability})
		}
		_, voiding := c.Voids[r.Market]
		byCommand := voiding && (r.WholeMarket || uint8(r.Status) == closed)
		c.expect("nothing-invented", asked || byCommand || uint8(r.Outcome) == aborted, "{%v}", r)
	}
}

func (c *livesChecker) reading(r *Reading) {
	m := c.markets[r.In.Market]
	if m == nil || undecided(r.Code) {
		return
	}
	page := func(end int) []*pb.Record {
		return m.records[min(int(r.In.After), end):min(int(r.In.After)+int(r.In.Limit), end)]
	}
	if r.Code == refusal {
		c.expect("no-kind-passes-for-a-bet", !r.In.AllKinds && slices.ContainsFunc(page(len(m.records)), needsAllKinds), "%+v was refused for nothing", r)
		return
	}
	at := int(r.Out.Position)
	if r.In.Consistency != pb.Consistency_CONSISTENCY_LOCAL {
		c.expect("owner-read-is-fresh", at >= len(m.acked) || m.acked[at] >= r.Sent, "%+v", r)
	}
	if r.Code == "not_found" || !c.expect("read-is-a-prefix", r.Code == success && at > 0 && at <= len(m.records), "%+v", r) {
		return
	}
	same := slices.EqualFunc(r.Out.Records, page(at), func(a, b *pb.Record) bool { return proto.Equal(a, b) })
	c.expect("read-is-a-prefix", same, "%s gave other records for {%v}", r.Out.ServedBy, r.In)
	c.expect("no-kind-passes-for-a-bet", r.In.AllKinds || !slices.ContainsFunc(r.Out.Records, needsAllKinds), "%+v", r)
	want := m.standings[at-1]
	c.expect("books-balance", r.Out.Escrow == want.Escrow && r.Out.PaidOut == want.PaidOut,
		"%s has %s at %d with %d in escrow and %d paid out, but its records make %+v", r.Out.ServedBy, r.In.Market, at, r.Out.Escrow, r.Out.PaidOut, want)
	c.expect("amendments-hold", proto.Equal(r.Out.Rules, want.Rules), "%s has %s at %d under {%v}, but its records make {%v}", r.Out.ServedBy, r.In.Market, at, r.Out.Rules, want.Rules)
}

// sieves checks the readers of the feed, each of which has read to its end.
func (c *livesChecker) sieves() {
	parts := map[string]int{} // that had each market
	for _, s := range c.Sieves {
		filter := &pb.ReadFeedRequest{Prefix: s.Prefix, Part: s.Part, Parts: s.Parts, FromNow: s.FromNow}
		first, last := map[string]int{}, map[string]int{}
		for i, seen := range s.Records {
			m, at := c.markets[seen.Market], int(seen.Position)
			if !c.expect("feed-matches-ledger", m != nil && at <= len(m.records) && seenOf(m.records[at-1]) == seen, "{%v} gave %+v", filter, seen) {
				continue
			}
			if first[seen.Market] == 0 {
				first[seen.Market], last[seen.Market] = at, at-1
			}
			c.expect("feed-has-no-gap", at == last[seen.Market]+1, "{%v} gave %+v after %d", filter, seen, last[seen.Market])
			c.expect("no-kind-passes-for-a-bet", i >= s.Unaware || !needsAllKinds(m.records[at-1]), "{%v} gave {%v}", filter, m.records[at-1])
			last[seen.Market] = at
		}
		for id, m := range c.markets {
			has := first[id] > 0
			parts[id] += count(has && s.Parts > 0)
			if !strings.HasPrefix(id, s.Prefix) || s.Parts > 0 && !has {
				c.expect("filters-hold", !has, "{%v} gave %s", filter, id)
				continue
			}
			skipped := len(m.records)
			if has {
				skipped = first[id] - 1
			}
			c.expect("feed-is-whole", (skipped == 0 || s.FromNow) && (!has || last[id] == len(m.records)), "{%v} gave %s from %d to %d of %d", filter, id, first[id], last[id], len(m.records))
			if s.FromNow {
				c.expect("from-now-is-now", !has || m.acked[skipped] >= s.Called, "called at %d µs, it gave %s at %d, which had been acknowledged", s.Called, id, first[id])
				missed := slices.IndexFunc(m.records[:skipped], func(r *pb.Record) bool { return c.firstSent(r) > s.Answered })
				c.expect("from-now-is-now", missed < 0, "answered at %d µs, it left out %s at %d, which was sent later", s.Answered, id, missed+1)
			}
		}
	}
	for id := range c.markets {
		c.expect("filters-hold", parts[id] == 1, "%s is in %d parts", id, parts[id])
	}
}
