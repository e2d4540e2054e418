package ledgertest

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// catalog says which entries of a Log hold each key and each book. It reads each entry only once.
type catalog struct {
	through uint64 // The last entry that it has read.
	byKey   map[catalogKey][]uint64
	byBook  map[string][]uint64
}

type catalogKey struct{ market, account, requestID string }

func newCatalog(after uint64) *catalog {
	return &catalog{after, map[catalogKey][]uint64{}, map[string][]uint64{}}
}

func (c *catalog) add(entry uint64, epoch topology.Epoch, batch []byte) error {
	c.through = entry
	return ledger.Scan(epoch, batch, func(r *schema.Record) {
		c.byBook[r.Book()] = append(c.byBook[r.Book()], entry)
		key := catalogKey{r.Market, r.Account, r.RequestID}
		c.byKey[key] = append(c.byKey[key], entry)
		if r.Tagged == schema.KindRelease || r.Tagged == schema.KindReversal { // It is also found by the key that it names.
			key.requestID = r.BetRequestID
			c.byKey[key] = append(c.byKey[key], entry)
		}
	})
}

// locate returns blocks of three entries, some of them in vain.
func (c *catalog) locate(l *Log, what ledger.Sought, within ledger.Span) (blocks []ledger.Span, _ error) {
	if err := l.ReadSpan(ledger.Span{First: c.through + 1, Last: within.Last}, c.add); err != nil {
		return nil, err
	}
	entries := c.byBook[what.Book]
	if k := what.Key; k != nil {
		entries = c.byKey[catalogKey{k.Market, k.Account, k.RequestID}]
	}
	for first := within.First / 3 * 3; first <= within.Last; first += 3 {
		block := within.Intersect(ledger.Span{First: first, Last: first + 2})
		for len(entries) > 0 && entries[0] < block.First {
			entries = entries[1:]
		}
		found, inVain := len(entries) > 0 && block.Contains(entries[0]), first%23 == 0
		if found || inVain {
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}

// Locate implements ledger.Volumes.
func (l *Log) Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error) {
	return newCatalog(within.First-1).locate(l, what, within)
}

// ReadSpan implements ledger.Volumes.
func (l *Log) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) (err error) {
	for entry := span.First; entry <= span.Last && err == nil; entry++ {
		err = visit(entry, Epoch, (*l)[entry-1])
	}
	return err
}

var errStoreDown = fmt.Errorf("%w: the store is down", ledger.ErrMending)

// maxFailedReads bounds a scenario's time, and few reach it. A job that fails starts again,
// and one that reads 400 volumes would need 25,000 tries to get through by luck.
const maxFailedReads = 2000

// readVolume fails now and then, until the scenario has sent its last request.
func (r *replica) readVolume() error {
	if r.checkRead(); !r.calm && r.failedReads < maxFailedReads && r.luck.IntN(40) == 0 {
		r.failedReads++
		return errStoreDown
	}
	return nil
}

func (r *replica) Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error) {
	if err := r.readVolume(); err != nil {
		return nil, err
	}
	return r.catalog.locate(&r.log, what, within)
}

func (r *replica) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) error {
	if err := r.readVolume(); err != nil {
		return err
	}
	return r.log.ReadSpan(span, visit)
}
