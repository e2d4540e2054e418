package volume

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

var testShard = topology.Shards(1)[0]

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// upgradedLog begins before the hash chain.
func upgradedLog(entries int) *volumetest.Log {
	log := volumetest.NewLog(testShard, 1)
	log.Unchained = true
	log.Grow(entries / 4)
	log.Unchained = false
	log.Grow(entries - entries/4)
	return log
}

// pack lets forge change the writer before it finishes the file, whose checksums are then all good.
func pack(t testing.TB, entries []shardlog.Entry, blockBytes int, forge ...func(*Writer)) []byte {
	return packAs(t, Sliced, entries, blockBytes, forge...)
}

func packAs(t testing.TB, layout Layout, entries []shardlog.Entry, blockBytes int, forge ...func(*Writer)) []byte {
	t.Helper()
	var file bytes.Buffer
	w := NewWriter(&file, testShard, shardlog.Root, true)
	w.BlockBytes, w.Layout = blockBytes, layout
	for _, e := range entries {
		must(t, w.Add(e))
	}
	for _, f := range forge {
		f(w)
	}
	must(t, w.Close())
	return file.Bytes()
}

func open(t testing.TB, file []byte) *Reader {
	t.Helper()
	r, err := Open(bytes.NewReader(file), int64(len(file)))
	must(t, err)
	return r
}

func TestAnyRangeReadsBackWithinItsLimit(t *testing.T) {
	log, rng := upgradedLog(1000), rand.New(rand.NewPCG(1, 2))
	r := open(t, pack(t, log.Entries, 300))
	if must(t, r.Prove(nil).Run()); r.blocks.count() < 2 || r.End != log.End() {
		t.Fatalf("it has %d directories, and ends at %v", r.blocks.count(), r.End)
	}
	for range 300 {
		lo, room := rng.IntN(1000), []int{0, 500, 20_000, math.MaxInt}[rng.IntN(4)]
		want := log.Entries[lo : lo+1+rng.IntN(1000-lo)]
		got, err := r.Entries(uint64(lo+1), uint64(lo+1+len(want)), room)
		for i, e := range want {
			if room -= len(e.Data); room < 0 && i > 0 {
				want = want[:i]
				break
			}
		}
		if must(t, err); !volumetest.Same(got, want) {
			t.Fatalf("from entry %d, got %d entries for %d", lo+1, len(got), len(want))
		}
	}
}

// FuzzAnyBody holds the columns to their promise: whatever the ledger may one day write comes back unchanged.
func FuzzAnyBody(f *testing.F) {
	batch := volumetest.NewLog(testShard, 1).Grow(1)[0].Batch()
	for i := range batch {
		for _, b := range []byte{0, 0x46, 0x80, 0xff} {
			f.Add(batch, slices.Replace(slices.Clone(batch), i, i+1, b))
		}
	}
	f.Add([]byte{}, []byte{2, 0x81, 0, 1, 5})
	f.Add([]byte("\x04\x01\x18\x01m\x46\x01a\x01r\x01\x02\x80\x80\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x80"), []byte("\x02\x01\x09\x01m\x01a\x01r\x01\x81\x00"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		entries := []shardlog.Entry{shardlog.Unchained(shardlog.Point{Index: 1, Epoch: 1}, first)}
		for _, body := range [][]byte{second, first} {
			entries = append(entries, shardlog.Link(entries[len(entries)-1].Place(), 2, body))
		}
		for _, blockBytes := range []int{DefaultBlockBytes, 16} { // The second cuts a body into slices.
			r := open(t, pack(t, entries, blockBytes))
			got, err := r.Entries(1, 4, math.MaxInt)
			if must(t, errors.Join(err, r.Prove(nil).Run())); !volumetest.Same(got, entries) {
				t.Errorf("got %v for %v", got, entries)
			}
			for _, e := range entries {
				wantPicks(t, r, e)
			}
		}
	})
}

// FuzzAnyBlock is for a forger, who can make the checksums right.
func FuzzAnyBlock(f *testing.F) {
	var b blockBuilder
	log := volumetest.NewLog(testShard, 1)
	b.add(shardlog.Root, log.Grow(1)[0])
	block := b.finish(nil)
	for i := range block {
		f.Add(slices.Replace(slices.Clone(block), i, i+1, block[i]+1))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		d := decoders.Get().(*decoder)
		defer decoders.Put(d)
		if err := d.each(block, Range{1, 1}, func(shardlog.Entry) bool { return true }); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Error(err)
		}
		if _, err := d.pick(block, Range{1, 1}, 1, []byte("\x01m\x01a\x01r")); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Error(err)
		}
	})
}

func TestEveryByteIsCoveredAndCostsOnlyWhatTheScrubSays(t *testing.T) {
	log := upgradedLog(12)
	file := pack(t, log.Entries, 400)
	for at := range file {
		file[at] ^= 1 << (at % 8)
		if r, err := Open(bytes.NewReader(file), int64(len(file))); err == nil {
			check := r.Scrub()
			for done := false; !done; {
				_, done = check.Step(1000)
			}
			if !errors.Is(check.Err, ErrCorrupt) || len(check.Lost) > 1 {
				t.Fatalf("byte %d: the scrub says %v, and has lost %v", at, check.Err, check.Lost)
			}
			for i, e := range log.Entries {
				got, err := r.Entries(e.Index, e.Index+1, 0)
				if lost := len(check.Lost) > 0 && check.Lost[0].Contains(e.Index); lost != (err != nil) || !lost && !volumetest.Same(got, log.Entries[i:i+1]) {
					t.Fatalf("byte %d: entry %d gives %v, and the scrub has lost %v", at, e.Index, err, check.Lost)
				}
			}
		} else {
			t.Fatalf("byte %d costs the whole file: %v", at, err)
		}
		file[at] ^= 1 << (at % 8)
	}
	for _, other := range [][]byte{file[:len(file)-1], file[1:], append(slices.Clone(file), 0), append([]byte{0}, file...)} {
		if r, err := Open(bytes.NewReader(other), int64(len(other))); err == nil && r.Scrub().Run() == nil {
			t.Errorf("a file of %d bytes passes for one of %d", len(other), len(file))
		}
	}
}

func TestProveTrustsNoChecksum(t *testing.T) {
	log := volumetest.NewLog(testShard, 1)
	log.Grow(20)
	for name, forge := range map[string]func(*Writer){
		"a record": func(w *Writer) { w.block.columns[requests][0] ^= 1 },
		"the time": func(w *Writer) { w.Newest++ },
		"a key":    func(w *Writer) { w.blockKeys.numbers = w.blockKeys.numbers[2:] },
		"its past": func(w *Writer) { w.Prev.Hash[0]++ },
	} {
		r := open(t, pack(t, log.Entries, DefaultBlockBytes, forge))
		if must(t, r.Scrub().Run()); !errors.Is(r.Prove(nil).Run(), ErrCorrupt) {
			t.Errorf("it passes with %s forged", name)
		}
	}
}

func TestAWriterRefusesToBreakTheChain(t *testing.T) {
	entries := volumetest.NewLog(testShard, 1).Grow(3)
	for name, e := range map[string]shardlog.Entry{
		"a gap":            entries[2],
		"another ledger's": volumetest.NewLog(testShard, 2).Grow(2)[1],
		"an unchained one": shardlog.Unchained(entries[1].Point, entries[1].Batch()),
	} {
		if err := NewWriter(io.Discard, testShard, entries[0].Place(), true).Add(e); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// remote counts reads, and fails those that touch one byte.
type remote struct {
	*bytes.Reader
	reads int
	bad   int64
}

func (r *remote) ReadAt(b []byte, at int64) (int, error) {
	if r.reads++; at <= r.bad && r.bad < at+int64(len(b)) {
		return 0, syscall.ETIMEDOUT
	}
	return r.Reader.ReadAt(b, at)
}

func TestEveryRecordIsFoundInFewReads(t *testing.T) {
	log := upgradedLog(800)
	file := pack(t, log.Entries, 40)
	store := &remote{Reader: bytes.NewReader(file), bad: -1}
	r, err := Open(store, int64(len(file)))
	if must(t, err); store.reads != 1 || r.keyPages.count() < 2 {
		t.Fatalf("opening took %d reads, and the keys have %d directories", store.reads, r.keyPages.count())
	}
	ofMarket, inVain := map[string][]Range{}, 0
	for _, e := range log.Entries {
		holds := func(r Range) bool { return r.Contains(e.Index) }
		must(t, ledger.Scan(e.Epoch, e.Batch(), func(rec *schema.Record) {
			store.reads = 0
			found, err := r.Find(RequestKey(&rec.Key))
			if must(t, err); !slices.ContainsFunc(found, holds) || len(found) == 1 && store.reads > 5 {
				t.Fatalf("%v of entry %d is in %v, after %d reads", rec.Key, e.Index, found, store.reads)
			}
			if ofMarket[rec.Market] == nil {
				ofMarket[rec.Market], err = r.Find(MarketKey(rec.Market))
			}
			if must(t, err); !slices.ContainsFunc(ofMarket[rec.Market], holds) {
				t.Fatalf("%s is not found in entry %d", rec.Market, e.Index)
			}
			rec.RequestID += "x"
			found, _ = r.Find(RequestKey(&rec.Key))
			inVain += len(found)
		}))
	}
	if inVain > 10 {
		t.Errorf("%d keys that it lacks were found", inVain)
	}
}

// A thin index relies on this. If it missed the release, the bet's stake would be given back twice.
func TestABetsKeyFindsItsReleases(t *testing.T) {
	books := ledgertest.NewShards(t, 1)
	bet := schema.Key{Market: "north.m", Account: "ana", RequestID: "bet"}
	release := schema.Request{Op: schema.Release, Key: bet.As(schema.KindRelease), BetRequestID: bet.RequestID, Amount: 4}
	release.RequestID, release.ReleaseCause = "release", schema.Lapsed
	books.Create(bet.Market)
	books.Decide(schema.Request{Op: schema.Place, Key: bet, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 10}})
	books.Decide(release)
	batches, _ := books.Log(testShard)
	var log volumetest.Log
	for _, b := range batches {
		log.Entries = append(log.Entries, shardlog.Link(log.End(), b.Epoch, b.Records))
	}
	found, err := open(t, pack(t, log.Entries, 1)).Find(RequestKey(&bet))
	if last := log.End().Index; err != nil || !slices.Equal(found, []Range{{last - 1, last - 1}, {last, last}}) {
		t.Errorf("got %v and error %v, in a log of %d entries", found, err, last)
	}
}

func TestAFailedReadIsNeitherAbsenceNorCorruption(t *testing.T) {
	log := upgradedLog(40)
	file := pack(t, log.Entries, 1000)
	sound := open(t, file)
	keyPages, err := sound.readDirectory(sound.keyPages, 0, nil)
	must(t, err)
	store := &remote{Reader: bytes.NewReader(file), bad: keyPages.at(0).offset}
	r, err := Open(store, int64(len(file)))
	must(t, err)
	if found, err := r.Find(MarketKey(testShard.Pin("$m1"))); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("Find gives %v and %v", found, err)
	}
	store.bad--
	got, err := r.Entries(1, 41, math.MaxInt)
	must(t, err)
	_, err = r.Entries(uint64(len(got)+1), 41, 0)
	if lost, ok := errors.AsType[*ReadError](err); !ok || lost.Range != (Range{uint64(len(got) + 1), 40}) || errors.Is(err, ErrCorrupt) {
		t.Errorf("after %d entries, got %v", len(got), err)
	}

	undecodable := []shardlog.Entry{shardlog.Link(shardlog.Root, 1, []byte{99})}
	if _, err := open(t, pack(t, undecodable, 1000)).Find(0); !errors.Is(err, ErrNoKeys) {
		t.Errorf("beside a batch that cannot be decoded, Find gives %v", err)
	}
}

func TestBoundaries(t *testing.T) {
	const day = 24 * time.Hour
	log := volumetest.NewLog(testShard, 1)
	for _, c := range []struct {
		name  string
		bytes int64
		later time.Duration
		cuts  bool
	}{
		{"the same day", DefaultBytes - 1, 11 * time.Hour, false},
		{"at the limit", DefaultBytes, 0, true},
		{"the next day", DailyBytes, 12 * time.Hour, true},
		{"a quiet shard", DailyBytes - 1, 100 * day, false},
		{"after a clock that was years ahead", DailyBytes, -1000 * day, true},
	} {
		log.Now = log.Now.Truncate(day) + day/2
		cutter := Cutter{Limit: DefaultBytes}
		cutter.Pass(Summary{Bytes: c.bytes - 1, Newest: schema.Micros(log.Now.Microseconds())})
		cutter.Pass(Summary{Bytes: 1})
		if log.Now += c.later; cutter.CutsBefore(log.Grow(1)[0]) != c.cuts {
			t.Errorf("%s: it should cut: %v", c.name, c.cuts)
		}
	}
}

// The file was written by the first release that had volumes. It must never be made again.
func TestTheFirstFormatIsReadForEver(t *testing.T) {
	file, err := os.ReadFile("testdata/format-2.volume")
	must(t, err)
	r := open(t, file)
	got, err := r.Entries(1, 61, math.MaxInt)
	if must(t, errors.Join(err, r.Prove(nil).Run())); !volumetest.Same(got, upgradedLog(60).Entries) {
		t.Error("it has other entries")
	}
}

func BenchmarkReadOneEntry(b *testing.B) {
	log := upgradedLog(20_000)
	r := open(b, pack(b, log.Entries, DefaultBlockBytes))
	for b.Loop() {
		index := 1 + rand.Uint64N(r.End.Index)
		_, _ = r.Entries(index, index+1, 0)
	}
}
