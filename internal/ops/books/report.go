package books

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Report is the funded money of a whole cluster, in minor units.
type Report struct {
	Balanced bool `json:"balanced"`
	Accounts int  `json:"accounts"`
	Entries  int  `json:"entries"`

	// These two only grow, and so may pass 64 bits.
	Deposits    *big.Int `json:"deposits"`
	Withdrawals *big.Int `json:"withdrawals"`

	Balances  int64 `json:"balances"`
	Escrow    int64 `json:"escrow"`
	InTransit int64 `json:"in_transit"` // Debited and not yet staked or refunded, or paid out and not yet credited.
	// Unexplained is deposits less withdrawals, less the three above.
	Unexplained *big.Int `json:"unexplained"`
	// Open counts the debits and payouts that an owner has still to follow up. At rest there are none.
	Open int `json:"open"`

	Findings []Finding `json:"findings"`        // By account.
	Known    []Finding `json:"known,omitempty"` // Those that were excused.
}

// Finding is one key whose records do not add up.
type Finding struct {
	Account   string `json:"account"`
	Market    string `json:"market,omitempty"`
	RequestID string `json:"request_id"`
	// Owed is how much more the account would have, if it agreed with the market. It may be negative.
	Owed    int64  `json:"owed"`
	Problem string `json:"problem"`
}

func (r *Report) conclude() {
	slices.SortFunc(r.Findings, func(a, b Finding) int {
		return cmp.Or(strings.Compare(a.Account, b.Account), strings.Compare(a.Market, b.Market),
			strings.Compare(a.RequestID, b.RequestID), strings.Compare(a.Problem, b.Problem))
	})
	r.Unexplained = new(big.Int).Sub(r.Deposits, r.Withdrawals)
	for _, held := range []int64{r.Balances, r.Escrow, r.InTransit} {
		r.Unexplained.Sub(r.Unexplained, big.NewInt(held))
	}
	excused := new(big.Int)
	for _, f := range r.Known {
		excused.Add(excused, big.NewInt(f.Owed))
	}
	r.Balanced = len(r.Findings) == 0 && r.Unexplained.Cmp(excused) == 0
}

// Excuse sets aside the findings of an earlier report. A record is never undone, so
// they would otherwise hide every later one, even after they had been made good.
func (r *Report) Excuse(earlier *Report) {
	known := map[Finding]bool{}
	for _, f := range slices.Concat(earlier.Findings, earlier.Known) {
		known[f] = true
	}
	r.Findings = slices.DeleteFunc(r.Findings, func(f Finding) bool {
		if known[f] {
			r.Known = append(r.Known, f)
		}
		return known[f]
	})
	r.conclude()
}

// Concerned returns the funded accounts that the findings name, in order.
func (r *Report) Concerned() (accounts []string) {
	for _, f := range r.Findings {
		if ledger.Funded(f.Account) {
			accounts = append(accounts, f.Account)
		}
	}
	return slices.Compact(accounts)
}
