package volume

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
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

// largeEntry has keys whose names repeat, or share a stem, so that most records lean on the one before.
func largeEntry(log *volumetest.Log, records int) shardlog.Entry {
	keys := make([]schema.Key, records)
	for i := range keys {
		keys[i] = schema.Key{Market: testShard.Pin(fmt.Sprint("$m", i/70)), Account: fmt.Sprint("account-", i/3%50), RequestID: fmt.Sprint("request-", 100_000+i/2*2), Tagged: schema.KindRelease * schema.Kind(i%2)}
	}
	log.Abort(keys...)
	return log.Entries[len(log.Entries)-1]
}

func TestAPickDecodesOnlyASliceOfALargeEntry(t *testing.T) {
	t.Run("sliced", func(t *testing.T) { testSlices(t, Sliced) })
	t.Run("quick", func(t *testing.T) { testSlices(t, Quick) })
}

func testSlices(t *testing.T, layout Layout) {
	log := volumetest.NewLog(testShard, 1)
	log.Grow(3)
	large := largeEntry(log, 2000)
	log.Grow(3)
	r := open(t, packAs(t, layout, log.Entries, DefaultBlockBytes/2))
	whole, err := r.Entries(1, r.End.Index+1, math.MaxInt)
	if must(t, errors.Join(err, r.Prove(nil).Run())); !volumetest.Same(whole, log.Entries) {
		t.Fatal("the entries do not read back")
	}
	wantPicks(t, r, large)

	d := decoders.Get().(*decoder)
	_, records := recordsOf(large)
	must(t, r.eachBlock(d, large.Index, large.Index, 0, func(block []byte, holds Range) (bool, error) {
		for i, record := range records {
			rest := wire.NewReader(record)
			schema.ReadKey(&rest)
			key := record[:rest.Offset()]
			got, err := d.pick(block, holds, large.Index, key)
			if _, picked := recordsOf(got); err != nil || got.Point != large.Point || len(picked) != 1 || !bytes.Equal(picked[0], record) {
				t.Fatalf("for record %d it picks %q, %v", i, picked, err)
			} else if decoded := d.columns[verdicts].Offset() + d.columns[verdicts].Len(); decoded > len(records)/8 {
				t.Fatalf("for record %d it decodes %d", i, decoded)
			}
		}
		return false, nil
	}))
}

// Damage that came before the block's checksum was taken must not hide a record, or change one.
func TestAWrongListOfSlicesCostsOnlyTime(t *testing.T) {
	large := largeEntry(volumetest.NewLog(testShard, 1), 60)
	b := blockBuilder{splitter: splitter{slicer: slicer{sliceBytes: 1000}}}
	b.add(shardlog.Root, large)
	block := b.finish(nil)
	_, columns, err := readBlock(block)
	list, d := columns.sliceList(), decoders.Get().(*decoder)
	if must(t, err); len(list) == 0 {
		t.Fatal("the block has no slices")
	}
	_, records := recordsOf(large)
	for at := range list {
		list[at] ^= 1
		for _, record := range records {
			rest := wire.NewReader(record)
			schema.ReadKey(&rest)
			key := record[:rest.Offset()]
			if got, err := d.pick(block, Range{1, 1}, 1, key); err != nil || firstWith(got, key) != firstWith(large, key) {
				t.Fatalf("with byte %d changed, it picks %s, %v", at, firstWith(got, key), err)
			}
		}
		list[at] ^= 1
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
	for layout, name := range [...]string{Smallest: "smallest", Sliced: "sliced", Quick: "quick"} {
		r := open(b, packAs(b, Layout(layout), entries, DefaultBlockBytes))
		b.Run("picked/"+name, func(b *testing.B) {
			for i := uint64(0); b.Loop(); i = (i + 1) % end.Index {
				_, _ = r.Pick(atOnce, i+1, keys[i][rng.IntN(len(keys[i]))])
			}
		})
	}
}
