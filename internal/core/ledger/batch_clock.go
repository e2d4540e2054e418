package ledger

import "github.com/kestrel-odds/homeward/internal/core/schema"

// ClockOf returns the owner's clock when it began a batch. A record in it may carry a later time, over from a clock that ran ahead.
func ClockOf(batch []byte) (schema.Micros, error) {
	br, err := readBatch(0, batch)
	return br.base, err
}
