package ledger

import (
	"bytes"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A tally is a sum of money of which there are too many to keep in memory. There are two sorts:
//
//   - An account's total on a capped market: its accepted liabilities, less its releases.
//   - What is left of a bet that has been released from, or of a payout that has been reversed, which is nothing.
//
// The log is their only store. Each record that changes a tally states its new value, and its entry is linked
// under the tally's tag. So the newest such record is the answer, a follower applies one without reading
// anything, and a checkpoint has nothing to save. The tag is in the market's filter too, so the usual
// answer, that no record has changed the tally, costs no read.
//
// A key's search may stop at the first record that it finds, but a tally's must see every link. If it passed over
// a damaged part of the index, an older record would speak for a newer, and a bet could give back its liability twice.
//
// It has the key of the bet or the payout. Its RequestID is empty for an account's total.
type tally schema.Key

func totalOf(k *schema.Key) tally { return tally{Market: k.Market, Account: k.Account} }

// remainderOf returns the tally of what a cancel, a release or a reversal names.
func remainderOf(k *schema.Key, requestID string) tally {
	t := tally{Market: k.Market, Account: k.Account, RequestID: requestID}
	if k.Tagged == schema.KindReversal {
		t.Tagged = schema.KindPayout
	}
	return t
}

// loweredBy returns the kind of record that takes from the tally.
func (t *tally) loweredBy() schema.Kind {
	if t.Tagged == schema.KindPayout {
		return schema.KindReversal
	}
	return schema.KindRelease
}

func (t *tally) isTotal() bool { return t.RequestID == "" }

// tallySeparator is in no market's id and no account.
const tallySeparator = '/'

// appendID appends what the tally's hash is made from. Indexes on disk depend on it.
func (t *tally) appendID(b []byte) []byte {
	b = append(append(append(b, t.Market...), tallySeparator), t.Account...)
	if t.isTotal() {
		return b
	}
	if t.Tagged == schema.KindPayout { // It may have the ids of a bet.
		b = append(b, tallySeparator)
	}
	return append(append(b, tallySeparator), t.RequestID...)
}

func (h hasher) hashTally(t *tally) uint64 {
	var scratch [schema.MaxKeySize]byte
	return h.hashKey(t.appendID(scratch[:0])) &^ h.ignored
}

// reading is what some consecutive records say of a tally.
type reading struct {
	value int64
	// stated is set if the value is the tally's. Otherwise it is what those records added to it. That is zero,
	// except that bets from before batch format 5 do not state their account's total.
	stated bool
}

// then returns the reading of r's records and the newer ones that follow them.
func (r reading) then(newer reading) reading {
	if newer.stated {
		return newer
	}
	return reading{r.value + newer.value, r.stated}
}

// in returns what one record says of the tally.
func (t *tally) in(rec *stored) reading {
	switch {
	case rec.Outcome != schema.Accepted || rec.Market != t.Market || rec.Account != t.Account:
	case t.isTotal() && rec.statesTotal:
		return reading{rec.total, true}
	case t.isTotal():
		return reading{value: rec.Liability}
	case rec.Tagged == t.loweredBy() && rec.BetRequestID == t.RequestID:
		return reading{rec.Remaining, true}
	}
	return reading{}
}

// inBatch returns what an entry says of the tally. It decodes only records that are the account's.
func (t *tally) inBatch(epoch topology.Epoch, batch []byte, rec *stored) (r reading, err error) {
	var scratch [2][schema.MaxKeySize]byte
	releases := appendKeyPrefix(scratch[0][:0], &schema.Key{Market: t.Market, Account: t.Account, Tagged: t.loweredBy()})
	bets := appendKeyPrefix(scratch[1][:0], &schema.Key{Market: t.Market, Account: t.Account})
	br, err := readBatch(epoch, batch)
	for err == nil && br.next(nil) {
		if bytes.HasPrefix(br.raw, releases) || t.isTotal() && bytes.HasPrefix(br.raw, bets) {
			_, err = br.decode(rec)
			r = r.then(t.in(rec))
		}
	}
	if err != nil {
		return r, err
	}
	return r, br.err()
}

// inEntries reads some entries, newest first, until one states the tally.
func (t *tally) inEntries(entries []uint64, read func(uint64) (topology.Epoch, []byte, error), rec *stored) (r reading, err error) {
	slices.Sort(entries)
	for _, entry := range slices.Backward(slices.Compact(entries)) {
		epoch, batch, err := read(entry)
		if err != nil {
			return r, err
		}
		older, err := t.inBatch(epoch, batch, rec)
		if err != nil {
			return r, errReadingBack(entry, err)
		}
		if r = older.then(r); r.stated {
			break
		}
	}
	return r, nil
}

// recall reads a tally from the applied entries after a given one, if memory has all that this needs.
func (l *Ledger) recall(after uint64, b *book, t *tally) (r reading, ok bool) {
	tag := l.hasher.tag(l.hasher.hashBook(b), l.hasher.hashTally(t))
	suspects := b.suspects(tag, after)
	if suspects.Empty() {
		return reading{}, true
	}
	entries, sawEveryLink := l.recentEntries(tag, suspects)
	r, err := t.inEntries(entries, l.readCached, &l.found) // A search will meet any other error again, and report it.
	return r, err == nil && (r.stated || sawEveryLink)
}

// recentEntries returns the newest of the entries in a span that are linked under a tag, and
// whether those are all. It uses only memory. The slice is good until the next call.
func (l *Ledger) recentEntries(tag Tag, within Span) (_ []uint64, all bool) {
	var since uint64
	l.links, since = l.index.Recent(tag, l.links[:0])
	l.entries = l.entries[:0]
	for _, link := range l.links {
		if link.Entry > since && within.Contains(link.Entry) {
			l.entries = append(l.entries, link.Entry)
		}
	}
	return l.entries, since < within.First
}

// applyTallies takes in what an accepted bet, release or reversal says of its tallies.
func (l *Ledger) applyTallies(b *book, rec *stored, entry uint64) {
	link := func(tally uint64) {
		tag := l.hasher.tag(l.hasher.hashBook(b), tally)
		b.keys.add(tag, Span{entry, entry}, &l.filters)
		if !l.linked.repeats(tag, entry) {
			l.index.Add(tag, Link{Entry: entry})
			l.unsaved.work++
		}
	}
	if rec.StatesRemainder() {
		remainder := remainderOf(&rec.Key, rec.BetRequestID)
		link(l.hasher.hashTally(&remainder))
	}
	if !b.applied.totalIsChangedBy(rec) {
		return
	}
	total := totalOf(&rec.Key)
	hash := l.group.hashTally(l.hasher, &total)
	link(hash)
	r := total.in(rec)
	if !r.stated {
		before, known := b.totals.find(hash, rec.Account)
		r = reading{before, known}.then(r)
	}
	if r.stated {
		b.totals.set(hash, rec.Account, r.value, l.totalsRoom)
	} else {
		b.totals.recounting = false
	}
}

// linked remembers some of the tags that an entry has been linked under, so that an account with a thousand bets
// in it gets about one link. It depends on no earlier entry, so every replay makes the same links.
type linked [64]struct {
	tag   Tag
	entry uint64
}

func (k *linked) repeats(tag Tag, entry uint64) bool {
	last := &k[tag%Tag(len(k))]
	same := last.tag == tag && last.entry == entry
	last.tag, last.entry = tag, entry
	return same
}
