package line

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// These have the drills' traffic, of which five twelfths are on one market. Half of the capacity is the usual load.

const sharedCapacity = 48_000

func mixed(rate int) (hot, rest *client) {
	return bets(rate * 5 / 12).onOneMarket(), bets(rate * 7 / 12)
}

func shardsTakingTurns() *model {
	m := newModel(sharedCapacity, usualPath)
	m.byShard = true
	hot, rest := mixed(sharedCapacity / 2)
	m.run(time.Second, hot, rest)
	return m
}

func TestAFifthOverCapacityIsSpreadOverTheShards(t *testing.T) {
	known := knownissue.Open(t, "the-busiest-shard-bears-an-overload")
	m := shardsTakingTurns()
	hot, rest := mixed(sharedCapacity * 6 / 5)
	m.run(5*time.Second, hot, rest)
	m.run(3*time.Second, bets(sharedCapacity*5/24).onOneMarket(), bets(sharedCapacity*7/24))
	m.drain()
	if hot.decided < hot.offered || hot.longest > 1500*ms {
		known.Miss(hot.decided > hot.offered*9/10 && hot.longest < 2100*ms, "%v", hot)
	}
}

func TestAFloodOnEveryShardLeavesAnotherTokensHotMarketInTime(t *testing.T) {
	known := knownissue.Open(t, "the-busiest-shard-bears-an-overload")
	m := shardsTakingTurns()
	hot, rest := mixed(sharedCapacity / 2)
	m.run(5*time.Second, hot, rest, bets(sharedCapacity*5/2).byAnother())
	m.drain()
	if !hot.nearlyAllInTime() {
		known.Miss(hot.decided > hot.offered/3 && hot.longest < 3200*ms, "%v", hot)
	}
}
