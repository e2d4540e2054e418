package load

import (
	"strconv"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// MaxLimits is how many an account can have: one for each kind and period.
const MaxLimits = 9

// limitKinds begins with the two that a bet is judged by, one of which is every account's first.
var limitKinds = [...]client.LimitKind{client.LossLimit, client.StakeLimit, client.DepositLimit}

// limiting returns the step that gives some accounts so many limits each, which they will not reach.
// Each account's are sent together. Their keys are the same on every run, as those of its deposit are.
func limiting(accounts, each int, account func(n int) string) backlog {
	return backlog{what: "limits", count: accounts * each, row: func(i int) row {
		n, nth := i/each, i%each
		limit := history.Limit{Kind: uint8(limitKinds[(nth+n%2)%3]), Period: uint8(1 + (n/2+nth+nth/3)%3), Amount: allFunds}
		return limitRow(history.Key{Account: account(n), RequestID: "limit-" + strconv.Itoa(nth)}, limit)
	}}
}

func limitRow(key history.Key, limit history.Limit) row {
	key.Kind = history.KindEntry
	return row{Key: key, op: history.SetLimit, via: history.SiteOf(key.Account), details: history.Details{Limit: limit}.Pack()}
}

// poorLimit changes a limit of one of the poor to a few times its funds. Rises wait, so that
// account is soon stopped until the period ends. Only every third therefore has any.
func (g *generator) poorLimit(r row) row {
	limit := history.Limit{Kind: uint8(1 + g.random.IntN(3)), Period: uint8(1 + g.random.IntN(3)), Amount: g.random.Int64N(10 * poorFunds)}
	if g.random.IntN(4) == 0 {
		limit.Amount = history.Lifted
	}
	r.Account = g.account(poor, g.random.IntN(g.poorAccounts())/3*3)
	change := limitRow(r.Key, limit)
	change.due, change.via = r.due, g.via(r.Account)
	return change
}

func (r *row) limitRequest() client.LimitChange {
	limit := r.details.Unpack().Limit
	change := client.LimitChange{Account: r.Account, RequestID: r.RequestID, Kind: client.LimitKind(limit.Kind), Period: client.LimitPeriod(limit.Period)}
	if change.Lift = limit.Amount == history.Lifted; !change.Lift {
		change.Amount = limit.Amount
	}
	return change
}
