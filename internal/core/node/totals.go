package node

// totalsKeeper is a replica, as far as it caches accounts' totals on capped markets.
type totalsKeeper interface {
	CachedTotals() (n, budget int)
	ShedTotals()
}

// shareTotals holds the replicas to one budget between them. The largest cache gives way,
// so a hot shard may have all that the others do not use, and cannot take a quiet one's.
func shareTotals[K totalsKeeper](replicas []K) {
	for {
		var largest K
		var sum, most, budget int
		for _, r := range replicas {
			n, allowed := r.CachedTotals()
			sum += n
			if n > most {
				largest, most, budget = r, n, allowed
			}
		}
		if sum <= budget {
			return
		}
		largest.ShedTotals()
	}
}
