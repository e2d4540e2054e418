package peer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestFramesSurviveAnySplittingShufflingAndRepeating(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stream []byte
		for i := range 20 {
			stream = appendFrame(stream, frame{payload: bytes.Repeat([]byte{byte(i)}, random.IntN(4)*random.IntN(50))})
		}
		var pieces []piece
		for range 1 + seed%3 { // Each copy is cut in other places.
			for at := 0; at < len(stream); {
				end := min(at+1+random.IntN(100), len(stream))
				pieces, at = append(pieces, piece{uint64(at), bytes.Clone(stream[at:end])}), end
			}
		}
		random.Shuffle(len(pieces), reflect.Swapper(pieces))

		var r reassembly
		var parser frameParser
		var got []byte
		for _, p := range pieces {
			err := r.add(p, func(b []byte) error { return parser.feed(b, func(f frame) { got = appendFrame(got, f) }) })
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			clear(p.data) // The reader reuses its buffer.
		}
		if !bytes.Equal(got, stream) || r.earlyBytes != 0 {
			t.Fatalf("seed %d: got %d bytes of %d, and %d are still held", seed, len(got), len(stream), r.earlyBytes)
		}
	}
}

func TestWhatWaitsBehindAGapIsBounded(t *testing.T) {
	var r reassembly
	megabyte := make([]byte, 1<<20)
	for offset := 1; offset < 2*maxEarly; offset += len(megabyte) {
		if errors.Is(r.add(piece{uint64(offset), megabyte}, nil), errBadFrame) {
			return
		}
	}
	t.Error("the stream was not refused")
}
