package ledger

import (
	"bytes"
	"maps"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// census adds up a shard's accounts and escrows, a step at a time, while entries go on being applied. A change to what
// it has counted already is made to its sums too. So once it has counted everything, it is right as of the last entry.
//
// Running totals would be simpler, but they would come from the same records as the sum of deposits, and check nothing.
type census struct {
	sums Books

	chunks      int       // Of the accounts, which it has counted.
	allAccounts bool      // It has reached their end, and so counts any new one as it comes.
	changing    keyed.Ref // An account that has been taken out of the sums while it changes.

	lastMarket *book // It has counted the escrows up to this one's, in the order of their ids.
	allMarkets bool
}

// One step takes about half a millisecond.
const chunksPerStep, marketsPerStep = 12, 2048

// TryBooks returns the books as applied, or nil if it takes more than a moment to add them up. The
// caller must then call CountBooks between other work, and try again once that has returned false.
func (f *Funds) TryBooks() *Books {
	if f.accounts.census == nil {
		f.accounts.census = new(census)
	}
	if f.CountBooks() {
		return nil
	}
	c := f.accounts.census
	c.settle(&f.accounts)
	f.accounts.census = nil

	b := c.sums
	b.Accounts, b.OpenTransfers, b.Reconciling, b.OnHold = f.accounts.count, f.CountTransfers(), f.reconciling, f.onHold
	b.Deposited, b.Withdrawn, b.Undone = uint64(f.deposited)+f.withdrawn, f.withdrawn, maps.Clone(f.undone)
	b.Debts, b.Serial, b.OldestOpen = f.accounts.debts.snapshot(), f.serial, f.transfers.open.oldest()
	for market, debt := range f.plainDebts {
		b.SetOverdrawn(market, debt+min(b.Overdrawn[market], math.MaxInt64-debt))
	}
	b.Flows = map[topology.ShardID]schema.Flows{}
	for i, shard := range f.flows.shards {
		b.Flows[shard] = f.flows.items[i]
	}
	return &b
}

// Books is TryBooks for a caller that can wait.
func (l *Ledger) Books() Books {
	for {
		if b := l.Funds.TryBooks(); b != nil {
			return *b
		}
	}
}

// CountBooks takes the next step of the work that TryBooks has begun, if there is any, and reports whether more is left.
func (f *Funds) CountBooks() (more bool) {
	as := &f.accounts
	c := as.census
	if c == nil {
		return false
	}
	c.settle(as)
	if !c.allAccounts {
		// The first chunks are small, and together make one.
		for end := min(max(c.chunks, chunkBits-firstChunkBits)+chunksPerStep, len(as.chunks)); c.chunks < end; c.chunks++ {
			as.walk(c.chunks, c.add)
		}
		c.allAccounts = c.chunks == len(as.chunks)
	}
	if c.allAccounts && !c.allMarkets {
		c.countMarkets(f.escrows)
	}
	return !c.allMarkets
}

func (c *census) add(a *accountSlot) {
	c.sums.Balances += a.balance
	c.sums.Held += a.held
}

// beforeChange is told of each account that is about to change, or has just been added.
func (c *census) beforeChange(as *accounts, ref keyed.Ref) {
	c.settle(as)
	if chunk, _ := placeOf(ref); chunk >= c.chunks && !c.allAccounts {
		return
	}
	a := as.slot(ref)
	c.sums.Balances -= a.balance
	c.sums.Held -= a.held
	c.changing = ref
}

// settle counts again the account that was changed last.
func (c *census) settle(as *accounts) {
	if c.changing != 0 {
		c.add(as.slot(c.changing))
		c.changing = 0
	}
}

func (c *census) countMarkets(escrows directory) {
	from, left := c.lastMarket, marketsPerStep
	if from == nil {
		from = new(book)
	}
	escrows.AscendGreaterOrEqual(from, func(b *book) bool {
		if !c.hasCounted(b) {
			c.changeEscrow(b, 0)
			c.lastMarket, left = b, left-1
		}
		return left > 0
	})
	c.allMarkets = left > 0
}

func (c *census) hasCounted(b *book) bool {
	return c.allMarkets || c.lastMarket != nil && bytes.Compare(b.id(), c.lastMarket.id()) <= 0
}

// changeEscrow takes what the market was last counted with.
func (c *census) changeEscrow(b *book, was int64) {
	c.sums.Escrow += b.applied.funded - was
	if b.applied.funded < 0 {
		c.sums.SetOverdrawn(string(b.id()), -b.applied.funded)
	} else if was < 0 {
		delete(c.sums.Overdrawn, string(b.id()))
	}
}

// escrowChanged is called when the funded money in a market is no longer what it was.
func (f *Funds) escrowChanged(b *book, was int64) {
	if was == 0 {
		f.escrows.ReplaceOrInsert(b)
	} else if b.applied.funded == 0 {
		f.escrows.Delete(b)
	}
	if c := f.accounts.census; c != nil && c.hasCounted(b) {
		c.changeEscrow(b, was)
	}
}
