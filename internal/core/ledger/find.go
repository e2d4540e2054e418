package ledger

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Presence says whether a key has an applied record.
type Presence uint8

const (
	// Unknown means that only the disk can tell. Use a [Search].
	Unknown Presence = iota
	// Present comes with the record, and the entry that holds it.
	Present
	// Absent also means that [Draft.Decide] may be called for the key, if no other
	// method of the ledger is called first. After one, see [Ledger.CanDecide].
	Absent
)

// Find looks for the applied record under a key, in memory only.
func (l *Ledger) Find(key Key) (rec Record, entry uint64, p Presence, err error) {
	hash := l.hashMarket(key.Market)
	b := l.book(hash, key.Market)
	if b == nil {
		return Record{}, 0, Unknown, nil
	}
	l.key = appendKey(l.key[:0], &key)
	entry, p, err = l.findAfter(0, b, l.key, l.tag(hash, l.hashKey(l.key)))
	if p == Present {
		rec = l.found.Record
		rec.Key = key // Equal, and does not pin the batch.
	}
	return rec, entry, p, err
}

// findAfter looks in memory for an encoded key among the entries after a given one.
// If the key is present, it leaves the record in l.found.
func (l *Ledger) findAfter(after uint64, b *book, key []byte, tag Tag) (entry uint64, p Presence, err error) {
	suspects := b.keys.where(tag).extend(b.missing()).Intersect(Span{after + 1, b.applied.entry})
	if suspects.Empty() {
		return 0, Absent, nil
	}
	var since uint64
	if l.links, since = l.index.Recent(tag, l.links[:0]); since < suspects.First {
		p = Absent
	}
	for _, link := range l.links {
		if !suspects.Contains(link.Entry) {
			continue
		}
		epoch, batch, ok := l.batches.Cached(link.Entry)
		if !ok {
			p = Unknown
		} else if found, err := findInBatch(link.Entry, epoch, batch, key, &l.found); err != nil {
			return 0, Unknown, err
		} else if found {
			return link.Entry, Present, nil
		}
	}
	return 0, p, nil
}

// findInBatch decodes the record with an encoded key into rec, if the batch has it.
func findInBatch(entry uint64, epoch topology.Epoch, batch, key []byte, rec *stored) (found bool, err error) {
	err = scanBatch(entry, epoch, batch, key, rec, func() bool {
		found = true
		return false
	})
	return found, err
}

// scanBatch decodes into rec each record whose encoding starts with prefix, and
// calls visit, until that returns false.
func scanBatch(entry uint64, epoch topology.Epoch, batch, prefix []byte, rec *stored, visit func() bool) error {
	br, err := readBatch(epoch, batch)
	for err == nil && br.next(prefix) {
		if _, err = br.decode(rec); err == nil && !visit() {
			return nil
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
