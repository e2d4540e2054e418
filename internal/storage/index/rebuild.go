package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	// replayStepBytes is how much of the log one step of a rebuild applies.
	replayStepBytes = 512 << 10
	// maxLostPages bounds the memory of a rebuild to some 64 MiB of items. A run with
	// more bad pages is rebuilt in several rounds, each of which replays its span.
	maxLostPages = 16 << 10
	// maxReplayStates is how many states a replay keeps before it folds them.
	maxReplayStates = 64
)

// rebuild writes a new copy of a damaged run, while the old one goes on serving its
// sound pages. It takes those pages from the old file. It gets the rest from the log,
// by applying the run's span to a ledger of its own.
//
// Items with equal tags can lie on both sides of a page's edge. So it goes by tags:
// a tag is lost if a bad page could hold it, and all items with lost tags come from the log.
type rebuild struct {
	*check
	roundPages int // How many bad pages one round makes good.
	out        *writer
	state      []byte // The run's, once it is known.

	// A round covers the pages from page up to end, and the tags that they start.
	page, end uint64
	replay    *replay // Nil once the round's lost items have been found.
	found     []item  // Those that have yet to be written, in order.
}

// step does a bounded piece of the work, and returns the new run after the last.
func (b *rebuild) step(buf []byte) (*run, error) {
	switch {
	case b.replay != nil:
		return nil, b.replayStep()
	case b.page < b.end:
		return nil, b.copyStep(buf)
	case b.page < b.run.pages() || b.state == nil:
		return nil, b.beginRound()
	case b.out.added != b.run.items:
		return nil, fmt.Errorf("%w: the log gives it %d items, not %d", errNotFromLog, b.out.added, b.run.items)
	}
	return b.out.finish(b.state)
}

// errNotFromLog means that trying again would not help.
var errNotFromLog = errors.New("the run cannot be made again from the log")

func (b *rebuild) beginRound() (err error) {
	if b.state == nil && !b.badState {
		if b.state, err = b.run.readState(); err != nil {
			return err
		}
	}
	first, _ := slices.BinarySearch(b.badPages, b.page)
	if b.end = b.run.pages(); first+b.roundPages < len(b.badPages) {
		b.end = b.badPages[first+b.roundPages]
	}
	if first == len(b.badPages) && b.state != nil {
		return nil
	}
	b.replay, err = b.shard.newReplay(b.run, b.state == nil, func(t tag) bool {
		return (b.page == 0 || t >= b.run.fences[b.page]) && (b.end == b.run.pages() || t < b.run.fences[b.end]) && b.lost(t)
	})
	return err
}

// lost reports whether a bad page could hold t. A page's tags run from its fence up
// to and including the next page's.
func (b *rebuild) lost(t tag) bool {
	fences := b.run.fences
	i := sort.Search(len(b.badPages), func(i int) bool { return fences[b.badPages[i]] > t })
	return i > 0 && (b.badPages[i-1]+1 == b.run.pages() || t <= fences[b.badPages[i-1]+1])
}

func (b *rebuild) replayStep() (err error) {
	p := b.replay
	if err := p.step(); err != nil || p.ledger.Applied() < p.last {
		return err
	}
	if p.keepsState {
		b.state, err = ledger.Fold(b.run.seed, p.states)
	}
	slices.SortFunc(p.items, func(a, b item) int { return cmp.Or(cmp.Compare(a.hi, b.hi), cmp.Compare(a.lo, b.lo)) })
	b.found, b.replay = p.items, nil
	return err
}

// copyStep merges some of the sound pages with the items that came from the log.
func (b *rebuild) copyStep(buf []byte) error {
	for stop := min(b.end, b.page+chunkSize/pageSize); b.page < stop; b.page++ {
		if _, bad := slices.BinarySearch(b.badPages, b.page); bad {
			b.writeFoundBelow(b.run.fences[b.page])
			continue
		}
		page, err := b.run.readPart(buf[:pageSize], b.page*pageSize)
		if err != nil {
			return err
		}
		for stored := range slices.Chunk(b.run.itemsOf(page, b.page), itemSize) {
			if it := readItem(stored); !b.lost(it.tag()) {
				b.writeFoundBelow(it.tag())
				b.out.add(it)
			}
		}
	}
	if b.page == b.end {
		b.writeFoundBelow(1 << hashBits)
	}
	return b.out.err
}

func (b *rebuild) writeFoundBelow(t tag) {
	for ; len(b.found) > 0 && b.found[0].tag() < t; b.found = b.found[1:] {
		b.out.add(b.found[0])
	}
}

// replay applies one run's span of the log again. It is the index of the ledger that
// it drives, and keeps only the links that are wanted.
type replay struct {
	ledger *ledger.Ledger
	source source
	before ledger.Restored // The index as it was when the span began.
	last   uint64

	wants      func(tag) bool
	items      []item
	keepsState bool
	states     [][]byte
}

func (x *shardIndex) newReplay(r *run, keepsState bool, wants func(tag) bool) (_ *replay, err error) {
	p := &replay{source: x.source, before: ledger.Restored{Seed: r.seed, Applied: r.after}, last: r.last, wants: wants, keepsState: keepsState}
	for _, earlier := range x.chain() {
		if earlier.last > r.after {
			break
		}
		state, err := earlier.readState()
		if err != nil {
			return nil, earlier.condemn(err)
		}
		p.before.States = append(p.before.States, state)
	}
	p.ledger, err = ledger.Load(p, nil) // Applying reads no earlier batch.
	p.before.States = nil
	return p, err
}

func (p *replay) step() error {
	entries, err := p.source.log.Entries(p.ledger.Applied()+1, p.last+1, replayStepBytes)
	for _, e := range entries {
		if err := p.ledger.Apply(e.Index, e.Epoch, e.Batch(), nil); err != nil {
			return fmt.Errorf("%w: %w", errNotFromLog, err)
		}
	}
	return err
}

// Restore implements ledger.Index.
func (p *replay) Restore() (ledger.Restored, error) { return p.before, nil }

// Add implements ledger.Index.
func (p *replay) Add(hash uint64, link ledger.Link) {
	if t := tagOf(hash); p.wants(t) {
		p.items = append(p.items, newItem(t, link))
	}
}

// Lookup implements ledger.Index.
func (p *replay) Lookup(uint64, []ledger.Link) ([]ledger.Link, error) {
	return nil, errors.New("a replay of the log looks nothing up")
}

// Warm implements ledger.Index.
func (p *replay) Warm([]uint64) {}

// Due implements ledger.Index.
func (p *replay) Due(work int) bool { return work >= checkpointWork || p.ledger.Applied() == p.last }

// Checkpoint implements ledger.Index.
func (p *replay) Checkpoint(_ uint64, state []byte) (err error) {
	if !p.keepsState {
		return nil
	}
	if p.states = append(p.states, state); len(p.states) == maxReplayStates {
		state, err = ledger.Fold(p.before.Seed, p.states)
		p.states = [][]byte{state}
	}
	return err
}
