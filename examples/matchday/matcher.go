package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/client"
)

// maxMoves bounds the releases, payouts and reversals that a matcher has in flight.
const maxMoves = 20_000

// follow runs a matcher until every market is settled, and returns its books.
//
// Both matchers send all that their books ask for, and each key is decided once. So neither needs to know whether
// the other is alive, and one that restarts reads the feed again. If they disagreed on an amount, one would get ErrConflict.
func (d *day) follow(ctx context.Context, homeward *client.Client) map[string]*book {
	inFlight := make(chan struct{}, maxMoves)
	move := func(request client.Request) {
		inFlight <- struct{}{}
		d.send(homeward, request, func(r *client.Record) {
			if <-inFlight; r.GetOutcome() != client.Accepted {
				d.fail(fmt.Errorf("%+v was not accepted: %v", request, r))
			}
		})
	}
	books := map[string]*book{}
	for _, m := range d.markets {
		books[m.id] = newBook(m.id, d.house(), m.delay, move)
	}
	for page, err := range homeward.ReadFeed(ctx, client.Feed{Prefix: d.prefix(), AllKinds: true, Follow: true}) {
		if err != nil {
			d.fail(err)
			break
		}
		for _, r := range page.Records {
			books[r.Market].apply(r)
		}
		if !slices.ContainsFunc(d.markets, func(m market) bool { return !books[m.id].hasPaid(m.results) }) {
			break
		}
	}
	return books
}

func sameMatch(a, b match) bool {
	return a.back.bettor == b.back.bettor && a.lay.bettor == b.lay.bettor && a.stake == b.stake
}
