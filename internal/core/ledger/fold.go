package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// FoldStates writes one state that says the same as several consecutive ones, the
// first of which began after a given entry. It may run on any goroutine. The result
// holds only markets that were resident at its beginning or at its end.
//
// It lists the accounts in the order of their hashes and then their names, so a later fold can merge them as they stream past.
// Only a state in another order is held in memory: that of one checkpoint, or a fold by an earlier build.
func FoldStates(write func([]byte) error, salt, after uint64, states []State) error {
	all, err := readStates(after, states)
	if err != nil {
		return err
	}
	fold := accountFold{salt: salt}
	for _, r := range all.accounts {
		list := accountList{r.state, r.left()}
		if fold.beginsUnsorted(r.stateReader) {
			if err := fold.sort(&list); err != nil {
				return err
			}
		}
		fold.lists = append(fold.lists, list)
	}
	size, err := fold.measure()
	if err != nil {
		return err
	}

	w := stateWriter{write: write}
	w.add(wire.Uint(nil, len(all.markets)+min(len(all.accounts), 1)))
	for _, m := range all.markets {
		w.add(m.raw)
	}
	if len(all.accounts) > 0 {
		summary := wire.Bytes(nil, all.summary)
		w.add(wire.Uint(wire.Bytes(nil, ""), len(summary)+size))
		w.add(summary)
		if _, err := fold.merge(w.add); err != nil {
			return err
		}
	}
	return w.flush()
}

// stateWriter gathers small pieces into a window. After its first error it writes nothing.
type stateWriter struct {
	write  func([]byte) error
	window []byte
	err    error
}

func (w *stateWriter) add(b []byte) {
	if len(w.window)+len(b) > stateWindow {
		_ = w.flush()
	}
	w.window = append(w.window, b...)
}

func (w *stateWriter) flush() error {
	if w.err == nil {
		w.err = w.write(w.window)
	}
	w.window = w.window[:0]
	return w.err
}

// accountList is the accounts of a state, which are its last so many bytes.
type accountList struct {
	state State
	size  int
}

// accountFold merges the lists of consecutive states.
type accountFold struct {
	salt  uint64
	lists []accountList // Oldest first.

	// Scratch space for sort.
	unsorted []byte
	keys     []uint64 // Each account's hash, and then its offset. They sort far faster than anything that needs a function to compare.
}

// accountCursor is a place in one of them.
type accountCursor struct {
	*stateReader
	list *accountList
	hash uint32
}

func (f *accountFold) open(list *accountList) *accountCursor {
	c := &accountCursor{stateReader: list.state.reader(), list: list}
	c.skipTo(list.size)
	return c
}

func (f *accountFold) advance(c *accountCursor) bool {
	ok := c.nextAccount()
	c.hash = hashAccount(c.id, f.salt)
	return ok
}

// beginsUnsorted tells a checkpoint's list by its first few accounts. A merge would find that out
// too, but only once it had come as far as the first one's hash, and would then have to start again.
func (f *accountFold) beginsUnsorted(r *stateReader) bool {
	const few = 16
	c := accountCursor{stateReader: r}
	for range few {
		if before := c.hash; f.advance(&c) && c.hash < before {
			return true
		}
	}
	return false
}

// measure returns the size of the merged list, which the format needs first. It puts the lists in order if need be.
func (f *accountFold) measure() (size int, _ error) {
	for {
		size = 0
		unsorted, err := f.merge(func(raw []byte) { size += len(raw) })
		if unsorted == nil {
			return size, err
		}
		if err := f.sort(unsorted); err != nil {
			return 0, err
		}
	}
}

// merge visits each account as the newest list has it. It stops at a list that turns out not to be in order, and returns that.
func (f *accountFold) merge(visit func(raw []byte)) (unsorted *accountList, err error) {
	var cursors []*accountCursor
	for i := range f.lists {
		if c := f.open(&f.lists[i]); f.advance(c) {
			cursors = append(cursors, c)
		} else if c.err != nil {
			return nil, c.err
		}
	}
	var name []byte
	for len(cursors) > 0 {
		least := cursors[0]
		for _, c := range cursors[1:] {
			if c.hash < least.hash || c.hash == least.hash && c.id <= least.id {
				least = c
			}
		}
		visit(least.raw)
		hash := least.hash
		name = append(name[:0], least.id...)
		for i := len(cursors) - 1; i >= 0; i-- {
			switch c := cursors[i]; {
			case c.hash != hash || c.id != string(name):
			case !f.advance(c):
				if cursors = slices.Delete(cursors, i, i+1); c.err != nil {
					return nil, c.err
				}
			case c.hash < hash || c.hash == hash && c.id < string(name):
				return c.list, nil
			}
		}
	}
	return nil, nil
}

// sort replaces a list with a copy in memory that is in order.
func (f *accountFold) sort(list *accountList) error {
	invariant.Check(uint64(list.size) < 1<<32, "a state of %d bytes is not in order", list.size)
	c := f.open(list)
	f.unsorted, f.keys = slices.Grow(f.unsorted, list.size), f.keys[:0]
	all := c.readRest(f.unsorted)
	for offset := 0; f.advance(c); offset += len(c.raw) {
		f.keys = append(f.keys, uint64(c.hash)<<32|uint64(offset))
	}
	if c.err != nil {
		return c.err
	}
	at := func(key uint64) (id string, raw []byte) {
		rest := all[uint32(key):]
		r := wire.NewReader(rest)
		id, _ = r.String(), r.Bytes()
		return id, rest[:r.Offset()]
	}
	slices.Sort(f.keys)
	for i, keys := 1, f.keys; i < len(keys); i++ { // The few that share a hash go by name.
		for j := i; j > 0 && keys[j-1]>>32 == keys[j]>>32; j-- {
			first, _ := at(keys[j-1])
			if second, _ := at(keys[j]); second < first {
				keys[j-1], keys[j] = keys[j], keys[j-1]
			}
		}
	}
	sorted := make([]byte, 0, len(all))
	var p keyed.Prefetcher
	for group := range slices.Chunk(f.keys, GroupSize) {
		for _, key := range group { // An account lies in two cache lines, as a rule.
			p.Add(&all[uint32(key)])
			p.Add(&all[min(int(uint32(key))+63, len(all)-1)])
		}
		p.Load()
		for _, key := range group {
			_, raw := at(key)
			sorted = append(sorted, raw...)
		}
	}
	*list = accountList{StateOf(sorted), len(sorted)}
	return nil
}
