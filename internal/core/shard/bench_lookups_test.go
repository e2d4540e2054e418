package shard_test

import (
	"strconv"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// BenchmarkOldKeys times an owner's work for requests that each need a search of the disk, on a
// market with as many bets and payouts as there are requests. Set the size with -benchtime, such as 600000x.
func BenchmarkOldKeys(b *testing.B) {
	b.Run("retry", func(b *testing.B) { benchmarkOldKeys(b, nthBet) })
	b.Run("reversal", func(b *testing.B) { benchmarkOldKeys(b, nthReversal) })
}

func benchmarkOldKeys(b *testing.B, timed func(int) schema.Request) {
	const perTurn = 512
	c := newBenchCluster(b, 1)
	owner := c.nodes[0]
	send := func(count int, nth func(int) schema.Request) {
		for n := range count {
			if owner.call(0, nth(n)); n%perTurn == perTurn-1 {
				c.turn()
			}
		}
		c.finish()
	}
	send(1, func(int) schema.Request {
		return schema.Request{Op: schema.Create, Key: schema.Key{Market: final}, Rules: schema.Rules{Selections: 8}}
	})
	send(b.N, nthBet)
	send(b.N, nthPayout)
	owner.spent, owner.reading = 0, 0
	b.ResetTimer()
	send(b.N, timed)
	b.ReportMetric(float64(owner.spent-owner.reading)/float64(b.N), "owner-ns/op")
	b.ReportMetric(float64(owner.reading)/float64(b.N), "owner-jobs-ns/op")
}

const final = "north.final"

func nthKey(n int, kind schema.Kind) schema.Key {
	id := strconv.Itoa(n)
	return schema.Key{Market: final, Account: "a" + id, RequestID: "0123456789abcdef-" + id, Tagged: kind}
}

func nthBet(n int) schema.Request {
	return schema.Request{Op: schema.Place, Key: nthKey(n, 0), Bet: schema.Bet{Selection: 3, Side: schema.Back, Price: 250, Stake: 1000}}
}

func nthPayout(n int) schema.Request {
	return schema.Request{Op: schema.PayOut, Key: nthKey(n, schema.KindPayout), Amount: 1000}
}

func nthReversal(n int) schema.Request {
	key := nthKey(n, schema.KindReversal)
	return schema.Request{Op: schema.ReversePayout, Key: key, BetRequestID: key.RequestID}
}
