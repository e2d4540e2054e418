package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// knowledge is everything that clients have sent and been told.
type knowledge struct {
	keys    map[ledger.Key]*keyStory
	markets map[string]*marketStory
}

type keyStory struct {
	sent   []ledger.Request // The different writes under the key.
	floor  uint64           // The market's newest known position when the first was sent.
	record *ledger.Record
}

type marketStory struct {
	records map[uint64]*ledger.Record // By position.
	newest  uint64
	version uint64        // The highest in any record that was shown.
	views   []ledger.View // Held against the records at the end, when all are known.
}

func (k *knowledge) market(id string) *marketStory {
	if k.markets[id] == nil {
		k.markets[id] = &marketStory{records: map[uint64]*ledger.Record{}}
	}
	return k.markets[id]
}

func (ref *referee) sawCall(c *call) {
	c.floor = ref.market(c.Market).newest
	key := ref.keys[c.Key]
	c.keyKnown = key != nil && key.record != nil
	if !c.Op.Writes() {
		return
	}
	if key == nil {
		key = &keyStory{floor: c.floor}
		ref.keys[c.Key] = key
	}
	if !slices.Contains(key.sent, c.Request) {
		key.sent = append(key.sent, c.Request)
	}
}

func (ref *referee) sawAnswer(c *call, a *shard.Answer) {
	const linearizable = "owner reads are linearizable"
	if a.Code == shard.Overloaded {
		ref.reach(BetRefused)
	}
	if strings.Contains(a.Detail, "notAfter") {
		ref.reach(ClockOutvoted)
	}
	if a.Code == shard.Unavailable || a.Code == shard.Overloaded {
		return
	}
	if !c.to.vouchedFor() {
		ref.fail("the unvouched stay silent", "%v answers %v", c.to, c)
	}
	switch {
	case a.Code == shard.Conflict:
		if !slices.ContainsFunc(ref.keys[c.Key].sent, func(other ledger.Request) bool { return other.Op == c.Op && other.Bet != c.Bet }) {
			ref.fail("answers fit their calls", "%v finds a conflict for %v, which was never sent with other terms", c.to, c)
		}
	case a.Code == shard.NotFound:
		if c.Op.Writes() || !c.Local && (c.keyKnown || c.Op == ledger.Read && c.floor > 0) {
			ref.fail(linearizable, "%v finds nothing for %v", c.to, c)
		}
	case c.Op == ledger.Read:
		if !c.Local && (!a.Reading.Authoritative || a.Reading.Position < c.floor) {
			ref.fail(linearizable, "%v shows %s at position %d, after a client saw %d", c.to, c.Market, a.Reading.Position, c.floor)
		}
		ref.sawView(c, a.Reading.View)
	default:
		rec := a.Record
		if rec.Key != c.Key || a.DurableIn == 0 || c.Op == ledger.Place && rec.Outcome != ledger.Aborted && rec.Bet != c.Bet {
			ref.fail("answers fit their calls", "%v answers %v with %+v", c.to, c, rec)
		}
		ref.checkDurable(c.to, &rec, a.DurableIn)
		ref.sawRecord(c.to, &rec)
		ref.moment(c.to.node, answered)
	}
}

func (ref *referee) sawView(c *call, view ledger.View) {
	if want := min(view.Position-min(view.Position, c.After), uint64(c.Limit)); uint64(len(view.Records)) != want {
		ref.fail("answers fit their calls", "%v gives %d records for %v, not %d", c.to, len(view.Records), c, want)
	}
	for i := range view.Records {
		rec := &view.Records[i]
		if rec.Market != c.Market || rec.Position != c.After+1+uint64(i) {
			ref.fail("answers fit their calls", "%v gives %+v as record %d after %d", c.to, *rec, i+1, c.After)
		}
		ref.checkDurable(c.to, rec, 0)
		ref.sawRecord(c.to, rec)
	}
	m := ref.market(c.Market)
	view.Records = nil
	m.newest, m.views = max(m.newest, view.Position), append(m.views, view)
}

func (ref *referee) sawRecord(r *replica, rec *ledger.Record) {
	key, m := ref.keys[rec.Key], ref.market(rec.Market)
	switch {
	case key == nil || !slices.ContainsFunc(key.sent, func(req ledger.Request) bool { return askedFor(&req, rec) }):
		ref.fail("answers fit their calls", "%v shows %+v, which nobody asked for", r, *rec)
	case key.record != nil && *key.record == *rec:
	case key.record != nil && key.record.Outcome == ledger.Aborted:
		ref.fail("an aborted key stays aborted", "%v shows %+v", r, *rec)
	case key.record != nil:
		ref.fail("one record per key", "%v shows %+v, after a client saw %+v", r, *rec, *key.record)
	case m.records[rec.Position] != nil:
		ref.fail("one record per position", "%v shows %+v, after a client saw %+v", r, *rec, *m.records[rec.Position])
	case rec.Position <= key.floor:
		// With checkBooks, this keeps out any bet sent after a suspension was acknowledged.
		ref.fail("records follow what was acknowledged before them", "%v shows %+v, first sent after a client saw position %d", r, *rec, key.floor)
	default:
		ref.checkDeadline(r, key, rec)
		key.record, m.records[rec.Position], m.newest = rec, rec, max(m.newest, rec.Position)
		m.version = max(m.version, rec.Version)
	}
}

// clearMargin is further than any deadline may be misjudged, and less than a wild clock is wrong.
const clearMargin = 20 * time.Minute

// checkDeadline holds a verdict on notAfter against true time, unless so many clocks
// have been wild that they could have outvoted the rest.
func (ref *referee) checkDeadline(r *replica, key *keyStory, rec *ledger.Record) {
	i := slices.IndexFunc(key.sent, func(req ledger.Request) bool { return askedFor(&req, rec) })
	if key.sent[i].NotAfter == 0 || len(ref.where(func(n *node) bool { return n.clock.wasWild })) > len(ref.founders)/2 {
		return
	}
	left := time.Duration(key.sent[i].NotAfter-wallAtStart)*time.Microsecond - ref.now
	if rec.Outcome == ledger.Accepted && left < -clearMargin/2 || rec.Reason == ledger.TooLate && left > clearMargin/2 {
		ref.fail("deadlines are judged by an agreed clock", "%v shows %+v, with %v left", r, *rec, left)
	}
}

func askedFor(req *ledger.Request, rec *ledger.Record) bool {
	return (req.Op == ledger.Resolve) == (rec.Outcome == ledger.Aborted) && req.Bet == rec.Bet && req.Rules == rec.Rules &&
		(req.Op != ledger.SetStatus || req.Status == rec.Status && req.MarketVersion == rec.MarketVersion)
}

// checkBooks adds a market up from its records, once a final read has shown them
// all, and holds every view that was ever served against the result.
func (ref *referee) checkBooks(market string) {
	m := ref.market(market)
	books := make([]ledger.View, m.newest+1) // As of each position.
	held := map[string]int64{}
	for position := uint64(1); position <= m.newest; position++ {
		rec, book := m.records[position], books[position-1]
		switch {
		case rec == nil:
			ref.fail("nothing acknowledged is lost", "%s has no record at position %d", market, position)
			return
		case position > 1 && rec.Epoch < m.records[position-1].Epoch:
			ref.fail("epochs never go back", "%+v follows a record of a later epoch", *rec)
		case rec.Outcome != ledger.Accepted:
		case rec.MarketVersion != 0 && rec.MarketVersion != book.Version:
			ref.fail("no bet gets into a suspended market", "%+v changed version %d", *rec, book.Version)
		case rec.Account == "":
			book.Status, book.Version = rec.Status, book.Version+1
			if rec.RequestID == "" {
				book.Rules = rec.Rules
			}
		case book.Status != ledger.Open:
			ref.fail("no bet gets into a suspended market", "%+v", *rec)
		default:
			book.Escrow += rec.Liability
			if held[rec.Account] += rec.Liability; book.Rules.MaxLiability != 0 && held[rec.Account] > book.Rules.MaxLiability {
				ref.fail("the books balance", "%+v takes its account over the cap", *rec)
			}
		}
		books[position] = book
	}
	for _, v := range m.views {
		if b := books[v.Position]; v.Status != b.Status || v.Version != b.Version || v.Escrow != b.Escrow || v.Rules != b.Rules {
			ref.fail("the books balance", "%s was shown as %+v, and its records add up to %+v", market, v, b)
		}
	}
}

// writeOff forgets what a recovery gave up, in the runs in which an operator
// knowingly goes on without the only nodes that hold some records.
func (ref *referee) writeOff(heir *replica) {
	if !slices.ContainsFunc(ref.nodes, func(n *node) bool { return n.givenUp }) {
		return
	}
	ref.shown = slices.DeleteFunc(ref.shown, func(s shown) bool { return !heir.written.holds(s.Point) })
	for _, m := range ref.markets {
		m.newest, m.version = 0, 0
		maps.DeleteFunc(m.records, func(position uint64, rec *ledger.Record) bool {
			if heir.written.holds(ref.homes[decision{rec.Key, rec.Epoch}]) {
				m.newest, m.version = max(m.newest, position), max(m.version, rec.Version)
				return false
			}
			ref.reach(RecordGivenUp)
			ref.keys[rec.Key].record = nil
			return true
		})
		m.views = slices.DeleteFunc(m.views, func(v ledger.View) bool { return v.Position > m.newest })
	}
	for id, key := range ref.keys {
		key.floor = min(key.floor, ref.market(id.Market).newest)
	}
}
