package volume

import (
	"bytes"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Pick returns an entry for one who wants only the first of its records that starts with a key, as a retry does. The entry may
// lack any other record, and has no hash. A busy shard's entry has hundreds of records, which cost far more to join than to pass over.
//
// A failure is a *ReadError, and compute is as in EntriesBy.
func (r *Reader) Pick(compute func(decode func()), index uint64, key []byte) (e shardlog.Entry, _ error) {
	if index <= r.Prev.Index || index > r.End.Index {
		return e, fmt.Errorf("asked for entry %d of %v", index, r.Name())
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	err := r.eachBlock(d, index, index, 0, func(block []byte, holds Range) (more bool, err error) {
		compute(func() { e, err = d.pick(block, holds, index, key) })
		return false, err
	})
	return e, err
}

func (d *decoder) pick(block []byte, holds Range, index uint64, key []byte) (e shardlog.Entry, _ error) {
	d.block = d.block[:0] // The columns will no longer be where each left them.
	prev, columns, err := readBlock(block)
	if err != nil || prev.Index+1 != holds.First {
		return e, errUnopened
	}
	if e, ok := d.pickFromSlices(prev, &columns, key); ok && e.Index == index {
		return e, nil
	}
	if d.unpack(&columns) != nil {
		return e, errUnopened
	}
	head := &d.columns[heads]
	for e.Point = prev.Point; e.Index < index && !d.failed(); {
		e.Point = shardlog.Point{Index: e.Index + 1, Epoch: e.Epoch + topology.Epoch(head.Uint())}
		if head.UintUpTo(chainedEntry) == emptyEntry {
			continue
		}
		if kind := byte(head.Uint()); e.Index < index {
			d.passBody()
		} else if e.Index == holds.First && !prev.Hash.Known() { // Its hash comes before its records. See Writer.afterSkip.
			e.Data = append([]byte{kind}, d.join()...)
		} else {
			e.Data, _ = d.appendPicked([]byte{kind}, key)
		}
	}
	if d.failed() {
		return shardlog.Entry{}, errMalformed
	}
	return e, nil
}

// pickFromSlices fails unless it finds the record. No check covers the slices' filters, so only the whole block can say that a key is absent.
func (d *decoder) pickFromSlices(prev shardlog.Place, columns *storedColumns, key []byte) (e shardlog.Entry, found bool) {
	r := wire.NewReader(key)
	if readNames(&r); r.Close() != nil || columns.sliceList() == nil {
		return e, false
	}
	d.slices = columns.slicesFor(key, d.slices[:0])
	for i := 0; i < len(d.slices) && !found; i++ {
		slice, head := &d.slices[i], &d.columns[heads]
		if slice[heads] = columns[heads]; d.unpack(slice) != nil {
			return e, false
		}
		e.Point = shardlog.Point{Index: prev.Index + 1, Epoch: prev.Epoch + topology.Epoch(head.Uint())}
		head.Uint() // Its form.
		e.Data, found = d.appendPicked([]byte{byte(head.Uint())}, key)
	}
	return e, found && !d.failed()
}

func (j *joiner) passBody() {
	_, count := j.appendHead(j.body[:0])
	for ; count > 0 && j.hasRecord(); count-- {
		j.passRecord(j.nextNames())
	}
}

// appendPicked appends the next body, as far as its first record that starts with key, and less the records before that.
func (j *joiner) appendPicked(b, key []byte) (_ []byte, found bool) {
	r := wire.NewReader(key)
	sought, _ := readNames(&r)
	hasNames := r.Err() == nil // Then any record that starts with it has the same.
	b, count := j.appendHead(b)
	for ; count > 0 && j.hasRecord(); count-- {
		next := j.nextNames()
		if hasNames && !next.verbatim && !bytes.Equal(j.names[requestName], sought[requestName]) {
			j.passRecord(next)
		} else if record := j.joinRecord(next); bytes.HasPrefix(record, key) {
			return wire.Bytes(b, record), true
		}
	}
	return b, false
}

// passRecord is joinRecord, and makes nothing.
func (j *joiner) passRecord(o outline) {
	if o.verbatim {
		j.columns[verbatim].Bytes()
		return
	}
	j.columns[verdicts].Uint()
	j.record = j.appendTail(j.record[:0], o.tailBytes)
}
