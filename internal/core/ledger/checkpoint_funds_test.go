package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func stateOfFunds(f *Funds) State { return StateOf(appendFunds([]byte{1}, f.checkpoint())) }

func loadFunds(f *Funds, states ...State) error {
	saved, err := readStates(0, states)
	if err != nil {
		return err
	}
	return f.loadSaved(saved)
}

// load takes what checkpoint has returned.
func (f *Funds) load(funds [][]byte) error {
	var states []State
	for _, b := range funds {
		states = append(states, StateOf(appendFunds([]byte{1}, b)))
	}
	return loadFunds(f, states...)
}

// changedStates returns four states of some accounts, in each of which about a third have changed.
func changedStates(f *Funds, accounts int) (states []State) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 4 {
		for range accounts / 3 {
			f.accounts.change(fmt.Sprint("north.a", random.IntN(accounts))).balance = random.Int64N(1e9) - 1e7
		}
		states = append(states, stateOfFunds(f))
	}
	return states
}

func discard([]byte) error { return nil }

func mustFold(t testing.TB, states ...State) State {
	var folded []byte
	if err := FoldStates(func(b []byte) error { folded = append(folded, b...); return nil }, 0, 0, states); err != nil {
		t.Fatal(err)
	}
	return StateOf(folded)
}

func TestFoldsOfAnyShapeKeepEachAccountsNewestValueOnce(t *testing.T) {
	f := newFunds(0, nil)
	s := changedStates(&f, 40_000) // Each spans several windows.
	whole := mustFold(t, s...)
	for name, states := range map[string][]State{
		"none":           s,
		"one":            {whole},
		"of folds":       {mustFold(t, mustFold(t, s[:2]...), mustFold(t, s[2:]...))},
		"of a fold, too": {mustFold(t, s[0], mustFold(t, s[1:3]...), s[3])},
	} {
		loaded, debtors := newFunds(0, nil), 0
		if err := loadFunds(&loaded, states...); err != nil {
			t.Fatal(err)
		}
		for chunk := range f.accounts.chunks {
			f.accounts.walk(chunk, func(want *accountSlot) {
				if debtors += want.asDebtor(); loaded.accounts.get(want.id()) != want.account {
					t.Fatalf("%s: %s is %+v, not %+v", name, want.id(), loaded.accounts.get(want.id()), want.account)
				}
			})
		}
		if loaded.accounts.count != f.accounts.count || loaded.accounts.debtors != debtors || len(states) == 1 && states[0].Size != whole.Size {
			t.Errorf("%s: %d accounts and %d debtors in %d bytes", name, loaded.accounts.count, loaded.accounts.debtors, states[0].Size)
		}
	}
}

func TestAFoldOfFoldsHoldsNeitherInMemory(t *testing.T) {
	f := newFunds(0, nil)
	s := changedStates(&f, 300_000)
	folds := []State{mustFold(t, s[:2]...), mustFold(t, s[2:]...)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := FoldStates(discard, 0, 0, folds)
	if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > 20*stateWindow {
		t.Errorf("two states of %d bytes took %d, with error %v", folds[0].Size, after.TotalAlloc-before.TotalAlloc, err)
	}
}

func TestAFoldOfCheckpointsReadsEachOnceAndHoldsItOnce(t *testing.T) {
	f := newFunds(0, nil)
	var states []State
	size, read := 0, 0
	for _, s := range changedStates(&f, 150_000) {
		size += s.Size
		states = append(states, State{s.Size, func() func([]byte) error {
			next := s.Open()
			return func(p []byte) error {
				read += len(p)
				return next(p)
			}
		}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := FoldStates(discard, 0, 0, states)
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc - before.TotalAlloc); err != nil || read > size+len(states)*stateWindow || took > 2*size+24*stateWindow {
		t.Errorf("of %d bytes it read %d and took %d, with error %v", size, read, took, err)
	}
}

func TestAFoldSortsAListThatOnlyBeginsInOrderAndNamesThatShareAHash(t *testing.T) {
	names, byHash := []string{}, map[uint32]bool{}
	for shared := 0; shared < 8; {
		name := fmt.Sprint("north.a", len(names))
		if hash := hashAccount(name, 0); byHash[hash] {
			shared++
		} else {
			byHash[hash] = true
		}
		names = append(names, name)
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(hashAccount(a, 0), hashAccount(b, 0)), cmp.Compare(a, b))
	})
	listing := func() State {
		f := newFunds(0, nil)
		for _, name := range names {
			f.accounts.change(name)
		}
		return stateOfFunds(&f)
	}
	sorted := listing()
	slices.Reverse(names[100:])
	folded := mustFold(t, listing())
	got, want := make([]byte, folded.Size), make([]byte, sorted.Size)
	if err := cmp.Or(folded.Open()(got), sorted.Open()(want)); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the fold is out of order, or has error %v", err)
	}
}

// Damage shows only at a state's end. It must not pass for a bad index, which is thrown away whole.
func TestDamageAnywhereInAStateIsReportedAsTheIndexReportsIt(t *testing.T) {
	f := newFunds(0, nil)
	folded := mustFold(t, changedStates(&f, 20_000)...)
	sound := make([]byte, folded.Size)
	_ = folded.Open()(sound)
	for _, at := range []int{0, 1, 3, 6, 40, stateWindow, len(sound) - 20} {
		rotted := bytes.Clone(sound)
		copy(rotted[at:], "\xff\xff\xff\x7f")
		state := State{len(sound), func() func([]byte) error {
			rest := rotted
			return func(p []byte) error {
				if rest = rest[copy(p, rest):]; len(rest) == 0 {
					return ErrMending
				}
				return nil
			}
		}}
		loaded := newFunds(0, nil)
		for _, err := range []error{loadFunds(&loaded, state), FoldStates(discard, 0, 0, []State{state}), CheckState(state)} {
			if err != ErrMending {
				t.Errorf("damage at byte %d: %v", at, err)
			}
		}
	}
}

// BenchmarkFoldFunds folds states of a shard's share of 3 million accounts.
func BenchmarkFoldFunds(b *testing.B) {
	f := newFunds(0, nil)
	states := changedStates(&f, 250_000)
	for _, name := range []string{"checkpoints", "folds"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := FoldStates(discard, 0, 0, states); err != nil {
					b.Fatal(err)
				}
			}
		})
		for i := range states {
			states[i] = mustFold(b, states[i])
		}
	}
}

func TestAFreezeInAnOldCheckpointHidesAnExclusionIfItMay(t *testing.T) {
	for changes, want := range map[byte]bool{1: false, 2: true} {
		r := wire.NewReader([]byte{0, 0, changes, 3, 3, 1, byte(schema.Frozen), 1})
		if a, _ := readAccount(&r); r.Close() != nil || !a.opened || a.hidesExclusion != want {
			t.Errorf("got %+v and %v", a, r.Err())
		}
	}
}

// BenchmarkLoadFunds loads a shard's share of 100 million accounts, from four folded states.
func BenchmarkLoadFunds(b *testing.B) {
	const each = 2_100_000
	var states []State
	for i := range 4 {
		f := newFunds(0, nil)
		for n := range each {
			*f.accounts.change(fmt.Sprint("north.a", i*each+n)) = account{balance: 1e5, position: 1, entry: 1e6, time: 1.8e15, status: schema.Open, opened: true}
		}
		states = append(states, mustFold(b, stateOfFunds(&f)))
	}
	for b.Loop() {
		if f := newFunds(0, nil); loadFunds(&f, states...) != nil {
			b.Fatal("it cannot be loaded")
		}
	}
}
