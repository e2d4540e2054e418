package ledger

import (
	"cmp"
	"fmt"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
)

// job is what a Search and a Query share: the way to the disk, and the loading of their market.
type job struct {
	ledger  *Ledger // Run may use only its hasher.
	index   IndexReader
	batches Batches
	hash    uint64
	id      string
	account bool // The id is an account's. Those are always in memory.
	load    bool // The market was not in memory, or only partly.

	// Run fills these in.
	thinPart
	ran    bool
	err    error
	stored market // The market as the index had it,
	saved  uint64 // with all the records up to this entry.
}

// newJob also returns the market's book, if it has one. That may be partial.
func (l *Ledger) newJob(id string) (job, *book) {
	l.index.Publish()
	j := job{ledger: l, index: l.index, batches: l.batches, hash: l.hasher.hashMarket(id), id: id}
	b := l.books.find(j.hash, id)
	j.load = b == nil || !b.complete()
	return j, b
}

func (l *Ledger) newStatementJob(account string) job {
	l.index.Publish()
	return job{ledger: l, index: l.index, batches: l.batches, hash: l.hasher.hashMarket(account), id: account, account: true}
}

// ReadFrom has a job that has yet to run read the log by another way, of which it uses no memory.
func (j *job) ReadFrom(batches Batches) { j.batches = batches }

// loadRows folds the market's rows. It reads them all, since one that looks complete may begin with a stray.
func (j *job) loadRows() error {
	j.saved, j.stored = j.index.Saved(), market{}
	var malformed error
	err := j.index.Rows(j.hash, j.id, Span{1, math.MaxUint64}, func(value []byte) bool {
		var older market
		older, malformed = decodeRow(value)
		j.stored = j.stored.over(older)
		return malformed == nil
	})
	return cmp.Or(err, malformed)
}

// completeMarket follows loadRows.
func (j *job) completeMarket() error {
	err := j.addUpDroppedRow()
	if err == nil && j.stored.partial() {
		return errNoFirstRecord(j.id)
	}
	return err
}

func errNoFirstRecord(market string) error {
	return fmt.Errorf("%w: it lacks the first record of market %s", ErrBadIndex, market)
}

// finish returns the complete book of a job's market, using what the job loaded. It
// returns nil if there is none and the job cannot make one.
func (l *Ledger) finish(j *job) (*book, error) {
	invariant.Check(j.ran && j.ledger == l, "a job was concluded before it had run, or by another ledger")
	if j.err != nil || j.account {
		return nil, j.err
	}
	switch b := l.books.find(j.hash, j.id); {
	case b != nil && b.complete():
		return b, nil
	case !j.load || l.books.evictedUpTo > j.saved:
		// Since the job ran, the market may have changed and been evicted again. To
		// decide on what the job loaded would then give two records one position.
		return nil, nil
	case b == nil:
		return l.cache(j.hash, j.id, j.stored), nil
	case j.stored.position == 0 && b.applied.partial():
		return nil, errNoFirstRecord(j.id)
	default:
		b.applied, b.doubtful = b.applied.over(j.stored), false
		return b, nil
	}
}
