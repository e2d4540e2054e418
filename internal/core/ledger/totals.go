package ledger

// totalCache has the totals of holdings that have left the two generations, so that an
// account which returns needs no read.
//
// A holding is here or in a generation, and never in both. Every bet that is applied, whoever decided
// it, first moves its holding into the recent generation. So a total cannot change while it is here.
type totalCache struct {
	young, old map[string]int64 // By the id of the holding.
	// A map does not shrink, so each is charged for the most that it has held.
	youngSize, oldSize int
}

func (c *totalCache) find(id string) (total int64, ok bool) {
	if total, ok = c.young[id]; !ok {
		total, ok = c.old[id]
	}
	return total, ok
}

func (c *totalCache) remove(id string) {
	delete(c.young, id)
	delete(c.old, id)
}

// add takes a total that is not in the cache, and stays within a budget.
func (c *totalCache) add(id string, total int64, budget int) {
	half := budget / 2
	if half == 0 {
		return
	}
	if len(c.young) >= half {
		c.shed()
	}
	if c.young == nil {
		c.young = map[string]int64{}
	}
	c.young[id] = total
	c.youngSize = max(c.youngSize, len(c.young))
}

func (c *totalCache) shed() { *c = totalCache{old: c.young, oldSize: c.youngSize} }

// CachedTotals returns how many accounts' totals the cache has memory for, and Tuning.CachedTotals.
func (l *Ledger) CachedTotals() (n, budget int) {
	c := &l.holdings.cache
	return c.youngSize + c.oldSize, l.tuning.CachedTotals
}

// ShedTotals forgets the older of the cached totals. Two calls forget them all.
// As after an Apply, a key that was Absent may then be Unknown.
func (l *Ledger) ShedTotals() { l.holdings.cache.shed() }
