package peers

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestAKeptFrameIsNotOverwrittenUntilItIsDropped(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var kept keptFrames
	sent := map[lease.Instant][]byte{}
	for stamp := lease.Instant(1); stamp < 5000; stamp++ {
		sent[stamp] = bytes.Repeat([]byte{byte(stamp)}, r.IntN(1<<(4+stamp/100%12)))
		kept.keep(stamp, sent[stamp])
		total := 0
		for i := range kept.Len() {
			f := kept.At(i)
			if total += len(f.payload); !bytes.Equal(f.payload, sent[f.stamp]) {
				t.Fatalf("frame %d was changed by frame %d", f.stamp, stamp)
			}
		}
		if total != kept.bytes {
			t.Fatalf("it counts %d bytes, and holds %d", kept.bytes, total)
		}
		if r.IntN(8) == 0 {
			kept.dropThrough(stamp - lease.Instant(r.IntN(30)))
		}
	}
}

func TestSteadyFramesAreKeptWithoutGarbage(t *testing.T) {
	var kept keptFrames
	var stamp lease.Instant
	frame := make([]byte, 5000)
	send := func() {
		for range 1000 {
			stamp++
			kept.keep(stamp, frame)
			kept.dropThrough(stamp - 20)
		}
	}
	if allocations := testing.AllocsPerRun(3, send); allocations != 0 {
		t.Errorf("1,000 frames made %v allocations", allocations)
	}
	if kept.dropThrough(stamp + 1); cap(kept.block)+cap(kept.previous) > 0 {
		t.Error("an idle path holds on to the blocks of a burst")
	}
}
