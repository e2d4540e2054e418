package history

import (
	"bufio"
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

func samples() []Entry {
	key := Key{Market: "north.final", Account: "ana", RequestID: "b7"}
	bet := Bet{Selection: 2, Side: Lay, Price: 350, Stake: 1 << 62}
	record := Record{Key: key, Position: 9, Epoch: 3, Outcome: Accepted, Bet: bet, Liability: 5, DecidedAt: 1.8e15}
	stranger := Record{Key: Key{"south.x", "bo", "b8", KindCancel}, Outcome: Rejected, Reason: 2, Status: Closed, Version: 4}
	released := Record{Key: Key{"north.final", "ana", "r", KindRelease}, Details: Details{BetRequestID: "b7", Cause: 1, Amount: 5}.Pack()}
	return []Entry{
		{Op: Place, Key: key, Bet: bet, Via: North, From: South, Due: 1, Sent: 2, Answered: 3, Result: OK, Record: record, DurableIn: South | Witness},
		{Op: Place, Key: key, Bet: bet, MarketVersion: 7, NotAfter: 8, Retry: true, Echo: true, Result: OK, Record: stranger},
		{Op: Place, Key: key, Bet: bet, Due: time.Hour, Sent: time.Hour - 1},
		{Op: Place, Key: key, Result: AlreadyExists, Answered: 4},
		{Op: Place, Key: key, NotAfter: 8, Result: OK, Record: Record{Key: key, NotAfter: 9}},
		{Op: Release, Key: released.Key, Details: Details{BetRequestID: "b7", Cause: 1}.Pack(), Result: OK, Record: released},
		{Op: Resolve, Key: key, Result: OK, Record: record},
		{Op: ReadOwner, Key: Key{Market: "north.final"}, Result: OK, View: View{Open, 1, 2, 3, 4, true, "north-2", 5, 6}},
		{Op: Withdraw, Key: Key{"", "north.ana", "w", KindEntry}, Details: Details{Amount: 5}.Pack(), Result: OK, Record: Record{Line: Withdrawn, Amount: 5, Balance: -6}},
		{Op: Exclude, Key: Key{"", "north.ana", "x", KindEntry}, MarketVersion: 2, Result: OK, Record: Record{Line: StatusChanged, Status: Excluded}},
	}
}

func sampleHistory() *History {
	h := New()
	for _, e := range samples() {
		h.Add(&e)
	}
	h.AddFault(Fault{"kill", "north", time.Second, 2 * time.Second})
	return h
}

func count(h *History) map[Entry]int {
	seen := map[Entry]int{}
	for e := range h.All() {
		seen[*e]++
	}
	return seen
}

func TestAFileKeepsEverything(t *testing.T) {
	h, path := sampleHistory(), filepath.Join(t.TempDir(), "history")
	if err := h.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	want := map[Entry]int{}
	for _, e := range samples() {
		want[e]++
	}
	if got := count(loaded); !maps.Equal(got, want) {
		t.Errorf("entries:\n got %+v\nwant %+v", got, want)
	}
	if !slices.Equal(loaded.Faults(), h.Faults()) || !loaded.Start().Equal(h.Start()) {
		t.Errorf("faults %v from %v, want %v from %v", loaded.Faults(), loaded.Start(), h.Faults(), h.Start())
	}
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	const writers, each = 4, 50_000 // Enough to fill chunks.
	h := New()
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			e := samples()[0]
			for i := range each {
				e.RequestID = strconv.Itoa(w*each + i)
				h.Add(&e)
			}
		})
	}
	h.Chunks()
	wg.Wait()
	ids := map[string]bool{}
	for e := range h.All() {
		if ids[e.RequestID] {
			t.Fatalf("%s appears twice", e.RequestID)
		}
		ids[e.RequestID] = true
	}
	if len(ids) != writers*each {
		t.Errorf("%d entries, want %d", len(ids), writers*each)
	}
}

func TestAnyDamageIsNoticed(t *testing.T) {
	var file bytes.Buffer
	if err := sampleHistory().write(&file); err != nil {
		t.Fatal(err)
	}
	for i := range file.Len() {
		if _, err := read(bytes.NewReader(file.Bytes()[:i])); err == nil {
			t.Fatalf("a file cut at byte %d was loaded", i)
		}
		flipped := bytes.Clone(file.Bytes())
		flipped[i] ^= 4
		if _, err := read(bytes.NewReader(flipped)); err == nil {
			t.Fatalf("a file with byte %d flipped was loaded", i)
		}
	}
}

// FuzzRead tries its input as a file, and as entries behind a good checksum.
func FuzzRead(f *testing.F) {
	var file bytes.Buffer
	if err := sampleHistory().write(&file); err != nil {
		f.Fatal(err)
	}
	f.Add(file.Bytes())
	for _, e := range samples() {
		f.Add(appendEntry(nil, &e))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var wrapped bytes.Buffer
		w := bufio.NewWriter(&wrapped)
		w.WriteString(magic)
		writeBlock(w, blockEntries, data)
		writeBlock(w, blockEnd, appendNumbers(nil, 0, 1))
		w.Flush()
		for _, file := range [][]byte{data, wrapped.Bytes()} {
			h, err := read(bytes.NewReader(file))
			if err != nil {
				continue
			}
			again := New()
			for e := range h.All() {
				again.Add(e)
			}
			if !maps.Equal(count(again), count(h)) {
				t.Fatal("entries changed when packed again")
			}
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	h := New()
	b.RunParallel(func(pb *testing.PB) {
		for e := samples()[0]; pb.Next(); {
			h.Add(&e)
		}
	})
}

func TestPackedRecordsComeBackInOrder(t *testing.T) {
	var packed Records
	for range blockBytes / 100 {
		for _, e := range samples() {
			packed.Add(&e.Record)
		}
	}
	for i := range packed.Len() {
		if got, want := packed.At(i), samples()[i%len(samples())].Record; got != want || packed.AccountAt(i) != want.Account {
			t.Fatalf("record %d is %+v, want %+v", i, got, want)
		}
	}
}
