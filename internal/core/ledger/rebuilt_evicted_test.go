package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A rebuilt payout or release may overdraw the funded escrow of a market that has left memory. Its record says nothing
// of the plain escrow. A follower, which applies it without reading the market back, must not take that for zero.
func TestARebuiltDrawOnAnEvictedMarketKeepsItsPlainEscrow(t *testing.T) {
	const (
		rebuiltPayout = iota
		rebuiltRelease
		plainPayout
		rebuiltReversal
		aging
		restart
		steps
	)
	for story := range steps * steps * steps * steps {
		owner, follower := newEmptyOwner(t, 0), newEmptyOwner(t, 0)
		follow := func() {
			follower.DropDraft()
			for _, batch := range owner.log[len(follower.log):] {
				follower.commit(batch)
			}
		}
		ask := func(req schema.Request, rebuilt bool) {
			req.Rebuilt = rebuilt
			owner.ask(req)
			follow()
		}
		age := func() {
			owner.commit(nil)
			follow()
			follower.age()
			for len(owner.log) < len(follower.log) {
				owner.commit(nil)
			}
		}
		owner.commit(seal(owner.draft, create, place("a", 60), funded(place("a", 9)), funded(payout("all", 9)), setStatus("end", schema.Closed)))
		if age(); follower.MarketsInMemory() != 0 {
			t.Fatal("the market is still in memory")
		}
		for i, rest := 0, story; i < 4; i, rest = i+1, rest/steps {
			switch id := fmt.Sprint(i); rest % steps {
			case rebuiltPayout:
				ask(funded(payout("p", 7)), true)
			case rebuiltRelease:
				ask(funded(release(id, "a", 2)), true)
			case plainPayout:
				ask(payout(id, 30), false)
			case rebuiltReversal:
				ask(funded(reversal(id, "p")), true)
			case aging:
				age()
			case restart:
				follower.restart()
			}
		}
		want, _ := owner.Read(final, 0, 0)
		got, err := follower.Read(final, 0, 0)
		if err != nil || got.Escrow != want.Escrow || got.FundedEscrow != want.FundedEscrow || got.PaidOut != want.PaidOut {
			t.Fatalf("story %d: the follower has %+v, with the error %v, and the owner %+v", story, got, err, want)
		}
	}
}
