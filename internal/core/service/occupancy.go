package service

import "github.com/kestrel-odds/homeward/internal/core/replica"

func (sv *Service) occupancy() replica.Occupancy {
	share := func(n, most int) float64 {
		if most <= 0 {
			return 0
		}
		return float64(n) / float64(most)
	}
	l := sv.ledger
	return replica.Occupancy{
		Accounts: l.Funds.CountAccounts(), Debtors: l.Funds.CountDebtors(), UnpaidMarkets: l.UnpaidMarkets(),
		AccountsShare: share(l.Funds.CountAccounts(), sv.cfg.MaxAccounts),
		MarketsShare:  share(l.LiveMarkets()+l.UnpaidMarkets(), sv.cfg.MaxLiveMarkets),
	}
}
