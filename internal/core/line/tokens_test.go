package line

import (
	"testing"
	"time"
)

// smallNode is what each of eight nodes answers, if all their writes are for one hot market.
const smallNode = 20_000

// besideASurge returns a token's writes from the moment at which another offers three times the capacity. That leaves some percent of it.
func besideASurge(capacity, rate, percentLeft int) *client {
	m := newModel(capacity, 45*ms)
	m.run(2*time.Second, bets(rate))
	m.capacity = capacity * percentLeft / 100
	usual := bets(rate).with(keepingToCredits)
	m.run(6*time.Second, bets(3*capacity).byAnother(), usual)
	m.drain()
	return usual
}

func TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode(t *testing.T) {
	t.Parallel()
	wantNearlyAll(t, besideASurge(smallNode, smallNode/4, 100))
}

func TestACostlySurgeLeavesALargeTokensWritesInTimeOnASmallNode(t *testing.T) {
	t.Parallel()
	wantNearlyAll(t, besideASurge(smallNode, smallNode*2/5, 80))
	wantAll(t, besideASurge(smallNode, smallNode/2, 80), Longest)
}

func TestATokenThatNeedsMostOfTheCapacityKeepsHalfInAnothersSurge(t *testing.T) {
	t.Parallel()
	const capacity = 50_000
	m := newModel(capacity, 45*ms)
	usual := m.run(5*time.Second, bets(capacity*4/5).with(keepingToCredits))
	before := usual.decided
	flood := m.run(10*time.Second, bets(6*capacity).byAnother().with(keepingToCredits), usual)
	if usual.decided-before < 10*capacity/2 || usual.refused+usual.expired > 0 || flood.decided < capacity {
		t.Errorf("%d of its writes were decided in the surge. In all: %v; the flood: %v", usual.decided-before, usual, flood)
	}
}

func TestTheUsualTokensOwnSurgeLeavesRoomForANewOne(t *testing.T) {
	t.Parallel()
	m := newModel(50_000, 45*ms)
	m.run(5*time.Second, bets(20_000))
	newcomer := bets(15_000).byAnother().with(keepingToCredits)
	m.run(10*time.Second, bets(300_000).with(keepingToCredits), newcomer)
	m.drain()
	wantAll(t, newcomer, inTime)
}
