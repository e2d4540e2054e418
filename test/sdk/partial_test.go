package sdk

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestACallThatDidPartOfItsWorkIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		mustBeInDoubt := func(what string, err error) {
			if _, ok := errors.AsType[*client.InDoubtError](err); !ok {
				t.Errorf("%s got %v, which means that it recorded nothing", what, err)
			}
		}
		// The conflict shows only once the other market has been created.
		reads := 0
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool {
			reads++
			return r.Op == schema.Read && reads <= 2
		})
		mustBeInDoubt("a list with a late conflict", c.CreateMarkets(t.Context(), &client.Market{Id: "north.new", Selections: 2}, &client.Market{Id: x.ids[0], Selections: 9}))

		x.refuse(func(id topology.ShardID, _ *schema.Request) bool { return id.Home() == topology.South })
		for name, call := range map[string]func(context.Context, string, func(client.Progress)) (client.Progress, error){"Halt": c.Halt, "ReopenAll": c.ReopenAll} {
			for limit := commit / 2; limit < 8*commit; limit += commit / 2 { // It ends during a pass, or between two.
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				_, err := call(ctx, client.NewRequestID(), nil)
				cancel()
				mustBeInDoubt(fmt.Sprintf("%s, given %v,", name, limit), err)
			}
		}
	})
}

func TestALongListWithAMistakeCreatesNoMarket(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		var markets []*client.Market
		for n := range 10_001 {
			markets = append(markets, &client.Market{Id: fmt.Sprint("north.day", n), Selections: 2})
		}
		for last, want := range map[*client.Market]error{
			{Id: "north.Final", Selections: 2}: client.ErrInvalid,
			{Id: "north.day0", Selections: 3}:  client.ErrInvalid,
			{Id: x.ids[0], Selections: 3}:      client.ErrConflict,
		} {
			err := c.CreateMarkets(t.Context(), append(markets[:10_000:10_000], last)...)
			if made := listed(t, c, "north.day", client.Open); !errors.Is(err, want) || len(made) > 0 {
				t.Fatalf("a list that ends in %v made %d markets, and got %v", last, len(made), err)
			}
		}
		must(t, c.CreateMarkets(t.Context(), markets...))
		if made := listed(t, c, "north.day", client.Open); len(made) != len(markets) {
			t.Errorf("a sound list made %d markets", len(made))
		}
	})
}

func TestAVoidThatStopsAfterItsCloseIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		closed := false
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool {
			closed = closed || r.Op == schema.SetStatus
			return closed && r.Op == schema.Read
		})
		_, err := c.VoidMarket(t.Context(), x.ids[0], nil)
		if _, ok := errors.AsType[*client.InDoubtError](err); !ok {
			t.Errorf("got %v, which means that it recorded nothing", err)
		}
	})
}

func TestAnEndOfTheHoldThatGetsNoAnswerIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(topology.ShardID, *schema.Request) bool { return true })
		err := c.ResumeFunds(t.Context(), "")
		if _, ok := errors.AsType[*client.InDoubtError](err); !ok {
			t.Errorf("got %v, which means that it recorded nothing", err)
		}
	})
}

func TestEveryRequestThatSendAllTakesHasAResult(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		taken, results, enough := 0, 0, errors.New("enough")
		err := f.connect(o).SendAll(t.Context(), func(yield func(client.Request) bool) {
			for taken = 1; yield(bet("north.m")); taken++ {
				time.Sleep(commit / 5)
			}
		}, func(client.Request, client.Result) error { results++; return enough })
		if !errors.Is(err, enough) || results != taken {
			t.Errorf("it took %d requests, and gave %d results and %v", taken, results, err)
		}
	})
}

func TestAListWithAnAmendedMarketCreatesNoOther(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.AmendMarket(t.Context(), client.Amendment{Market: x.ids[0], MarketVersion: 1, MaxStake: new(int64(200))})
		must(t, err)
		err = c.CreateMarkets(t.Context(), &client.Market{Id: x.ids[0], Selections: 2, MaxStake: 200}, &client.Market{Id: "north.new", Selections: 2})
		if !errors.Is(err, client.ErrConflict) {
			t.Errorf("got %v", err)
		}
		wantOpen(t, c, x.ids...)
	})
}

func TestAVoidThatClosesAMarketAndThenMeetsAPayoutIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		market := x.ids[0]
		_, err := c.PlaceBet(t.Context(), bet(market))
		must(t, err)
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool { return r.Op == schema.SetStatus })
		time.AfterFunc(time.Second, func() {
			if _, err := c.PayOut(t.Context(), client.Payout{Market: market, Account: "ana", RequestID: "early", Amount: 1}); err != nil {
				t.Error(err)
			}
			x.refuse(nil)
		})
		_, err = c.VoidMarket(t.Context(), market, nil)
		wantDoubt(t, err, client.ErrPaidOut)
		if _, err := c.VoidMarket(t.Context(), market, nil); !errors.Is(err, client.ErrPaidOut) {
			t.Errorf("a second call got %v", err)
		}
	})
}
