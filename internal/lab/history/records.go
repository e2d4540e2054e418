package history

// Records is a list of records, packed as entries are: about 85 bytes each, which the
// garbage collector never scans. The zero value is empty.
type Records struct {
	blocks [][]byte
	places []struct{ block, offset uint32 }
}

const (
	blockBytes = 8 << 10
	// roomyRecord is more than nearly every record takes, so that a block seldom has to grow.
	roomyRecord = 192
	wholeRecord = flagOtherKey | flagOtherBet
)

// Add copies a record to the end of the list.
func (rs *Records) Add(rec *Record) {
	last := len(rs.blocks) - 1
	if last < 0 || len(rs.blocks[last]) > blockBytes-roomyRecord {
		rs.blocks = append(rs.blocks, make([]byte, 0, blockBytes))
		last++
	}
	b := rs.blocks[last]
	rs.places = append(rs.places, struct{ block, offset uint32 }{uint32(last), uint32(len(b))})
	b = append(appendRecord(b, rec, wholeRecord), byte(rec.Kind))
	rs.blocks[last] = appendLine(rec.Details.append(appendNumbers(b, uint64(rec.NotAfter))), rec)
}

// Len returns the number of records.
func (rs *Records) Len() int { return len(rs.places) }

// At unpacks the i-th record. Its strings point into the list.
func (rs *Records) At(i int) (rec Record) {
	r := rs.readerAt(i)
	r.record(&rec, wholeRecord)
	rec.Kind, rec.NotAfter, rec.Details = Kind(r.byte()), int64(r.number()), r.details()
	r.line(&rec)
	return rec
}

// AccountAt unpacks only the i-th record's account.
func (rs *Records) AccountAt(i int) string {
	r := rs.readerAt(i)
	return r.key().Account
}

func (rs *Records) readerAt(i int) reader {
	p := rs.places[i]
	return reader{b: rs.blocks[p.block][p.offset:]}
}
