package funds

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

func late(b client.Bet) client.Bet {
	b.NotAfter = time.Now().Add(-time.Hour)
	return b
}

func TestDoomedBetsLeaveNothingOnAStatementAndOutliveAnOwner(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m", "north.over")
	b.command(true, "market close north.over")
	accounts := []string{"north.a", "south.a"}
	for _, account := range accounts {
		b.accept(client.Deposit{Account: account, RequestID: "d", Amount: 100})
		for _, node := range []string{"north-1", "south-1"} {
			for _, doomed := range []client.Bet{late(bet("north.m", account, node, 10)), bet("north.over", account, node, 10)} {
				harness.Await(t, "an answer", func() error { return b.attempt(t.Context(), node, doomed) })
			}
		}
	}

	t.Log("South takes the markets over, and a retry with no deadline gets the first decision.")
	b.Fault("kill", "north")
	for _, account := range accounts {
		b.want("TOO_LATE", bet("north.m", account, "north-1", 10), bet("north.m", account, "south-1", 10), late(bet("north.m", account, "new", 10)))
		b.want("MARKET_CLOSED", bet("north.over", account, "north-1", 10), bet("north.over", account, "south-1", 10))
		if a := b.account(account); a.Position != 1 {
			t.Errorf("%s has more than its deposit: %v", account, a.Entries)
		}
	}
	b.Fault("start", "north")
	b.command(true, "books check --keys")
}

// Under each key, two stakes are sent in time and one of them also too late, all at once and through both regions.
func TestRivalsOfALateBetAreToldTheTruthAndRefunded(t *testing.T) {
	const keys, funds = 200, 10_000
	b := open(t, oneOfEach)
	b.create("north.m")
	accounts, nodes := []string{"north.a", "south.a"}, []string{"north-1", "south-1"}
	for _, account := range accounts {
		b.accept(client.Deposit{Account: account, RequestID: "d", Amount: funds})
	}
	type attempt struct {
		bet      client.Bet
		conflict bool
	}
	attempts := make([][3]attempt, keys)
	var wg sync.WaitGroup
	for n := range keys {
		one, other := bet("north.m", accounts[n%2], fmt.Sprint(n), 1), bet("north.m", accounts[n%2], fmt.Sprint(n), 2)
		for i, sent := range []client.Bet{one, other, late(one)} {
			wg.Go(func() {
				time.Sleep(time.Duration(i) * b.rtt * time.Duration(n) / keys)
				for t.Context().Err() == nil {
					err := b.attempt(t.Context(), nodes[n>>(i+1)%2], sent)
					if conflict := connect.CodeOf(err) == connect.CodeAlreadyExists; err == nil || conflict {
						attempts[n][i] = attempt{sent, conflict}
						return
					}
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
	}
	wg.Wait()

	read, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: "north.m", Limit: 2 * keys})
	harness.Must(t, err)
	staked := map[string]int64{}
	for _, r := range read.Records[1:] {
		staked[r.Account] += r.Liability
		for _, rivals := range attempts {
			for _, a := range rivals {
				if want := r.Outcome != client.Aborted && r.Bet.GetStake() != a.bet.Stake; a.bet.RequestID == r.RequestId && a.conflict != want {
					t.Errorf("a stake of %d got already_exists: %t, and its key has %v", a.bet.Stake, a.conflict, r)
				}
			}
		}
	}
	for _, account := range accounts {
		b.awaitBalance(account, funds-staked[account])
	}
	b.command(true, "books check --keys")
}
