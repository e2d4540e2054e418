package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The registry's owner needs a second for each page, so to read its whole market would take twice amendTimeout.
func TestAChangeIsMadeHoweverLongTheLogIs(t *testing.T) {
	n, noted := &Node{registrar: *newTestRegistrar(new(fakeDisk))}, registry.Change{Kind: registry.Noted}
	g := &n.registrar
	n.cfg, n.neighbors = g.cfg, *g.neighbors
	n.cfg.ShardsPerRegion = 1
	n.amender = amender{registrar: g, router: &router{routes: make([]route, n.cfg.slotOfMarket(registry.Market)+1)}}

	var records []schema.Record
	add := func(note string) *schema.Record {
		position := uint64(len(records) + 1)
		records = append(records, schema.Record{Key: noteKey, Position: position, Version: position, Epoch: 1, Outcome: schema.Accepted, Note: note})
		return &records[position-1]
	}
	lengthen := func() { // Other nodes make these changes, and pass their copy on.
		r := g.newest
		for range 2 * changesPerRead * int(amendTimeout/time.Second) {
			entry, _, _ := registry.EntryOf(add(g.founding().Note(noted)))
			r = r.After(entry)
		}
		g.adopt(r)
		finishJobs(g.out)
	}

	answer := func(req schema.Request) (a call.Answer, took time.Duration) {
		length := uint64(len(records))
		if req.Op == schema.Read {
			page := records[min(req.After, length):min(req.After+uint64(req.Limit), length)]
			return call.Answer{Reading: &call.Reading{Epoch: 1, View: schema.View{Position: length, Version: length, Records: page}}}, time.Second
		}
		if req.MarketVersion == length {
			a.Record = ledgertest.Pack(*add(req.Note))
		}
		return a, 0
	}
	for range 2 {
		lengthen()
		var outcomes []error
		before, limit := len(records), n.now.Mono.Add(2*amendTimeout)
		n.Amend(noted, func(err error) { outcomes = append(outcomes, err) })
		for len(outcomes) == 0 && n.now.Mono < limit {
			for _, c := range g.asker.takeCalls() {
				a, took := answer(c.Request)
				g.asker.now = g.asker.now.Add(took)
				c.Caller.Answer(c.Tag, &a)
			}
			g.asker.now = g.asker.now.Add(tickEvery)
			n.now.Mono = g.asker.now
			g.asker.fireTimers()
			finishJobs(g.out)
		}
		if len(outcomes) != 1 || outcomes[0] != nil || len(records) != before+1 {
			t.Fatalf("it ended with %v, and wrote %d records", outcomes, len(records)-before)
		}
	}
}
