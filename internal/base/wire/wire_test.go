package wire

import (
	"math"
	"testing"
)

func TestANumberHasOnlyOneEncoding(t *testing.T) {
	for _, v := range []uint64{0, 1, 127, 128, 1 << 14, 1 << 56, math.MaxUint64} {
		shortest := Uint(nil, v)
		if r := NewReader(shortest); r.Uint() != v || r.Close() != nil {
			t.Errorf("%d does not come back from %x", v, shortest)
		}
		padded := append(Uint(nil, v), 0)
		padded[len(padded)-2] |= 0x80
		if r := NewReader(padded); r.Uint() != 0 || r.Err() == nil {
			t.Errorf("%x was taken for a number", padded)
		}
	}
}
