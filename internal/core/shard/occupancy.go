package shard

// Occupancy counts what an owner's shard keeps in memory for as long as it is in use.
type Occupancy struct {
	Accounts, Debtors int
	UnpaidMarkets     int // They are closed, and hold funded money.
	// AccountsShare and MarketsShare are 1 at the shard's bounds. They are 0 if it has none.
	AccountsShare, MarketsShare float64
}

func (sv *service) occupancy() Occupancy {
	share := func(n, most int) float64 {
		if most <= 0 {
			return 0
		}
		return float64(n) / float64(most)
	}
	l := sv.ledger
	return Occupancy{
		Accounts: l.Funds.CountAccounts(), Debtors: l.Funds.CountDebtors(), UnpaidMarkets: l.UnpaidMarkets(),
		AccountsShare: share(l.Funds.CountAccounts(), sv.cfg.MaxAccounts),
		MarketsShare:  share(l.LiveMarkets()+l.UnpaidMarkets(), sv.cfg.MaxLiveMarkets),
	}
}
