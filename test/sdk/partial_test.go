package sdk

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

func TestACallThatDidPartOfItsWorkIsInDoubt(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		mustBeInDoubt := func(what string, err error) {
			if _, ok := errors.AsType[*client.InDoubtError](err); !ok {
				t.Errorf("%s got %v, which means that it recorded nothing", what, err)
			}
		}
		var markets []*client.Market
		for n := range 10_000 {
			markets = append(markets, &client.Market{Id: fmt.Sprint("north.day", n), Selections: 2})
		}
		mustBeInDoubt("a list with a bad id in its second batch", c.CreateMarkets(t.Context(), append(markets, &client.Market{Id: "north.Final"})...))

		x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id.Home() == topology.South })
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
