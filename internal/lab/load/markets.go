package load

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
)

// Markets are created in calls small enough to be cheap to repeat, a few at a time.
const (
	createBatch    = 2000
	createParallel = 8
)

func isCapped(source Source, market string) bool {
	switch source := source.(type) {
	case *BigDay:
		return slices.Contains(source.hot, market)
	case OneMarket:
		return source.capped
	}
	return false
}

// CreateMarkets creates the sources' markets, as Prepare does unless it is told
// not to. It has a client of its own, which resends whatever the load's do.
func CreateMarkets(ctx context.Context, o Options) error {
	var all []string
	for _, source := range o.sources() {
		if err := source.validate(); err != nil {
			return err
		}
		all = append(all, source.MarketIDs()...)
	}
	w, _ := o.Source.(Workload)
	c, err := client.New(o.Cluster, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(createParallel)
	for ids := range slices.Chunk(all, createBatch) {
		group.Go(func() error {
			markets := make([]*client.Market, len(ids))
			for i, id := range ids {
				markets[i] = &client.Market{Id: id, Selections: selections}
				w.limit(markets[i])
				if isCapped(o.Source, id) {
					markets[i].MaxLiability = hotCap
				}
			}
			return c.CreateMarkets(ctx, markets...)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("create the markets: %w", err)
	}
	return nil
}
