package ledger

import "github.com/kestrel-odds/homeward/internal/base/wire"

// Picked appends what a Picker may return for a key: a batch, less every record but the first with that key.
// A batch that cannot be read so far is appended whole, so that its reader finds out what is wrong.
func Picked(b, batch, key []byte) []byte {
	br, err := readBatch(0, batch)
	if err != nil {
		return append(b, batch...)
	}
	head := batch[:len(batch)-br.rest.Len()]
	switch found := br.next(key); {
	case found:
		return wire.Bytes(append(b, head...), br.raw)
	case br.err() != nil:
		return append(b, batch...)
	}
	return append(b, head...)
}
