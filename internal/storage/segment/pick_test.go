package segment

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

func TestAPickKeepsOneRecordAndChecksThemAll(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		keyOf := func(n int) *schema.Key {
			return &schema.Key{Market: "north.final", Account: "ana", RequestID: fmt.Sprint("bet-", n)}
		}
		log, sizes := volumetest.NewLog(busy, 1), []int{1, 20, 400} // The last is longer than the first read.
		for _, size := range sizes {
			keys := make([]schema.Key, size)
			for n := range keys {
				keys[n] = *keyOf(n)
			}
			log.Abort(keys...)
		}
		f.must(f.Append([]shardlog.Write{{Shard: busy, Entries: log.Entries}}))

		var got, want [][]byte // They are compared at the end, since a later pick must not change an earlier one.
		for i, whole := range log.Entries {
			rest := wire.NewReader(whole.Batch())
			head := wire.Uint(wire.Uint(nil, rest.Uint()), rest.Uint())
			for n := range sizes[i] + 1 {
				e, err := f.Pick(busy, whole.Index, schema.AppendKey(nil, keyOf(n)))
				if f.must(err); e.Point != whole.Point {
					t.Fatalf("picked from %v, and not %v", e.Point, whole.Point)
				}
				if got, want = append(got, e.Batch()), append(want, bytes.Clone(head)); n < sizes[i] {
					want[len(want)-1] = wire.Bytes(want[len(want)-1], rest.Bytes())
				}
			}
		}
		for i := range want {
			if !bytes.Equal(got[i], want[i]) {
				t.Fatalf("picked %q, and not %q", got[i], want[i])
			}
		}

		number := f.replicas[busy].find(3).segment.number
		f.flip(number, int64(bytes.Index(f.contents(number), []byte("bet-399"))))
		if _, err := f.Pick(busy, 3, schema.AppendKey(nil, keyOf(399))); !errors.Is(err, ErrDamaged) {
			t.Errorf("a key that has rotted gives the error %v", err)
		}
	})
}
