package load

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// LayGroundwork sends what must be done before the clock starts, such as the deposits that fund
// a workload's accounts, as fast as the cluster takes it. The markets must exist. It says a line
// after each step, and returns the steps' histories, which the audit needs.
func LayGroundwork(ctx context.Context, o Options, say func(done string)) ([]*history.History, error) {
	if o.SkipCreate {
		return nil, nil
	}
	var histories []*history.History
	for _, source := range o.sources() {
		if w, ok := source.(Widest); ok {
			h, err := w.amend(ctx, o.Cluster)
			if err != nil {
				return histories, fmt.Errorf("amend the widest markets: %w", err)
			}
			histories = append(histories, h)
		}
		founded, ok := source.(interface{ groundwork() []backlog })
		if !ok {
			continue
		}
		for _, step := range founded.groundwork() {
			if err := tryFirst(ctx, o.Cluster, step); err != nil {
				return histories, fmt.Errorf("send the %s: %w", step.what, err)
			}
			h := history.New()
			histories = append(histories, h)
			if err := sendAll(ctx, Options{Cluster: o.Cluster, Source: step}, preloadWindow, h); err != nil {
				return histories, fmt.Errorf("send the %s: %w", step.what, err)
			}
			say(fmt.Sprintf("Sent the %s: %d in %.1f s.", step.what, step.count, h.Now().Seconds()))
		}
	}
	return histories, nil
}

// tryFirst learns soon, and in the cluster's own words, if it will take no deposit.
// The step then repeats the request, and so puts it into the history.
func tryFirst(ctx context.Context, cluster client.Cluster, step backlog) error {
	first := step.row(0)
	if first.op != history.Deposit {
		return nil
	}
	c, err := client.New(cluster, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Deposit(ctx, client.Deposit{Account: first.Account, RequestID: first.RequestID, Amount: first.details.Unpack().Amount})
	return err
}

// backlog is a source whose rows are all due at once.
type backlog struct {
	what  string // Names them, such as "deposits".
	count int
	row   func(i int) row
}

// openingID is the same on every run, so a second load on one cluster does not add to all the money again.
func openingID(amount int64) string { return "opening-" + strconv.FormatInt(amount, 10) }

// opening returns the deposit that funds an account.
func opening(account string, amount int64) row {
	key := history.Key{Account: account, RequestID: openingID(amount)}
	r := row{Key: key, op: history.Deposit, via: history.SiteOf(account)}
	r.setAmount(amount)
	return r
}

func (b backlog) MarketIDs() []string { return nil }

func (b backlog) Length() time.Duration {
	return time.Duration(b.count/slowestPreload) * time.Second
}

func (b backlog) validate() error { return nil }

func (b backlog) rates() (writes, reads float64) { return float64(min(b.count, preloadRate)), 0 }

func (b backlog) rows(part, parts int) iter.Seq[row] {
	return func(yield func(row) bool) {
		for i := part; i < b.count && yield(b.row(i)); i += parts {
		}
	}
}
