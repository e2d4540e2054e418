package h2

import (
	"bytes"

	"golang.org/x/net/http2/hpack"
)

// fieldEncoder is an hpack.Encoder that remembers the fields which have come down to one byte. Answers
// repeat the same few, and the library hashes each of them up to four times to find that byte again.
//
// Such a byte is an index into the table of headers. So it is good until anything else is encoded, which may change the table.
type fieldEncoder struct {
	library *hpack.Encoder
	encoded bytes.Buffer
	indexed []indexedField
}

type indexedField struct {
	Field
	code byte
}

// maxIndexed has room for an answer's headers, with the usual lengths of its body.
const maxIndexed = 16

func (e *fieldEncoder) init() { e.library = hpack.NewEncoder(&e.encoded) }

func (e *fieldEncoder) write(field Field) error {
	for i := range e.indexed {
		if known := &e.indexed[i]; len(known.Value) == len(field.Value) && known.Field == field {
			return e.encoded.WriteByte(known.code)
		}
	}
	before := e.encoded.Len()
	err := e.library.WriteField(field)
	if code := e.encoded.Bytes()[before:]; len(code) != 1 {
		e.forget()
	} else if len(e.indexed) < maxIndexed {
		e.indexed = append(e.indexed, indexedField{field, code[0]})
	}
	return err
}

func (e *fieldEncoder) setTableSize(size uint32) {
	e.library.SetMaxDynamicTableSize(size)
	e.forget()
}

func (e *fieldEncoder) forget() {
	clear(e.indexed)
	e.indexed = e.indexed[:0]
}
