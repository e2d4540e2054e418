package volume

import (
	"bytes"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Nearly every body is a batch of the ledger's, which has this outline:
//
//	batch  = version time (length record)*
//	record = market tag? account request-id verdict position tail
//
// That is all that a volume knows of records, and only as a guess at what compresses well. A body or
// a record that does not fit is stored as it is. So any bytes come back unchanged, whatever the ledger adds.
// That includes a varint with needless bytes, which a wire.Reader refuses.
//
// The columns, whose order is part of the format:
const (
	heads     = iota // What each entry has once.
	shapes           // The lengths of each record's parts.
	markets          // What a record's market does not share with that of the record before.
	accounts         // The same for its account.
	requests         // The same for its request id.
	verdicts         // One for each record.
	positions        // Of a record whose market is not that of the record before.
	steps            // For any other, its position less that record's.
	verbatim         // Bodies and records that do not fit the outline.
	tails            // The first of the columns of tails. Each takes one varint, but the last, which takes all that is left.

	columnCount = tails + 9
)

const (
	nameCount, requestName = 3, 2 // A record's market, account and request id.
	// maxAccountBytes is the largest number in the place of an account's length that is not a tag.
	maxAccountBytes = 64
)

// context is what a record is compared with: the one before it in its block.
type context struct {
	time, position uint64
	names          [nameCount][]byte
	shared         [nameCount]int // How much of the name before it each one kept, when it last changed.
}

func (c *context) reset() {
	c.time, c.position, c.shared = 0, 0, [nameCount]int{}
	for i := range c.names {
		c.names[i] = c.names[i][:0]
	}
}

// splitter deals bodies out into columns.
type splitter struct {
	context
	slicer
	columns [columnCount][]byte
}

func (s *splitter) reset() {
	s.context.reset()
	s.slicer = slicer{cuts: s.cuts[:0], keyHashes: s.keyHashes[:0]}
	for i := range s.columns {
		s.columns[i] = s.columns[i][:0]
	}
}

func (s *splitter) put(column int, n uint64) { s.columns[column] = wire.Uint(s.columns[column], n) }

func (s *splitter) putVerbatim(flagIn int, b []byte) {
	s.put(flagIn, 0)
	s.columns[verbatim] = wire.Bytes(s.columns[verbatim], b)
}

func (s *splitter) split(body []byte) {
	r := wire.NewReader(body)
	version, time := r.Uint(), r.Uint()
	ahead, count := r, uint64(0)
	for ; ahead.Len() > 0; count++ {
		ahead.Bytes()
	}
	if ahead.Err() != nil || count == 0 {
		s.putVerbatim(heads, body)
		return
	}
	s.put(heads, count)
	s.put(heads, version)
	s.put(heads, time-s.time) // A clock that goes back wraps around, which is rare enough.
	for s.time = time; r.Len() > 0; {
		s.splitRecord(r.Bytes())
	}
}

func (s *splitter) splitRecord(record []byte) {
	r := wire.NewReader(record)
	names, tag := readNames(&r)
	key := record[:r.Offset()]
	verdict, position := r.Uint(), r.Uint()
	if r.Err() != nil {
		s.putVerbatim(shapes, record)
		return
	}
	tail := record[len(record)-r.Len():]
	afresh := s.noteKey(key, 1+len(record))
	s.putShape(len(tail), tag != 0, tag)
	s.put(verdicts, verdict)
	if !afresh && bytes.Equal(names[0], s.names[0]) {
		s.put(steps, position-s.position)
	} else {
		s.put(positions, position)
	}
	s.position = position
	for i, name := range names {
		s.splitName(i, name, afresh)
	}
	for i := tails; len(tail) > 0; i++ {
		column, isLast := s.columns[i], i == columnCount-1
		for more := true; more && len(tail) > 0; tail = tail[1:] {
			column, more = append(column, tail[0]), tail[0] >= 0x80 || isLast
		}
		s.columns[i] = column
	}
}

// readNames reads the start of a record. The tag is zero if it has none.
func readNames(r *wire.Reader) (_ [nameCount][]byte, tag uint64) {
	market := r.Bytes()
	length := r.Uint()
	if length > maxAccountBytes {
		tag, length = length, r.Uint()
	}
	return [nameCount][]byte{market, r.Take(length), r.Bytes()}, tag
}

// putShape stores a length, and maybe one more number. It never stores zero, which is left for other uses.
func (s *splitter) putShape(length int, more bool, n uint64) {
	if !more {
		s.put(shapes, uint64(length+1)<<1)
		return
	}
	s.put(shapes, uint64(length+1)<<1|1)
	s.put(shapes, n)
}

// splitName takes nothing from the record before, if it is to begin afresh.
func (s *splitter) splitName(i int, name []byte, afresh bool) {
	shared := 0
	if !afresh {
		if bytes.Equal(name, s.names[i]) {
			s.put(shapes, 0)
			return
		}
		shared = sharedStem(name, s.names[i])
	}
	s.putShape(len(name)-shared, afresh || shared != s.shared[i], uint64(shared))
	s.columns[markets+i] = append(s.columns[markets+i], name[shared:]...)
	s.names[i], s.shared[i] = append(s.names[i][:0], name...), shared
}

// sharedStem returns how much of a name is worth taking from the one before. Names that share
// a digit or two do so by chance, and to say that the stem has changed would cost more than they do.
func sharedStem(name, before []byte) (shared int) {
	const byChance = 3
	for shared < min(len(name), len(before)) && name[shared] == before[shared] {
		shared++
	}
	stem := shared
	for stem > 0 && '0' <= name[stem-1] && name[stem-1] <= '9' {
		stem--
	}
	if shared-stem <= byChance {
		return stem
	}
	return shared
}

// joiner is the inverse of splitter.
type joiner struct {
	context
	columns [tails]wire.Reader
	// The columns of tails are read a byte at a time, which a wire.Reader is too slow for.
	tails     [columnCount - tails][]byte
	tailsRead [columnCount - tails]int

	body, record []byte
}

// outline is what the column of shapes says of a record, apart from its names.
type outline struct {
	verbatim       bool // It has no parts.
	tag, tailBytes uint64
}

// load takes a block's i'th column.
func (j *joiner) load(i int, column []byte) {
	if i < tails {
		j.columns[i] = wire.NewReader(column)
	} else {
		j.tails[i-tails], j.tailsRead[i-tails] = column, 0
	}
}

func (j *joiner) failed() bool {
	for i := range j.columns {
		if j.columns[i].Err() != nil {
			return true
		}
	}
	return false
}

// join returns the next body, which is good until the next call.
func (j *joiner) join() []byte {
	head := &j.columns[heads]
	body, count := j.appendHead(j.body[:0])
	for ; count > 0 && head.Err() == nil && j.hasRecord(); count-- {
		if body = wire.Bytes(body, j.joinRecord(j.nextNames())); len(body) > maxBlockBytes {
			head.Fail()
		}
	}
	j.body = body
	return body
}

// appendHead appends what the next body has before its records, and counts those.
func (j *joiner) appendHead(b []byte) (_ []byte, count uint64) {
	head := &j.columns[heads]
	if count = head.Uint(); count == 0 {
		return append(b, j.columns[verbatim].Bytes()...), 0
	}
	b = wire.Uint(b, head.Uint())
	j.time += head.Uint()
	return wire.Uint(b, j.time), count
}

// hasRecord is asked before each record that a body should have. It fails the joiner if there is none.
func (j *joiner) hasRecord() bool {
	if j.columns[shapes].Len() == 0 {
		j.columns[shapes].Fail()
		return false
	}
	return true
}

// nextNames begins the next record, and puts its names and position in the context.
func (j *joiner) nextNames() (o outline) {
	shape := j.columns[shapes].UintUpTo(maxBlockBytes)
	if shape == 0 {
		return outline{verbatim: true}
	} else if shape&1 != 0 {
		o.tag = j.columns[shapes].Uint()
	}
	o.tailBytes = max(shape>>1, 1) - 1
	if sameMarket := j.joinName(0); sameMarket {
		j.position += j.columns[steps].Uint()
	} else {
		j.position = j.columns[positions].Uint()
	}
	for i := 1; i < nameCount; i++ {
		j.joinName(i)
	}
	return o
}

// joinRecord returns the record that nextNames has begun, which is good until the next call.
func (j *joiner) joinRecord(o outline) []byte {
	if o.verbatim {
		return j.columns[verbatim].Bytes()
	}
	b := wire.Bytes(j.record[:0], j.names[0])
	if o.tag != 0 {
		b = wire.Uint(b, o.tag)
	}
	for _, name := range j.names[1:] {
		b = wire.Bytes(b, name)
	}
	b = wire.Uint(wire.Uint(b, j.columns[verdicts].Uint()), j.position)
	j.record = j.appendTail(b, o.tailBytes)
	return j.record
}

func (j *joiner) appendTail(b []byte, size uint64) []byte {
	for i := 0; size > 0; i++ {
		from, at, isLast := j.tails[i], j.tailsRead[i], i == len(j.tails)-1
		for more := true; more && size > 0; at, size = at+1, size-1 {
			if at >= len(from) {
				j.columns[heads].Fail()
				return b
			}
			b, more = append(b, from[at]), from[at] >= 0x80 || isLast
		}
		j.tailsRead[i] = at
	}
	return b
}

func (j *joiner) joinName(i int) (same bool) {
	in := &j.columns[shapes]
	shape := in.Uint()
	if shape == 0 {
		return true
	} else if shape&1 != 0 {
		j.shared[i] = int(in.UintUpTo(uint64(len(j.names[i]))))
	}
	j.names[i] = append(j.names[i][:j.shared[i]], j.columns[markets+i].Take(shape>>1-1)...)
	return false
}
