package ledger

import (
	"unsafe"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Packed is a record as a batch holds it. It is a tenth the size of a decoded one, so answers travel in this form, and
// are decoded by whoever encodes them for a client. The zero value stands for the zero record.
//
// It may point into a whole entry or packet, and so keep that in memory. Whoever holds one for long should copy it.
type Packed struct {
	_     [0]func() // One record can be packed in several ways, so == would mislead.
	raw   string
	base  schema.Micros
	epoch topology.Epoch
}

func packed(raw []byte, base schema.Micros, epoch topology.Epoch) Packed {
	return Packed{raw: unsafe.String(unsafe.SliceData(raw), len(raw)), base: base, epoch: epoch}
}

// Pack encodes a record that a ledger could hold.
func Pack(rec *schema.Record) Packed {
	var scratch [maxRecordSize]byte
	return Packed{raw: string(appendAlone(scratch[:0], rec)), epoch: rec.Epoch}
}

// appendAlone appends a record as a batch whose time is zero would hold it.
func appendAlone(b []byte, rec *schema.Record) []byte {
	return appendStored(schema.AppendKey(b, &rec.Key), &stored{Record: *rec}, 0)
}

// Size returns the number of bytes that CopyTo appends.
func (p Packed) Size() int { return len(p.raw) }

// CopyTo returns the same record, in bytes that it has appended to *room. Those must never change.
func (p Packed) CopyTo(room *[]byte) Packed {
	*room = append(*room, p.raw...)
	return packed((*room)[len(*room)-len(p.raw):], p.base, p.epoch)
}

// Reason returns why the record was rejected, or zero, and decodes nothing after that.
func (p Packed) Reason() schema.Reason {
	r := wire.NewReader(unsafe.Slice(unsafe.StringData(p.raw), len(p.raw)))
	schema.ReadKey(&r)
	return schema.Reason(r.Uint() >> 2)
}

// Unpack decodes the record. Its strings alias p.
func (p Packed) Unpack() *schema.Record { return new(Unpacker).Unpack(p) }

// Unpacker decodes one record after another, with no allocation.
type Unpacker struct{ stored stored }

// Unpack is Packed.Unpack. The result is good until the next call.
func (u *Unpacker) Unpack(p Packed) *schema.Record {
	if p.raw == "" {
		u.stored = stored{}
	} else {
		br := batchReader{raw: unsafe.Slice(unsafe.StringData(p.raw), len(p.raw)), base: p.base, epoch: p.epoch}
		_, err := br.decode(&u.stored)
		invariant.Must(err)
	}
	return &u.stored.Record
}

// ReadRecord reads what AppendRecord wrote. It also returns the record as it found it.
func ReadRecord(r *wire.Reader, rec *schema.Record) Packed {
	br := batchReader{epoch: topology.Epoch(r.Uint()), raw: r.Bytes()}
	var s stored
	if _, err := br.decode(&s); err != nil || s.settles != 0 {
		r.Fail()
		return Packed{}
	}
	*rec = s.Record
	return packed(br.raw, 0, br.epoch)
}
