package ledger

import "slices"

// Recount is a job that reads a piece of the log, to bring back the totals that large capped markets had in
// memory before a restart. Without it, a replica that took a hot market over would make a search for most bets.
// [Ledger.Recount] makes it, [Recount.Run] does the reading, and [Ledger.ConcludeRecount] takes the result.
//
// The pieces go backwards from the checkpoint that was loaded. Each table has every account whose total changed
// after the piece. So the first total that is met for any other account is its newest.
//
// No answer depends on it. If it stops early, the accounts that it did not reach cost a search each.
type Recount struct {
	hasher
	batches Batches
	markets map[string]*book // Run uses only the keys.
	entries Span             // Those still to be read.
	bytes   int              // How many more may be.

	totals []recounted // Run fills it in, newest first.
}

type recounted struct {
	book    *book
	hash    uint64
	account string
	reading
}

const (
	// recountPiece holds about 8,000 totals, which the ledger's goroutine takes in at once.
	recountPiece = 512 << 10
	// maxRecount bounds what a shard reads again. It is about as many bets as a table has room for.
	maxRecount = 512 << 20
)

// planRecount is called by Load.
func (l *Ledger) planRecount() {
	r := &Recount{hasher: l.hasher, batches: l.batches, markets: map[string]*book{}, bytes: maxRecount}
	for b := range l.books.table.All() {
		if m := &b.applied; m.capped() && m.position > uint64(l.tuning.RecountAbove) {
			r.markets[string(b.id())], r.entries = b, r.entries.extend(Span{m.first, m.entry})
			b.totals.recounting = true
		}
	}
	if len(r.markets) > 0 {
		l.recount = r
	}
}

// Recount returns the job for the next piece, or nil if none is due. There is one at a time.
func (l *Ledger) Recount() *Recount {
	r := l.recount
	l.recount = nil
	return r
}

// Run reads the disk. It may be called on any goroutine, once for each piece, while the ledger carries on.
func (r *Recount) Run() {
	for end := r.bytes - recountPiece; r.bytes > end && !r.entries.Empty(); r.entries.Last-- {
		if r.read(r.entries.Last) != nil { // Whoever needs that entry will meet the error again.
			r.bytes = 0
			return
		}
	}
}

func (r *Recount) read(entry uint64) error {
	epoch, batch, err := r.batches.Read(entry)
	if err != nil {
		return err
	}
	const bytesWorthARead = 4 << 10 // So that a piece of small entries is as brief as any other.
	r.bytes -= max(len(batch), bytesWorthARead)
	var rec stored
	totals := r.totals
	err = scanBatch(entry, epoch, batch, nil, &rec, func() bool {
		if b := r.markets[rec.Market]; b != nil && (rec.statesTotal || rec.Liability != 0) {
			t := totalOf(&rec.Key)
			totals = append(totals, recounted{b, r.hashTally(&t), rec.Account, t.in(&rec)})
		}
		return true
	})
	if err == nil {
		slices.Reverse(totals[len(r.totals):])
		r.totals = totals
	}
	return err
}

// ConcludeRecount takes in a piece that has been read.
func (l *Ledger) ConcludeRecount(r *Recount) {
	for group := range slices.Chunk(r.totals, GroupSize) {
		for _, t := range group {
			if table := t.book.totals.byAccount; table != nil {
				table.PrefetchCell(&l.group.prefetcher, t.hash)
			}
		}
		l.group.prefetcher.Load()
		for _, t := range group {
			t.book.totals.recount(t, l.totalsRoom)
		}
	}
	clear(r.totals)
	r.totals = r.totals[:0]

	for id, b := range r.markets {
		sawAll := r.entries.Empty() || r.entries.Last < b.applied.first // A partial market does not know its first entry.
		if b.totals.recounting && sawAll {
			b.totals.whole, b.totals.recounting = true, false
		}
		if !b.totals.recounting {
			delete(r.markets, id)
		}
	}
	if len(r.markets) > 0 && r.bytes > 0 {
		l.recount = r
	}
}

func (ts *totals) recount(t recounted, room Room) {
	switch _, known := ts.find(t.hash, t.account); {
	case known || !ts.recounting:
	case t.stated:
		ts.set(t.hash, t.account, t.value, room)
	default:
		ts.recounting = false // The bets from here back are too old to state a total.
	}
}
