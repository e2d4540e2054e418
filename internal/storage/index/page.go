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

// verifyPage checks the page with a number, and returns it without its checksum.
func (f *footer) verifyPage(whole []byte, number uint64) ([]byte, error) {
	page, err := f.verify(whole, number*f.pageSize)
	if err == nil && !wellFormed(whole, number) {
		return nil, fmt.Errorf("%w at byte %d", errMalformed, number*f.pageSize)
	}
	return page, err
}

func wellFormed(whole []byte, number uint64) bool {
	level, size, rest := whole[0], int(binary.LittleEndian.Uint16(whole[1:])), whole[pageHeaderSize:]
	if size == 0 || size > len(rest)-wordSize {
		return false
	}
	if level == denseLeaf {
		return wellFormedDense(rest, size)
	}
	var last uint64
	for it := items(rest[:size]); len(it) > 0; last, it = it.key(), it.next() {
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
