package load

import (
	"iter"
	"strings"
)

// floodAccounts starts the accounts of the bets that a second token adds in a surge.
const floodAccounts = "flood-"

// InFlood reports whether an account's bets were sent with Options.FloodToken.
func InFlood(account string) bool { return strings.HasPrefix(account, floodAccounts) }

// floodLanes splits a workload whose surge is ByToken: the usual load goes on, and a second token adds the rest.
func (w Workload) floodLanes(o *Options) []lane {
	surge := w.Surge
	w.Surge = Surge{}
	flood := w
	flood.Rate, flood.HotRate = w.Rate*(surge.Times-1), w.HotRate*(surge.Times-1)
	flood.Duration, flood.Seed, flood.accountPrefix = min(surge.For, w.Duration-surge.At), w.Seed+1, floodAccounts
	flood.Reads, flood.Suspensions = 0, 0
	rows := func(part, parts int) iter.Seq[row] {
		return func(yield func(row) bool) {
			for r := range flood.rows(part, parts) {
				r.due += surge.At
				if r.notAfter != 0 {
					r.notAfter += surge.At
				}
				if !yield(r) {
					return
				}
			}
		}
	}
	added := lane{rows: rows, rate: flood.Rate, protocol: o.Protocol, token: o.FloodToken, unruly: surge.Unruly}
	if added.unruly {
		added.protocol = leanBets
	}
	return []lane{{rows: w.rows, rate: w.Rate + w.Reads, protocol: o.Protocol}, added}
}

// unrulyLanes leaves a workload's suspensions to the SDK, since lean streams carry only bets.
func (w Workload) unrulyLanes() []lane {
	bets, rest := w, w
	bets.Reads, bets.Suspensions = 0, 0
	rest.Rate, rest.HotRate, rest.Seed = 0, 0, w.Seed+1
	return []lane{{rows: bets.rows, rate: bets.surging().Rate, protocol: leanBets, unruly: true}, {rows: rest.rows, rate: rest.surging().Reads}}
}
