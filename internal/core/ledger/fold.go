package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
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
		fold.lists = append(fold.lists, accountList{r.state, r.left()})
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
	var keys []uint64 // Each account's hash, and then its offset. They sort far faster than anything that needs a function to compare.
	all, c := make([]byte, 0, list.size), f.open(list)
	for f.advance(c) {
		keys, all = append(keys, uint64(c.hash)<<32|uint64(len(all))), append(all, c.raw...)
	}
	if c.err != nil {
		return c.err
	}
	invariant.Check(uint64(len(all)) < 1<<32, "a state of %d bytes is not in order", len(all))
	at := func(key uint64) (id string, raw []byte) {
		rest := all[uint32(key):]
		r := wire.NewReader(rest)
		id, _ = r.String(), r.Bytes()
		return id, rest[:len(rest)-r.Len()]
	}
	slices.Sort(keys)
	sorted := make([]byte, 0, len(all))
	for len(keys) > 0 {
		alike := 1
		for alike < len(keys) && keys[alike]>>32 == keys[0]>>32 {
			alike++
		}
		slices.SortFunc(keys[:alike], func(a, b uint64) int {
			first, _ := at(a)
			second, _ := at(b)
			return strings.Compare(first, second)
		})
		for _, key := range keys[:alike] {
			_, raw := at(key)
			sorted = append(sorted, raw...)
		}
		keys = keys[alike:]
	}
	*list = accountList{StateOf(sorted), len(sorted)}
	return nil
}
