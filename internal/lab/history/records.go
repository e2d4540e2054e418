package history

// Records is a list of records, packed as entries are: about 75 bytes each, which the
// garbage collector never scans. The zero value is empty.
type Records struct {
	blocks [][]byte
	places []place
}

type place struct{ block, offset uint32 }

const (
	// typicalRecordBytes saves most blocks from growing while they are packed.
	typicalRecordBytes = 96
	blockBytes         = 8 << 10
)

// PackRecords copies some records.
func PackRecords(records []Record) Records {
	rs := Records{blocks: [][]byte{make([]byte, 0, min(len(records)*typicalRecordBytes, blockBytes))}, places: make([]place, 0, len(records))}
	for i := range records {
		rs.Add(&records[i])
	}
	return rs
}

// Add copies a record to the end of the list.
func (rs *Records) Add(rec *Record) {
	last := len(rs.blocks) - 1
	if last < 0 || len(rs.blocks[last]) > blockBytes-2*typicalRecordBytes {
		rs.blocks = append(rs.blocks, make([]byte, 0, blockBytes))
		last++
	}
	rs.places = append(rs.places, place{uint32(last), uint32(len(rs.blocks[last]))})
	rs.blocks[last] = appendRecord(rs.blocks[last], rec, wholeRecord)
}

// Select returns the records with the given numbers, and shares their bytes.
func (rs *Records) Select(numbers []int) Records {
	some := Records{blocks: rs.blocks, places: make([]place, len(numbers))}
	for i, n := range numbers {
		some.places[i] = rs.places[n]
	}
	return some
}

// JoinRecords returns one list after another, and shares their bytes.
func JoinRecords(lists []Records) Records {
	if len(lists) == 1 {
		return lists[0]
	}
	total := 0
	for _, list := range lists {
		total += list.Len()
	}
	joined := Records{places: make([]place, 0, total)}
	for _, list := range lists {
		for _, p := range list.places {
			p.block += uint32(len(joined.blocks))
			joined.places = append(joined.places, p)
		}
		joined.blocks = append(joined.blocks, list.blocks...)
	}
	return joined
}

// Len returns the number of records.
func (rs *Records) Len() int { return len(rs.places) }

// At unpacks the i-th record. Its strings point into the list.
func (rs *Records) At(i int) (rec Record) {
	r := rs.readerAt(i)
	r.record(&rec, wholeRecord)
	return rec
}

// SlotAt unpacks only the i-th record's slot.
func (rs *Records) SlotAt(i int) Slot {
	r := rs.readerAt(i)
	return Slot{Kind(r.byte()).space(), r.key()}
}

func (rs *Records) readerAt(i int) reader {
	p := rs.places[i]
	return reader{b: rs.blocks[p.block][p.offset:]}
}
