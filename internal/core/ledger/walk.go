package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// walk goes back through one market's records, an entry at a time.
type walk struct {
	*Query
	prefix []byte // What the market's stored records start with.
	record stored // Scratch space.

	position uint64     // The newest position still to be read.
	entry    uint64     // The entry read last,
	oldest   schema.Key // and the key of the market's oldest record in it.

	blocks []Span // Those of volumes that may hold the rest, once a link has been missed.
}

// An anchor is a link filed under a market and a position, not under a key. To
// save space only every sixteenth position has one. A query starts at the first
// anchor at or after the end of its page, or at the market's newest record, and
// walks back through Link.Previous.
//
// A record that leaves its market not resident has an anchor too. The market may then be
// evicted, and its next record's link would not know the previous entry.
const anchorEvery = 16

// A statement's anchors last, so it has fewer. But its first entry of each day has one, whose link leads to the entry
// before. So where other links have gone, the way back to the next entry is through no more than a day's volumes.
const (
	statementAnchorEvery               = 32
	day                  schema.Micros = schema.Day
)

func (m *market) needsAnchor() bool { return m.position%anchorEvery == 0 || !m.resident() }

func (w *walk) fillPage() (err error) {
	last, every := w.after+uint64(len(w.page)), uint64(anchorEvery)
	if w.account {
		every = statementAnchorEvery
	}
	w.position = (last + every - 1) / every * every
	found := false
	if w.position >= w.head.position {
		w.position = w.head.position
		found, err = w.read(w.head.entry)
	}
	if !found && err == nil { // The newest entry may hold only a stray.
		found, err = w.followAnchor(w.head.entry)
	}
	if !found && err == nil {
		found, err = w.searchVolumes(w.head.entry)
	}
	if !found || err != nil {
		return cmp.Or(err, w.errNoWay())
	}
	return w.goOn()
}

// goOn steps back until the page is full, or the query must pause.
func (w *walk) goOn() error {
	w.rest = nil
	for steps := 0; w.position > w.after; steps++ {
		if w.pauseEvery != 0 && steps == w.pauseEvery {
			w.rest = w
			return nil
		}
		if found, err := w.stepBack(); !found || err != nil {
			return cmp.Or(err, w.errNoWay())
		}
	}
	return nil
}

func (w *walk) errNoWay() error {
	return fmt.Errorf("%w: it has no way to position %d", ErrBadIndex, w.position)
}

// stepBack reads the entry that holds the record before w.oldest.
func (w *walk) stepBack() (found bool, err error) {
	here, previous := Span{w.entry, w.entry}, func(link Link) uint64 { return link.Previous }
	found, err = w.follow(w.tagOf(&w.oldest), here, previous)
	if !found && err == nil && w.account {
		found, err = w.follow(w.anchorTag(w.position+1), here, previous)
	}
	if !found && err == nil {
		found, err = w.followAnchor(w.entry)
	}
	if !found && err == nil {
		found, err = w.searchVolumes(w.entry - 1)
	}
	return found, err
}

func (w *walk) anchorTag(position uint64) Tag {
	if w.account {
		return w.lasting(w.hashAnchor(w.id, position))
	}
	return w.tag(w.hash, w.hashAnchor(w.id, position))
}

// followAnchor reads the entry that holds w.position, if that has an anchor up to a given entry.
func (w *walk) followAnchor(last uint64) (bool, error) {
	return w.follow(w.anchorTag(w.position), Span{w.head.first, last}, func(link Link) uint64 { return link.Entry })
}

// follow reads the entries at one end of a tag's links, until one holds w.position.
func (w *walk) follow(tag Tag, within Span, end func(Link) uint64) (found bool, err error) {
	var failed error
	err = w.index.Links(tag, within, func(link Link) bool {
		if entry := end(link); entry != 0 {
			found, failed = w.read(entry)
		}
		return !found && failed == nil
	})
	return found, cmp.Or(err, failed)
}

// read copies an entry's records into the page. If the entry holds w.position, the
// walk moves to just before that entry.
func (w *walk) read(entry uint64) (found bool, err error) {
	epoch, batch, err := w.batches.Read(entry)
	if err != nil {
		return false, err
	}
	var oldest schema.Record
	err = scanBatch(entry, epoch, batch, w.prefix, &w.record, func() bool {
		rec := &w.record.Record
		if rec.OnStatement() != w.account || rec.Position == 0 {
			return true // A market and an account may have one name.
		}
		if oldest.Position == 0 {
			oldest = *rec
		}
		w.keep(rec)
		found = rec.Position == w.position
		return !found
	})
	if found {
		w.position, w.entry, w.oldest = oldest.Position-1, entry, oldest.Key
	}
	return found, err
}

// keep copies rec to its place in the page, if it has one.
func (w *walk) keep(rec *schema.Record) {
	if rec.Position > w.after && rec.Position-w.after <= uint64(len(w.page)) {
		kept := &w.page[rec.Position-w.after-1]
		*kept = *rec
		kept.Market, kept.Account, kept.RequestID = w.id, strings.Clone(rec.Account), strings.Clone(rec.RequestID)
		if w.account {
			kept.Market = strings.Clone(rec.Market)
		}
	}
}

// searchVolumes reads the block that holds w.position, if that is up to a given entry, and its links may have gone.
func (w *walk) searchVolumes(last uint64) (found bool, err error) {
	last = min(last, w.horizon.thinned().Last)
	w.blocks = slices.DeleteFunc(w.blocks, func(block Span) bool { return block.First > last })
	found, err = w.searchBlocks()
	for part := range backThrough(Span{w.head.first, last}) {
		if found || err != nil {
			break
		}
		if w.blocks, err = w.locate(Sought{Book: w.id}, part); err == nil {
			found, err = w.searchBlocks()
		}
	}
	if found || err != nil {
		return found, err
	}
	// Strays go back to earlier positions, which misleads a bisection.
	blocks, err := w.locate(Sought{Book: w.id}, Span{w.head.first, last})
	for i := 0; i < len(blocks) && !found && err == nil; i++ {
		w.blocks = []Span{blocks[i]}
		found, err = w.searchBlocks()
	}
	return found, err
}

// searchBlocks bisects w.blocks. It tries the last first, where all but a page's first step end.
func (w *walk) searchBlocks() (found bool, _ error) {
	for from, i := 0, len(w.blocks)-1; from < len(w.blocks); i = (from + len(w.blocks)) / 2 {
		var oldest schema.Record
		var entry, newest uint64
		err := w.scanBlock(w.blocks[i], func(in uint64, rec *stored) {
			follows := newest != 0 && rec.Position == newest+1 // Only a stray does not.
			if w.keep(&rec.Record); !found && !follows {
				oldest, entry = rec.Record, in
			}
			newest, found = rec.Position, found || rec.Position == w.position
		})
		switch {
		case err != nil:
			return false, err
		case found:
			w.position, w.entry, w.oldest, w.blocks = oldest.Position-1, entry, oldest.Key, w.blocks[:i]
			return true, nil
		case newest == 0:
			w.blocks = slices.Delete(w.blocks, i, i+1)
		case newest < w.position:
			from = i + 1
		default:
			w.blocks = w.blocks[:i]
		}
	}
	return false, nil
}
