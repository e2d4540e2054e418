package history

import (
	"strings"
	"testing"
)

func TestDetailsOfAnyLengthAreKeptWhole(t *testing.T) {
	for length := range 6 * maxString {
		want := Packed(strings.Repeat("x", length))
		if r := (reader{b: want.append(nil)}); r.details() != want || len(r.b) > 0 {
			t.Fatalf("%d bytes do not come back", length)
		}
	}
}
