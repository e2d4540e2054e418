package h2

import (
	"slices"

	"golang.org/x/net/http2"
)

// repeats remembers the heads that a client keeps sending, so that they are decoded and checked only once.
//
// Once every field of a request is in the table of headers, its block is a byte for each: an index into that
// table. Such a block changes nothing there, so the same bytes mean the same fields for as long as only such
// blocks arrive. Any other may change the table, and then all is forgotten.
type repeats struct {
	known [maxRepeats]*repeat
	next  int // The place to fill next.
}

// A remembered head takes about a kilobyte. Its strings are those of the table.
const maxRepeats, maxRepeatFields = 4, 16

// repeat never changes, but for its note.
type repeat struct {
	block  string
	fields []Field
	head   Head
	note   any
}

// onlyIndexes reports whether each byte of a block is a whole field (RFC 7541, 6.1). One of all ones goes on in the next.
func onlyIndexes(block []byte) bool {
	return !slices.ContainsFunc(block, func(b byte) bool { return b < 0x80 || b == 0xff })
}

func (r *repeats) find(block []byte) *repeat {
	for _, known := range r.known {
		if known != nil && known.block == string(block) {
			return known
		}
	}
	return nil
}

// readRepeat takes a frame that has arrived whole, and is nothing but a known block. For any other it returns nil, and reads nothing.
// The Framer would make a new frame for each, and has nothing left to check: such a frame has no padding and no priority.
func (c *conn) readRepeat(header http2.FrameHeader) *headerBlock {
	if header.Flags != http2.FlagHeadersEndHeaders || header.StreamID == 0 || int(header.Length) > c.in.Buffered() {
		return nil
	}
	fragment, _ := c.in.Peek(int(header.Length))
	known := c.repeats.find(fragment)
	if known == nil {
		return nil
	}
	_, _ = c.in.Discard(len(fragment))
	c.repeated.FrameHeader = header
	c.block = headerBlock{repeats: known}
	c.block.HeadersFrame, c.block.Fields = &c.repeated, known.fields
	return &c.block
}

// add takes a block that was found to be a well-formed request, and gives its head a note.
func (r *repeats) add(b *headerBlock, head *Head) {
	known := &repeat{block: string(b.HeaderBlockFragment()), fields: b.Fields}
	head.Note = &known.note
	known.head = *head
	r.known[r.next], r.next = known, (r.next+1)%maxRepeats
}

// parseHead reports whether the request that a block begins is well formed.
func (c *conn) parseHead(b *headerBlock, head *Head) bool {
	if b.repeats != nil {
		*head = b.repeats.head
		return true
	}
	if !head.parse(&b.MetaHeadersFrame) {
		return false
	}
	if b.mayRepeat && !b.Truncated {
		c.repeats.add(b, head)
	}
	return true
}
