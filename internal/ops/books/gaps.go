package books

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// route is one way that money takes between two shards.
type route struct {
	accounts, markets topology.ShardID
	back              bool // Releases, payouts and reversals take it, and not stakes.
}

// sender returns the shard that keeps the route's transfers open until they have arrived.
func (r route) sender() topology.ShardID {
	if r.back {
		return r.markets
	}
	return r.accounts
}

// half is what one record does to a transfer.
type half struct {
	route
	flow schema.Flow // Of that transfer alone. Its hash serves as the transfer's name.
	sent int64       // 1 if it puts the money on its way, and -1 if it takes the money in.
}

// halfOf takes a key of the market's, and what happened to its transfer.
func halfOf(key schema.Key, amount, sent int64, shardsPerHome int) half {
	h := half{flow: schema.FlowOf(&schema.Record{Key: key, Amount: amount}), sent: sent}
	h.accounts, _ = topology.ShardOf(key.Account, shardsPerHome)
	h.markets, _ = topology.ShardOf(key.Market, shardsPerHome)
	h.back = key.Kind() != schema.KindBet
	return h
}

// gaps holds what has been sent less what has been received, for each route on which the two differ.
type gaps map[route]schema.Flow

func gapsBetween(shards map[topology.ShardID]*ledger.Books) gaps {
	g := gaps{}
	for id, books := range shards {
		for other, f := range books.Flows {
			g.add(route{accounts: id, markets: other}, f.Debits, 1)
			g.add(route{accounts: other, markets: id}, f.Stakes, -1)
			g.add(route{accounts: other, markets: id, back: true}, f.Draws, 1)
			g.add(route{accounts: id, markets: other, back: true}, f.Credits, -1)
		}
	}
	return g
}

func (g gaps) add(r route, f schema.Flow, times int64) {
	was, n := g[r], uint64(times)
	g[r] = schema.Flow{Count: was.Count + n*f.Count, Sum: was.Sum + n*f.Sum, Hash: was.Hash + n*f.Hash}
	if g[r] == (schema.Flow{}) {
		delete(g, r)
	}
}
