package line

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestACancelStaysBehindItsBetThoughItsMarketChangesQueues(t *testing.T) {
	const bet, cancel = 1, 2
	// Each is a number of bets on the cancel's market, or if negative on many others. Then so many others turn busy in turn.
	for name, story := range map[string]struct{ before, between, runs int }{
		"it turns busy":                  {-20_000, 100, 0},
		"it turns quiet":                 {20_000, -2 * mostLead, 0},
		"it turns busy, and others move": {-17_000, 100, 2 * mostMoved},
	} {
		l, label := New(1), call.Label{Class: call.Class{Priority: call.Ordinary}}
		l.SetWays(func(int) Way { return Way{Owner: 1, Path: usualPath} })
		join := func(op schema.Op, market int, tag uint64) {
			sent := call.Call{Ticket: call.Ticket{Tag: tag}}
			sent.Request.Op, sent.Request.Market = op, modelMarkets[market]
			if why := l.Join(&sent, label, false); why != nil {
				t.Fatal(why)
			}
		}
		others := func(bets int) {
			for range bets {
				join(schema.Place, 0, 0)
			}
			for i := range -bets {
				join(schema.Place, 1+i%1000, 0)
			}
		}
		others(story.before)
		join(schema.Place, 0, bet)
		others(story.between)
		for run := range story.runs {
			others(leastLead / 2) // It stays busy.
			for range leastLead + 8 {
				join(schema.Place, 1+run, 0)
			}
			others(-leastLead / 4)
		}
		join(schema.Cancel, 0, cancel)

		// A replica may take two queues in either order, so the cancel may leave only after the bet has its answer.
		var betLeft, cancelLeft time.Duration
		for now := ms; cancelLeft == 0 && now < Patience; now += usualPath {
			var replies []call.Reply
			for _, slab := range l.Advance(now, nil, nil) {
				for ref := range slab.All() {
					replies = append(replies, call.Reply{Ticket: ref.Ticket()})
				}
			}
			if slices.ContainsFunc(replies, func(r call.Reply) bool { return r.Tag == bet }) {
				betLeft = now
			}
			if slices.ContainsFunc(replies, func(r call.Reply) bool { return r.Tag == cancel }) {
				cancelLeft = now
			}
			l.Answered(now+usualPath, replies)
		}
		if betLeft == 0 || cancelLeft <= betLeft {
			t.Errorf("%s: the bet left at %v, and its cancel at %v", name, betLeft, cancelLeft)
		}
	}
}
