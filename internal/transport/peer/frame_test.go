package peer

import (
	"bytes"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// parse returns the frames in b, up to the first bad one.
func parse(b []byte) (frames []frame) {
	_ = new(frameParser).feed(b, func(f frame) { frames = append(frames, f) })
	return frames
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	whole := appendFrame(nil, frame{kind: data, incarnation: 7, mark: 9, payload: []byte("a bet")})
	for bit := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, f := range parse(damaged) {
			t.Errorf("with bit %d flipped, read %+v", bit, f)
		}
	}
}

func TestWarningsAreRateLimited(t *testing.T) {
	var c warnings
	now, what := time.Now(), warning{"cannot reach", "south-1"}
	if !c.isNew(what, now) || c.isNew(what, now.Add(time.Second)) || !c.isNew(what, now.Add(warningPeriod)) {
		t.Error("want one complaint in each period")
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(appendFrame(nil, frame{kind: ping}))
	f.Add(appendFrame(nil, frame{kind: data, incarnation: 7, mark: 9, payload: []byte("a bet")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if got := parse(input); len(got) > 0 && !bytes.HasPrefix(input, appendFrame(nil, got[0])) {
			t.Fatalf("%x was read as %+v", input, got)
		}
	})
}

func FuzzHello(f *testing.F) {
	f.Add(hello{north, 42, protocol.Spoken(0), purpose{Bulk, 5, true}, settings{24, 2, 1}, registry.Introduction{Node: north, PeerAddress: "there:1", Generation: 3}, "there:1"}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := readHello(bytes.NewReader(input), protocol.Spoken(0))
		if err != nil {
			return
		}
		if second, err := readHello(bytes.NewReader(first.encode()), protocol.Spoken(0)); err != nil || first != second {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
