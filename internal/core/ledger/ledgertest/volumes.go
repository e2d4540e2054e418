package ledgertest

import (
	"bytes"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Locate implements ledger.Volumes. Its blocks have three entries, and it returns some in vain.
func (l *Log) Locate(what ledger.Sought, within ledger.Span) (blocks []ledger.Span, _ error) {
	isSought := func(r *ledger.Record) bool {
		if k := what.Key; k != nil {
			releasesIt := r.Tagged == ledger.KindRelease && r.BetRequestID == k.RequestID
			return r.Market == k.Market && r.Account == k.Account && (r.RequestID == k.RequestID || releasesIt)
		}
		return r.Book() == what.Book
	}
	name := wire.Bytes(nil, what.Book) // Only to save time.
	if what.Key != nil {
		name = wire.Bytes(nil, what.Key.RequestID)
	}
	for first := within.First / 3 * 3; first <= within.Last; first += 3 {
		block, found := within.Intersect(ledger.Span{First: first, Last: first + 2}), first%23 == 0
		err := l.ReadSpan(block, func(_ uint64, epoch topology.Epoch, batch []byte) error {
			if !bytes.Contains(batch, name) {
				return nil
			}
			return ledger.Scan(epoch, batch, func(r *ledger.Record) { found = found || isSought(r) })
		})
		if err != nil {
			return nil, err
		} else if found {
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}

// ReadSpan implements ledger.Volumes.
func (l *Log) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) (err error) {
	for entry := span.First; entry <= span.Last && err == nil; entry++ {
		err = visit(entry, Epoch, (*l)[entry-1])
	}
	return err
}

var errStoreDown = fmt.Errorf("%w: the store is down", ledger.ErrMending)

// readVolume fails now and then, until the scenario has sent its last request.
func (r *replica) readVolume() error {
	if r.checkRead(); !r.calm && r.luck.IntN(40) == 0 {
		return errStoreDown
	}
	return nil
}

func (r *replica) Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error) {
	if err := r.readVolume(); err != nil {
		return nil, err
	}
	return r.log.Locate(what, within)
}

func (r *replica) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) error {
	if err := r.readVolume(); err != nil {
		return err
	}
	return r.log.ReadSpan(span, visit)
}
