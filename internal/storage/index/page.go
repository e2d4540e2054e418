package index

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// A checksum shows that a page is as it was written, and not that it was written well. So each page's
// layout is checked too, as it is read. The code that walks its items can then neither panic nor stop short.

var (
	errMalformed   = errors.New("malformed page")
	errOutOfOrder  = errors.New("its leaves are out of order")
	errRowCutShort = errors.New("a row lacks its last piece")
)

// openPage checks the page with a number, and returns its level and its items. Of a dense
// leaf it returns only those that are wanted, expanded into scratch.
func (f *footer) openPage(whole []byte, number uint64, scratch *items, wanted keyRange) (level byte, all items, err error) {
	if _, err := f.verify(whole, number*f.pageSize); err != nil {
		return 0, nil, err
	}
	size, rest := int(binary.LittleEndian.Uint16(whole[1:])), whole[pageHeaderSize:]
	ok := 0 < size && size <= len(rest)-wordSize
	if ok && whole[0] == denseLeaf {
		*scratch, ok = expand((*scratch)[:0], rest, size, wanted)
		all = *scratch
	} else if ok {
		level, all = parsePage(whole)
		ok = wellFormed(level, all, number)
	}
	if !ok {
		return 0, nil, fmt.Errorf("%w at byte %d", errMalformed, number*f.pageSize)
	}
	return level, all, nil
}

func wellFormed(level byte, all items, number uint64) bool {
	var last uint64
	for it := all; len(it) > 0; last, it = it.key(), it.next() {
		if !it.hasWholeItem() || it.key() < last {
			return false
		}
		if level > 0 && !isChildOf(it.value(), number) {
			return false
		}
	}
	return true
}

func (it items) hasWholeItem() bool {
	return len(it) >= itemHeaderSize && len(it) >= itemHeaderSize+int(it[wordSize])
}

// isChildOf reports whether a value names an earlier page, so that a descent must end, and has a whole filter if any.
func isChildOf(value []byte, parent uint64) bool {
	if len(value) < childSize || (len(value)-childSize)%keyed.BlockSize != 0 {
		return false
	}
	return uint64(binary.LittleEndian.Uint32(value)) < parent
}
