package ledger

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Only a market's every sixteenth position is indexed. A read starts at the
// first such anchor at or after the end of its page, or at the market's newest
// record, and walks back along the links of the keys that it meets.
const anchorEvery = 16

// Find returns the applied record under a key, and the entry that holds it.
func (l *Ledger) Find(key Key) (rec Record, entry uint64, ok bool, err error) {
	l.key = appendKey(l.key[:0], &key)
	if l.links, err = l.index.Lookup(l.hashKey(l.key), l.links[:0]); err != nil {
		return Record{}, 0, false, err
	}
	for _, link := range l.links {
		err := l.scan(link.Entry, l.key, func(found *Record) { rec, ok = *found, true })
		if err != nil {
			return Record{}, 0, false, err
		}
		if ok {
			rec.Key = key // Equal, and does not pin the batch.
			return rec, link.Entry, true, nil
		}
	}
	return Record{}, 0, false, nil
}

// Read returns a market as applied, with up to limit of its records after a
// position. The view's Position is zero if the market was never heard of. A page
// costs a lookup and a read of the log for each entry that it spans.
func (l *Ledger) Read(market string, after uint64, limit int) (View, error) {
	m := l.market(market)
	view := View{Status: m.status, Rules: m.rules, Version: m.version, Escrow: m.escrow, Position: m.position}
	if after >= m.position || limit <= 0 {
		return view, nil
	}
	view.Records = make([]Record, min(m.position-after, uint64(limit)))
	w := walk{Ledger: l, market: market, prefix: wire.Bytes(nil, market), after: after, page: view.Records}
	if err := w.fill(&m); err != nil {
		return View{}, fmt.Errorf("reading market %s: %w", market, err)
	}
	return view, nil
}

// walk goes back through one market's records, an entry at a time.
type walk struct {
	*Ledger
	market string
	prefix []byte // What the market's stored records start with.
	after  uint64
	page   []Record

	position uint64   // The newest position still to be reached.
	entries  []uint64 // It is in one of these.
}

func (w *walk) fill(m *market) error {
	last := w.after + uint64(len(w.page))
	w.position = (last + anchorEvery - 1) / anchorEvery * anchorEvery
	if w.position >= m.position {
		w.position, w.entries = m.position, []uint64{m.entry}
	} else if err := w.follow(w.hashAnchor(w.market, w.position), func(link Link) uint64 { return link.Entry }); err != nil {
		return err
	}
	for {
		oldest, err := w.step()
		if err != nil || w.position <= w.after {
			return err
		}
		if err := w.follow(w.Hash(&oldest), func(link Link) uint64 { return link.Previous }); err != nil {
			return err
		}
	}
}

// follow makes one end of each of a hash's links the entries to try next.
func (w *walk) follow(hash uint64, end func(Link) uint64) (err error) {
	w.links, err = w.index.Lookup(hash, w.links[:0])
	w.entries = w.entries[:0]
	for _, link := range w.links {
		if entry := end(link); entry != 0 && !slices.Contains(w.entries, entry) {
			w.entries = append(w.entries, entry)
		}
	}
	return err
}

// step finds the entry that holds w.position, moves to just before that entry,
// and returns the key of the market's oldest record in it.
func (w *walk) step() (Key, error) {
	for _, entry := range w.entries {
		var oldest Record
		found := false
		err := w.scan(entry, w.prefix, func(rec *Record) {
			if oldest.Position == 0 {
				oldest = *rec
			}
			found = found || rec.Position == w.position
			w.keep(rec)
		})
		if err != nil {
			return Key{}, err
		}
		if found {
			w.position = oldest.Position - 1
			return oldest.Key, nil
		}
	}
	return Key{}, fmt.Errorf("the index has no way to position %d: erase it, and it will be rebuilt from the log", w.position)
}

// keep copies rec to its place in the page, if it has one.
func (w *walk) keep(rec *Record) {
	if rec.Position > w.after && rec.Position-w.after <= uint64(len(w.page)) {
		kept := &w.page[rec.Position-w.after-1]
		*kept = *rec
		kept.Key = Key{Market: w.market, Account: strings.Clone(rec.Account), RequestID: strings.Clone(rec.RequestID)}
	}
}

// scan visits the records of an applied entry whose encoding starts with prefix.
func (l *Ledger) scan(entry uint64, prefix []byte, visit func(*Record)) error {
	epoch, batch, err := l.batches.Batch(entry)
	if err != nil {
		return err
	}
	br, err := readBatch(epoch, batch)
	for err == nil && br.next(prefix) {
		if _, err = br.decode(&l.record); err == nil {
			visit(&l.record.Record)
		}
	}
	if err == nil {
		err = br.err()
	}
	if err != nil {
		return fmt.Errorf("reading entry %d back: %w", entry, err)
	}
	return nil
}
