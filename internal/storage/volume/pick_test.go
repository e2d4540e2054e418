package volume

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

func atOnce(decode func()) { decode() }

// recordsOf returns a batch's version and time, and its records as far as they can be told apart.
func recordsOf(e shardlog.Entry) (head [2]uint64, records [][]byte) {
	r := wire.NewReader(e.Batch())
	for head = [2]uint64{r.Uint(), r.Uint()}; r.Len() > 0; {
		records = append(records, r.Bytes())
	}
	return head, records
}

// firstWith describes what a search for a key finds in an entry.
func firstWith(e shardlog.Entry, key []byte) string {
	head, records := recordsOf(e)
	for _, record := range records {
		if bytes.HasPrefix(record, key) {
			return fmt.Sprint(e.Point, head, record)
		}
	}
	return fmt.Sprint(e.Point, head)
}

// wantPicks seeks the keys of an entry's first few records, parts of those, and keys that it lacks.
func wantPicks(t *testing.T, r *Reader, e shardlog.Entry) {
	_, records := recordsOf(e)
	for _, record := range records[:min(len(records), 8)] {
		rest := wire.NewReader(record)
		schema.ReadKey(&rest)
		own := record[:len(record)-rest.Len()]
		for _, key := range [][]byte{own, own[:len(own)/2], bytes.ToUpper(own)} {
			got, err := r.Pick(atOnce, e.Index, key)
			if must(t, err); firstWith(got, key) != firstWith(e, key) {
				t.Fatalf("for %q it picks %s, and not %s", key, firstWith(got, key), firstWith(e, key))
			}
		}
	}
}

func TestAPickFindsWhatTheWholeEntryHas(t *testing.T) {
	log := upgradedLog(200)
	market := testShard.Pin("$m")
	log.Abort(schema.Key{Market: market, Account: "a", RequestID: "same"}, schema.Key{Market: market, Account: "b", RequestID: "same"},
		schema.Key{Market: market, Account: "b", RequestID: "same", Tagged: schema.KindRelease}, schema.Key{Market: market, Account: "b", RequestID: "same-stem"})
	r := open(t, pack(t, log.Entries, 1000))
	for i, e := range log.Entries {
		wantPicks(t, r, e)
		whole, err := r.Entries(e.Index, e.Index+1, 0) // It shares a decoder with the picks.
		if must(t, err); !volumetest.Same(whole, log.Entries[i:i+1]) {
			t.Fatalf("after a pick, entry %d is %v", e.Index, whole)
		}
	}
}

// BenchmarkRetry reads one bet of an entry of 32 KiB.
func BenchmarkRetry(b *testing.B) {
	rng, end := rand.New(rand.NewPCG(1, 2)), shardlog.Root
	var entries []shardlog.Entry
	var keys [100][][]byte
	for i := range keys {
		batch := []byte{2, 1}
		for len(batch) < 32<<10 {
			key := schema.AppendKey(nil, &schema.Key{
				Market: fmt.Sprint("north.season-", rng.IntN(1+rng.IntN(300))), Account: fmt.Sprint("a", rng.IntN(3e6)),
				RequestID: base64.RawURLEncoding.EncodeToString(wire.Word(wire.Word(nil, rng.Uint64()), rng.Uint64())),
			})
			record := bytes.Clone(key)
			for _, limit := range []int{1, 1000, 2000, 3, 10_000, 20_000, 127} {
				record = wire.Uint(record, rng.IntN(limit))
			}
			keys[i], batch = append(keys[i], key), wire.Bytes(batch, record)
		}
		entries = append(entries, shardlog.Link(end, 1, batch))
		end = entries[i].Place()
	}
	r := open(b, pack(b, entries, DefaultBlockBytes))
	b.Run("whole", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i = (i + 1) % end.Index {
			_, _ = r.Entries(i+1, i+2, 0)
		}
	})
	b.Run("picked", func(b *testing.B) {
		for i := uint64(0); b.Loop(); i = (i + 1) % end.Index {
			_, _ = r.Pick(atOnce, i+1, keys[i][rng.IntN(len(keys[i]))])
		}
	})
}
