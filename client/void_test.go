package client

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// records is a market's.
type records []*Record

func (rs records) with(r *Record) records {
	r.Position = uint64(len(rs) + 1)
	return append(slices.Clip(rs), r)
}

func (rs records) bet(account string, liability int64) records {
	return rs.with(&Record{Account: account, Outcome: Accepted, Bet: &v1.Bet{}, Liability: liability})
}

func (rs records) payout(account, id string, amount int64, outcome v1.Outcome) records {
	return rs.with(&Record{Account: account, RequestId: id, Outcome: outcome, Payout: true, Amount: amount})
}

func (rs records) plan() ([]Payout, error) {
	v := newVoid("")
	for _, r := range rs {
		v.add(r)
	}
	return v.plan()
}

func TestAVoidPaysBackWhatIsStillAtStake(t *testing.T) {
	bets := records{}.bet("ana", 100).bet("bo", 30).bet("ana", 50)
	for name, c := range map[string]struct {
		records records
		want    map[string]int64 // Nil if it must refuse.
	}{
		"nothing paid yet":       {bets, map[string]int64{"void-1": 100, "void-2": 30, "void-3": 50}},
		"a rejected bet":         {records{}.with(&Record{Account: "ana", Outcome: Rejected, Bet: &v1.Bet{}}), map[string]int64{}},
		"a cancelled order":      {bets.payout("ana", "c1", 120, Accepted), map[string]int64{"void-2": 30, "void-3": 30}},
		"a rejected payout":      {bets.payout("bo", "c1", 999, Rejected), map[string]int64{"void-1": 100, "void-2": 30, "void-3": 50}},
		"an aborted key":         {bets.payout("ana", "void-3", 0, Aborted), map[string]int64{"void-1": 100, "void-2": 30}},
		"keys that only look so": {bets.payout("bo", "void-3", 1, Accepted).payout("bo", "void-02", 1, Accepted), map[string]int64{"void-1": 100, "void-2": 28, "void-3": 50}},
		"a winner":               {bets.payout("bo", "w1", 31, Accepted), nil},
		"commission":             {bets.payout("house", "fee", 1, Accepted), nil},
	} {
		payouts, err := c.records.plan()
		got := map[string]int64{}
		for _, p := range payouts {
			got[p.RequestID] = p.Amount
		}
		if !maps.Equal(got, c.want) || errors.Is(err, ErrEscrowShort) != (c.want == nil) {
			t.Errorf("%s: got %v and %v, want %v", name, got, err, c.want)
		}
	}
}

// A crashed void's payouts may land at any time, so the next must plan the very same ones.
func TestAVoidThatIsRunAgainPlansTheRestOfTheFirstPlan(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var market records
		atStake := map[string]int64{}
		for range 20 {
			account := []string{"ana", "north.bo", "south.cy"}[random.IntN(3)]
			if amount := 1 + random.Int64N(100); amount <= atStake[account] && random.IntN(2) == 0 {
				market = market.payout(account, "cancel", amount, Accepted)
				atStake[account] -= amount
			} else {
				market = market.bet(account, amount)
				atStake[account] += amount
			}
		}
		first, _ := market.plan()
		var rest []Payout
		for _, p := range first {
			atStake[p.Account] -= p.Amount
			if random.IntN(2) == 0 {
				market = market.payout(p.Account, p.RequestID, p.Amount, Accepted)
			} else {
				rest = append(rest, p)
			}
		}
		if second, err := market.plan(); err != nil || !slices.Equal(second, rest) {
			t.Fatalf("seed %d: planned %v and %v, want %v", seed, second, err, rest)
		}
		for account, left := range atStake {
			if left != 0 {
				t.Fatalf("seed %d: the plan leaves %s with %d at stake", seed, account, left)
			}
		}
	}
}
