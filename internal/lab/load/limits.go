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

// looseLimit returns the nth limit of the n-th account, which it will not reach.
func looseLimit(n, nth int) history.Limit {
	return history.Limit{Kind: uint8(limitKinds[(nth+n%2)%3]), Period: uint8(1 + (n/2+nth+nth/3)%3), Amount: allFunds}
}

// limitID is the same on every run, as openingID is.
func limitID(nth int) string { return "limit-" + strconv.Itoa(nth) }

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

func limitChange(account, requestID string, limit history.Limit) client.LimitChange {
	change := client.LimitChange{Account: account, RequestID: requestID, Kind: client.LimitKind(limit.Kind), Period: client.LimitPeriod(limit.Period)}
	if change.Lift = limit.Amount == history.Lifted; !change.Lift {
		change.Amount = limit.Amount
	}
	return change
}
