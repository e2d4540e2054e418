package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// Each bet is on selection 1, at 3.00.
func back(account string, stake int64) *client.Record {
	return &client.Record{Kind: client.KindBet, Account: account, Liability: stake, Bet: &pb.Bet{Selection: 1, Side: client.Back, Price: 300, Stake: stake}}
}

func lay(account string, stake int64) *client.Record {
	r := back(account, stake)
	r.Bet.Side, r.Liability = client.Lay, 2*stake
	return r
}

func TestABookMovesMoneyByTheRecordsAlone(t *testing.T) {
	cancel := &client.Record{Kind: client.KindCancel, Account: "ana"}
	goal := &client.Record{Kind: client.KindChange, Status: client.Suspended}
	withdrawn := &client.Record{Kind: client.KindChange, Amendment: &pb.Amendment{RemovedSelections: []uint32{1}}}
	wins := func(selection int) *client.Record {
		return &client.Record{Kind: client.KindChange, Status: client.Closed, RequestId: fmt.Sprintf(closeID, selection)}
	}
	corrected := wins(2)
	corrected.Outcome = client.Rejected
	moved := func(kind client.Kind, id string) *client.Record { return &client.Record{Kind: kind, RequestId: id} }
	paid, reversed := moved(client.KindPayout, "settlement.1"), moved(client.KindReversal, "settlement.1")
	wrong := []*client.Record{back("ana", 100), lay("bo", 100), moved(client.KindPayout, "cash-out.b"), wins(1), paid, corrected, paid, reversed, reversed}
	for name, c := range map[string]struct {
		delay   time.Duration
		records []*client.Record // A second apart.
		want    string
	}{
		"the backer wins":             {0, []*client.Record{back("ana", 100), lay("bo", 150), wins(1)}, "ana 296, bo LAPSED 100, house 4"},
		"the layer wins":              {0, []*client.Record{back("ana", 100), lay("bo", 100), wins(2)}, "bo 298, house 2"},
		"the oldest is matched":       {0, []*client.Record{back("ana", 100), back("cy", 100), lay("bo", 100), wins(1)}, "ana 296, cy LAPSED 100, house 4"},
		"a cancel before the match":   {0, []*client.Record{back("ana", 100), cancel, lay("bo", 100), wins(1)}, "ana CANCELLED 100, bo LAPSED 200"},
		"a cancel after it, twice":    {0, []*client.Record{back("ana", 100), lay("bo", 60), cancel, cancel}, "ana CANCELLED 40"},
		"a goal within the delay":     {2 * time.Second, []*client.Record{lay("bo", 100), back("ana", 100), goal, wins(1)}, "ana VOID 100, bo LAPSED 200"},
		"a goal after the delay":      {time.Second, []*client.Record{lay("bo", 100), back("ana", 100), goal, wins(1)}, "ana 296, house 4"},
		"a reversal needs its payout": {0, wrong[:6], "ana 296, house 4"},
		"a payout needs the escrow":   {0, wrong[:8], "ana 296, ana back, house 4, house back"},
		"a corrected result":          {0, wrong, "ana 296, ana back, bo 298, house 2, house 4, house back"},
		"a non-runner undoes it all":  {0, []*client.Record{back("ana", 100), lay("bo", 60), withdrawn, wins(2)}, "ana VOID 40, ana VOID 60, bo VOID 120"},
	} {
		var moves []string
		b := newBook("north.m", "house", c.delay, func(request client.Request) {
			switch r := request.(type) {
			case client.Release:
				moves = append(moves, fmt.Sprint(r.Account, " ", strings.TrimPrefix(r.Cause.String(), "RELEASE_CAUSE_"), " ", r.Amount))
			case client.Reversal:
				moves = append(moves, r.Account+" back")
			case client.Payout:
				moves = append(moves, fmt.Sprint(r.Account, " ", r.Amount))
			}
		})
		for i, r := range c.records {
			r.Position, r.Outcome, r.DecidedAt = uint64(i+1), cmp.Or(r.Outcome, client.Accepted), &timestamppb.Timestamp{Seconds: int64(i)}
			b.apply(r)
		}
		if got := strings.Join(slices.Sorted(slices.Values(moves)), ", "); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
