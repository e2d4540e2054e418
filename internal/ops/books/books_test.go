package books

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
)

// Ana's account is in North's one shard, and the market in South's.
const (
	ana    = "north.ana"
	market = "south.final"
)

var (
	north = topology.Shard(topology.North, 0)
	south = topology.Shard(topology.South, 0)
)

func key(requestID string) ledger.Key {
	return ledger.Key{Market: market, Account: ana, RequestID: requestID}
}

// logs is taken for a closed cut, whatever it holds.
type logs map[topology.ShardID][]ledgertest.Batch

func logsOf(s *ledgertest.Shards) logs {
	l := logs{}
	l[north], _ = s.Log(north)
	l[south], _ = s.Log(south)
	return l
}

// Bytes claims enough for several files of legs.
func (logs) Bytes() int64 { return 2 * logBytesPerFile }

func (l logs) Each(_ context.Context, visit func(topology.ShardID, topology.Epoch, []byte) error) error {
	for id, log := range l {
		for _, b := range log {
			if err := visit(id, b.Epoch, b.Records); err != nil {
				return err
			}
		}
	}
	return nil
}

func check(t *testing.T, l logs) *Report {
	t.Helper()
	scratch := t.TempDir()
	r, err := Check(t.Context(), l, scratch)
	if left, _ := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Fatalf("it ended with %v, and left %v", err, left)
	}
	return r
}

// funded has Ana deposit 1,000 and stake 100 of it.
func funded(t *testing.T) *ledgertest.Shards {
	s := ledgertest.NewShards(t, 1)
	s.Create(market)
	s.Cash(ledger.Deposit, ana, "d", 1000)
	s.Bet(key("first"), 1, 100).Take(3)
	return s
}

func totals(r *Report) string {
	return fmt.Sprintf("%v - %v = %d + %d + %d in %d", r.Deposits, r.Withdrawals, r.Balances, r.Escrow, r.InTransit, r.Open)
}

func TestTheBooksBalanceAtEveryStepOfEveryTransfer(t *testing.T) {
	s := funded(t)
	s.Cash(ledger.Withdraw, ana, "w", 50)
	s.Cash(ledger.Withdraw, ana, "too-much", 5000)
	s.Decide(ledger.Request{Op: ledger.Place, Key: ledger.Key{Market: market, Account: "plain", RequestID: "p"}, Bet: ledger.Bet{Selection: 1, Side: ledger.Back, Price: 200, Stake: 9}})
	s.Bet(ledger.Key{Market: market, Account: "north.nobody", RequestID: "b"}, 1, 5).Take(3)
	steps := slices.Concat(*s.Bet(key("k"), 1, 20), *s.Bet(key("rejected"), 3, 7), *s.Payout(key("k"), 30))
	for _, want := range []string{
		"1000 - 50 = 830 + 100 + 20 in 1", "1000 - 50 = 830 + 120 + 0 in 1", "1000 - 50 = 830 + 120 + 0 in 0",
		"1000 - 50 = 823 + 120 + 7 in 1", "1000 - 50 = 823 + 120 + 7 in 1", "1000 - 50 = 830 + 120 + 0 in 0",
		"1000 - 50 = 830 + 90 + 30 in 1", "1000 - 50 = 860 + 90 + 0 in 1", "1000 - 50 = 860 + 90 + 0 in 0",
	} {
		steps.Take(1)
		if r := check(t, logsOf(s)); !r.Balanced || totals(r) != want || r.Accounts != 1 {
			t.Errorf("got %s, want %s: %+v", totals(r), want, r)
		}
	}
}

func TestWhatALostTailLeavesBehindIsNamed(t *testing.T) {
	bet := func(s *ledgertest.Shards) { s.Bet(key("k"), 1, 20).Take(3) }
	payout := func(s *ledgertest.Shards) { s.Payout(key("k"), 30).Take(3) }
	for _, c := range []struct {
		lost    topology.ShardID
		tail    func(*ledgertest.Shards)
		owed    int64
		problem string
	}{
		{north, bet, -20, "the account paid 0 for the bet, and the escrow got 20"},
		{south, bet, 20, "the account paid 20 for the bet, and the escrow got 0"},
		{north, payout, 30, "the escrow paid out 30, and the account got 0"},
		{south, payout, -30, "the escrow paid out 0, and the account got 30"},
	} {
		s := funded(t)
		kept, _ := s.Log(c.lost)
		c.tail(s)
		s.Restart(c.lost, 9, kept)
		r := check(t, logsOf(s))
		want := []Finding{{Account: ana, Market: market, RequestID: "k", Owed: c.owed, Problem: c.problem}}
		if r.Balanced || !slices.Equal(r.Findings, want) || r.Unexplained.Int64() != c.owed || !slices.Equal(r.Concerned(), []string{ana}) {
			t.Errorf("got %+v, want %+v", r, want)
		}
	}
}

func TestTwoErrorsDoNotCancelOutNorAKnownOneHideANewOne(t *testing.T) {
	s := funded(t)
	lose := func(id topology.ShardID, epoch topology.Epoch, requestID string) {
		kept, _ := s.Log(id)
		s.Bet(key(requestID), 1, 20).Take(3)
		s.Restart(id, epoch, kept)
	}
	lose(north, 2, "a")
	first, again := check(t, logsOf(s)), check(t, logsOf(s))
	if again.Excuse(first); !again.Balanced || len(again.Known) != 1 {
		t.Errorf("once it was known: %+v", again)
	}
	lose(south, 3, "b")
	second := check(t, logsOf(s))
	if second.Balanced || second.Unexplained.Sign() != 0 || len(second.Findings) != 2 {
		t.Errorf("got %+v", second)
	}
	if second.Excuse(again); second.Balanced || len(second.Findings) != 1 || second.Findings[0].RequestID != "b" {
		t.Errorf("got %+v", second)
	}
}

// These logs are none that a sound ledger writes.
func TestBrokenBooksAreNamed(t *testing.T) {
	for want, spoil := range map[string]func(*ledgertest.Shards) logs{
		"the key was accepted 2 times": func(s *ledgertest.Shards) logs {
			s.Cash(ledger.Deposit, ana, "d", 1000)
			return logsOf(s)
		},
		"the statement goes from position 0 to 2": func(s *ledgertest.Shards) logs {
			l := logsOf(s)
			l[north] = l[north][1:]
			return l
		},
		"entry 2 states a balance of 900, and leaves -95": func(s *ledgertest.Shards) logs {
			l := logsOf(s)
			s.Restart(north, 1, nil)
			s.Cash(ledger.Deposit, ana, "d", 5)
			l[north][0] = logsOf(s)[north][0]
			return l
		},
		"the payout overdraws the escrow from its kind of account, by 30": func(s *ledgertest.Shards) logs {
			s.Payout(key("k"), 30).Take(3)
			l := logsOf(s)
			l[south] = slices.Delete(l[south], 1, 2)
			return l
		},
	} {
		r := check(t, spoil(funded(t)))
		if r.Balanced || !slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Problem == want }) {
			t.Errorf("got %+v, want %q", r, want)
		}
	}
}
