package ledger

import (
	"math"
	"unsafe"

	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// PrefetchHeads is Ledger.Prefetch for Head, and takes the ids of up to GroupSize markets.
func PrefetchHeads(l *Ledger, markets []string) {
	p, hashes := &l.group.prefetcher, make([]uint64, 0, GroupSize)
	for _, id := range markets {
		hashes = append(hashes, l.hasher.hashMarket(id))
	}
	l.books.table.Prefetch(p, hashes)
	p.Load()
	var books [GroupSize]*book
	l.books.table.Guess(hashes, books[:len(hashes)])
	for _, b := range books[:len(hashes)] {
		if b != nil {
			keyed.AddFirst(p, b, unsafe.Offsetof(b.firstLayers))
		}
	}
	p.Load()
}

// fetch loads what a group's first n keys will need. A wait for memory costs about as much for a dozen lines as
// for one, and most groups are small. So books, accounts and transfers take each of their steps together.
type fetch struct {
	*group
	ledger   *Ledger
	n        int
	applying bool

	ofMarkets  [GroupSize]uint64 // As marketHashes, but zero for a key on a statement.
	ofAccounts [GroupSize]uint32
	slots      [GroupSize]*accountSlot
}

func prefetchGroup(l *Ledger, n int, applying bool) {
	g := &l.group
	f := fetch{group: g, ledger: l, n: n, applying: applying}
	f.askForCells()
	g.prefetcher.Load()
	f.askForItems()
	g.prefetcher.Load()
	f.askForParts()
	g.prefetcher.Load()
	for i, b := range g.books[:n] {
		if g.totalHashes[i] != 0 {
			b.totals.byAccount.PrefetchName(&g.prefetcher, g.totalHashes[i])
		}
	}
	g.prefetcher.Load()

	clear(g.books[:n])
	clear(g.accounts)
	clear(g.closing)
	clear(g.naming)
	g.accounts, g.debits, g.closing, g.naming = g.accounts[:0], g.debits[:0], g.closing[:0], g.naming[:0]
}

// askForCells asks for the places in tables that the hashes lead to.
func (f *fetch) askForCells() {
	l, p := f.ledger, &f.prefetcher
	for i, key := range f.prefetched[:f.n] {
		if !key.OnStatement() {
			f.ofMarkets[i] = f.marketHashes[i]
		}
	}
	l.books.table.Prefetch(p, f.ofMarkets[:f.n])
	l.Funds.transfers.byKey.Prefetch(p, f.debits)
	for i, id := range f.accounts {
		f.ofAccounts[i] = l.Funds.accounts.hash(id)
		l.Funds.accounts.byName.Prefetch(p, f.ofAccounts[i])
	}
	for _, t := range f.closing {
		if t != nil {
			keyed.AddAll(p, t)
		}
	}
	if l.draft != nil && !f.applying {
		l.draft.inFlight.Prefetch(p, f.keyHashes[:f.n])
	}
	if l.draft != nil && len(f.accounts) > 0 {
		l.draft.accounts.byName.Prefetch(p, f.marketHashes[:f.n])
	}
}

// askForItems asks for the books, transfers and accounts that those places point to.
func (f *fetch) askForItems() {
	l, p, as := f.ledger, &f.prefetcher, &f.ledger.Funds.accounts
	bookBytes := followerBookBytes
	if l.draft != nil && !f.applying {
		bookBytes = ownerBookBytes
	}
	books := f.books[:f.n]
	l.books.table.Guess(f.ofMarkets[:f.n], books)
	for i, b := range books {
		if b != nil && (i == 0 || b != books[i-1]) {
			keyed.AddFirst(p, b, bookBytes)
		}
	}
	var debits [GroupSize]*Transfer
	l.Funds.transfers.byKey.Guess(f.debits, debits[:len(f.debits)])
	for _, t := range debits[:len(f.debits)] {
		if t != nil {
			keyed.AddAll(p, t)
		}
	}
	for _, t := range f.closing {
		if t != nil && t.account != 0 {
			keyed.AddFirst(p, as.slot(t.account), unsafe.Offsetof(accountSlot{}.name)+1)
		}
	}
	for i, id := range f.accounts {
		if ref := as.byName.Guess(f.ofAccounts[i]); ref != 0 {
			s := as.slot(ref)
			keyed.AddFirst(p, s, unsafe.Offsetof(s.name)+uintptr(len(id)))
			p.Add(&s.name[max(len(id), 1)-1]) // A slot begins anywhere in a cache line.
			f.slots[i] = s
		}
	}
}

// askForParts asks for the keys' blocks in their books' filters, the totals on capped markets, and the accounts' limits.
func (f *fetch) askForParts() {
	l, p, layers := f.ledger, &f.prefetcher, math.MaxInt
	if f.applying {
		layers = 1 // A key is added only to the newest.
	}
	for i, b := range f.books[:f.n] {
		if b != nil && len(b.keys.layers) > len(b.firstLayers) && (i == 0 || b != f.books[i-1]) {
			for j := max(0, len(b.keys.layers)-layers); j < len(b.keys.layers); j++ {
				keyed.AddFirst(p, &b.keys.layers[j], 1)
			}
		}
	}
	p.Load()
	for i, b := range f.books[:f.n] {
		if f.totalHashes[i] = 0; b == nil {
			continue
		}
		b.keys.prefetch(p, l.hasher.tag(0, f.keyHashes[i]), layers)
		if (f.applying || l.draft != nil) && b.applied.capped() && b.totals.byAccount != nil { // Only an owner decides.
			f.askForTotal(i, b, layers)
		}
	}
	for _, n := range f.naming {
		if b := f.books[n.index]; b != nil {
			f.askForNamed(n, b, layers)
		}
	}
	for _, s := range f.slots[:len(f.accounts)] {
		if s != nil {
			l.Funds.accounts.limits.of(&s.account).prefetch(p)
		}
	}
}

func (f *fetch) askForTotal(i int, b *book, layers int) {
	h, p, total := f.ledger.hasher, &f.prefetcher, totalOf(f.prefetched[i])
	f.totalHashes[i] = h.hashTally(&total)
	b.totals.byAccount.PrefetchCell(p, f.totalHashes[i])
	if f.applying || !b.totals.whole { // After a restart, only the filter can say that an account is new to the market.
		b.keys.prefetch(p, h.tag(0, f.totalHashes[i]), layers)
	}
	if !f.applying {
		f.ledger.draft.statements.Prefetch(p, f.totalHashes[i:i+1])
	}
}

// askForNamed asks for what says how much is left of a bet or a payout.
func (f *fetch) askForNamed(n naming, b *book, layers int) {
	l, p, remainder := f.ledger, &f.prefetcher, remainderOf(f.prefetched[n.index], n.requestID)
	ofRemainder := l.hasher.hashTally(&remainder)
	if b.keys.prefetch(p, l.hasher.tag(0, ofRemainder), layers); f.applying {
		return
	}
	ofKey := l.Hash((*schema.Key)(&remainder))
	b.keys.prefetch(p, l.hasher.tag(0, ofKey), layers)
	l.draft.inFlight.Prefetch(p, []uint64{ofKey})
	l.draft.statements.Prefetch(p, []uint64{ofRemainder})
	l.Funds.transfers.byKey.Prefetch(p, []uint64{ofKey})
}
