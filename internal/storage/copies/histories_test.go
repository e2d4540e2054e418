package copies_test

import (
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

func (h history) name() string { return h.lineage[len(h.lineage)-1].Generation.String() }

func TestOfTwoHistoriesTheOperatorMustNameOne(t *testing.T) {
	first := founded(10)
	again, later, beside := first.rolledBack(4, 8), first.salvaged(2, 4, 3), first.salvaged(3, 6, 3)
	for name, c := range map[string]struct {
		store *store
		a, b  history
	}{
		"every disk was rolled back":               {newStore("s").with(first, 0, 4, 10).claiming(first, 10).with(again, 4, 12).claiming(again, 12), first, again},
		"and the longer receipt was overwritten":   {newStore("s").with(first, 0, 4, 10).with(again, 4, 12).claiming(again, 12), first, again},
		"a new generation has lost every receipt":  {newStore("s").with(first, 0, 4, 10).claiming(first, 10).with(later, 4, 7), first, later},
		"two salvages knew nothing of one another": {newStore("s").with(first, 0, 4, 10).with(later, 4, 7).claiming(later, 7).with(beside, 4, 9).claiming(beside, 9), later, beside},
	} {
		_, err := restore([]*store{c.store})
		rivals := namesIn(err)
		if len(rivals) != 2 {
			t.Fatalf("if %s, got %v", name, err)
		}
		if log, err := restore([]*store{c.store}, rivals...); err == nil {
			t.Errorf("if %s, and both are given up, it keeps %d entries and says nothing", name, len(log))
		}
		var kept [][]shardlog.Entry
		for _, givenUp := range rivals {
			log, err := restore([]*store{c.store}, givenUp)
			if kept = append(kept, log); err != nil {
				t.Errorf("if %s, without %s: %v", name, givenUp, err)
			}
		}
		for _, h := range []history{c.a, c.b} {
			if !slices.ContainsFunc(kept, func(log []shardlog.Entry) bool { return volumetest.Same(log, h.entries) }) {
				t.Errorf("if %s, the history of %d entries cannot be chosen", name, len(h.entries))
			}
		}
	}
}

func TestAGenerationThatHasLostItsReceiptsIsStillKept(t *testing.T) {
	first := founded(10)
	later := first.salvaged(2, 10, 3)
	s := newStore("s").with(first, 0, 10).claiming(first, 10).with(later, 10, 13)
	if log, err := restore([]*store{s}); err != nil || !volumetest.Same(log, later.entries) {
		t.Errorf("a restore keeps %d entries: %v", len(log), err)
	}
	if _, err := salvage(first, 5, []*store{s}); len(namesIn(err)) != 1 {
		t.Errorf("a salvage of the generation before got %v", err)
	}
}

func TestAnEarlierGenerationIsTakenOnlyOnceTheLaterIsGivenUp(t *testing.T) {
	first := founded(10)
	later := first.salvaged(2, 7, 3)
	for want, s := range map[int]*store{
		10: newStore("s").with(first, 0, 4, 10).claiming(first, 10).with(later, 4, 10).claiming(later, 10),
		7:  newStore("s").with(first, 0, 4).claiming(first, 4).with(later, 4, 10).claiming(later, 10),
	} {
		if _, err := salvage(first, 2, []*store{s}); !slices.Equal(namesIn(err), []string{later.name()}) {
			t.Errorf("a salvage of old disks got %v", err)
		}
		salvaged, err := salvage(first, 2, []*store{s}, later.name())
		restored, failure := restore([]*store{s}, later.name())
		if err != nil || failure != nil || !volumetest.Same(salvaged, first.entries[:want]) || !volumetest.Same(restored, salvaged) {
			t.Errorf("of %d entries, a salvage keeps %d (%v) and a restore %d (%v)", want, len(salvaged), err, len(restored), failure)
		}
	}
}

func TestAGenerationWhoseReceiptsCannotBeReadMayBeTheNewest(t *testing.T) {
	s := newStore("s").with(founded(4), 0, 4).claiming(founded(4), 4)
	s.Unread["later"] = fs.ErrPermission
	if _, err := restore([]*store{s}); !slices.Equal(namesIn(err), []string{"later"}) {
		t.Errorf("got %v", err)
	}
}

func TestAHoleIsLentFromEitherSideOfAGap(t *testing.T) {
	first := founded(20)
	later := first.salvaged(2, 8, 12)
	s := newStore("s").with(first, 0, 4, 8, 20).with(later, 8, 12, 16, 20).claiming(later, 20)
	s.files[1].lost = true
	set, err := copies.Join(sourcesOf([]*store{s}), nil)
	if err != nil {
		t.Fatal(err)
	}
	var lent []shardlog.Entry
	err = set.Lend(t.Context())([]generation.Hole{{Shard: busy, First: 2, Last: 3}, {Shard: busy, First: 11, Last: 13}}, func(_ topology.ShardID, e shardlog.Entry) { lent = append(lent, e) })
	if err != nil || !volumetest.Same(lent, slices.Concat(later.entries[1:3], later.entries[10:13])) {
		t.Errorf("it lent %v: %v", lent, err)
	}
}

// restoreDespite gives up what a first attempt names.
func restoreDespite(s *store) (log []shardlog.Entry, names []string, err error) {
	_, err = restore([]*store{s})
	names = namesIn(err)
	log, err = restore([]*store{s}, names...)
	return log, names, err
}

func TestADamagedFilesNameShowsWhereAHistoryWasGivenUp(t *testing.T) {
	first := founded(20)
	second := first.salvaged(2, 8, 22)
	for _, newest := range []history{second.grown(30, 5), second.salvaged(3, 30, 5)} {
		for damaged, want := range map[int]int{1: 4, 5: 8} { // One is before the cut, and the other begins there.
			s := newStore("s").with(first, 0, 2, 6, 8, 20).with(first, 0, 4).with(newest, 8, 25, 30, 35).claiming(first, 20).claiming(newest, 35)
			if newest.name() == second.name() {
				s.Claims[2].Inherited = shardlog.Place{} // As an earlier release wrote it.
			}
			s.files[damaged].refusal = fs.ErrPermission
			log, names, err := restoreDespite(s)
			if err != nil || !volumetest.Same(log, first.entries[:want]) || !slices.Equal(names, []string{fmt.Sprintf("%v:%d-", busy, want+1)}) {
				t.Errorf("without file %d and %v, it keeps %d entries, and not %d: %v", damaged, names, len(log), want, err)
			}
		}
	}
}

func TestAnAncestorsReceiptShowsWhereAHistoryWasGivenUp(t *testing.T) {
	first := founded(20)
	second := first.salvaged(2, 8, 22)
	third := second.salvaged(3, 30, 5)
	s := newStore("s").with(first, 0, 8, 20).with(third, 25, 30, 35).claiming(second, 30).claiming(third, 35)
	if log, _, err := restoreDespite(s); err != nil || !volumetest.Same(log, first.entries[:8]) {
		t.Errorf("it keeps %d entries: %v", len(log), err)
	}
}

// salvagedByTheLastRelease has a record in each of 20 entries, and keeps some of them.
func salvagedByTheLastRelease(kept int) (first, second history) {
	log := volumetest.NewLog(busy, 1)
	log.Grow(kept)
	through := schema.Micros(log.Now / time.Microsecond)
	log.Grow(20 - kept)
	first = founded(0)
	first.entries = log.Entries
	second = first.salvaged(2, kept, 30-kept)
	second.lineage[1].Kind, second.lineage[1].Through = generation.KindSalvaged, through
	return first, second
}

// lackingTheCut has the earlier history, but nothing that says where the later one left it.
func lackingTheCut(first, second history) *store {
	s := newStore("s").with(first, 0, 8, 20).with(second, 25, 30).claiming(second, 30)
	s.Claims[0].Inherited = shardlog.Place{}
	return s
}

func TestAMissingFileRevivesNothingBesideAnOlderReceipt(t *testing.T) {
	for kept := 1; kept <= 20; kept++ {
		first, second := salvagedByTheLastRelease(kept)
		for _, s := range []*store{lackingTheCut(first, second), lackingTheCut(first, second).claiming(first, 20)} {
			if log, _, err := restoreDespite(s); err != nil || !volumetest.Same(log, first.entries[:kept]) {
				t.Errorf("it keeps %d entries, and not %d: %v", len(log), kept, err)
			}
		}
	}
}

func TestOnlyTheOperatorCanPlaceACutThatNothingDates(t *testing.T) {
	first, second := salvagedByTheLastRelease(12)
	second.lineage[1].Bare = 1 // That may be this shard.
	s := lackingTheCut(first, second)
	if log, names, err := restoreDespite(s); err != nil || len(log) > 0 || !slices.Equal(names, []string{busy.String() + ":1-"}) {
		t.Errorf("without %v, it keeps %d entries: %v", names, len(log), err)
	}
	if log, err := restore([]*store{s}, busy.String()+":cut-after-12"); err != nil || !volumetest.Same(log, first.entries[:12]) {
		t.Errorf("it keeps %d entries: %v", len(log), err)
	}
}

func TestANameOfferedForALaterGapPlacesNoCut(t *testing.T) {
	first, second := salvagedByTheLastRelease(8)
	for _, gap := range []int{15, 25} { // Within the tail that was given up, and beyond it.
		s := newStore("s").with(second, 8, gap).with(second, 28, 30).with(first, 0, 8, 20).claiming(second, 30)
		s.Claims[0].Inherited = shardlog.Place{}
		stores := []*store{s}
		_, err := restore(stores)
		offered := namesIn(err)
		s.files[0].refusal = fs.ErrPermission
		log, err := restore(stores, offered...)
		if !slices.Equal(namesIn(err), []string{busy.String() + ":9-"}) {
			t.Errorf("without %v, it keeps %d entries: %v", offered, len(log), err)
		}
		if log, err := restore(stores, append(offered, namesIn(err)...)...); err != nil || !volumetest.Same(log, first.entries[:8]) {
			t.Errorf("with every name, it keeps %d entries: %v", len(log), err)
		}
	}
}

func TestABackupOfTheKeptGenerationIsTrustedUpToItsGap(t *testing.T) {
	first, second := salvagedByTheLastRelease(12)
	second.lineage[1].Bare = 1
	backup := newStore("backup").with(second, 0, 10).with(second, 25, 30).claiming(second, 30)
	backup.OneHistory, backup.Claims[0].Inherited = true, shardlog.Place{}
	stores := []*store{lackingTheCut(first, second), backup}
	_, err := restore(stores)
	if log, err := restore(stores, namesIn(err)...); err != nil || !volumetest.Same(log, first.entries[:10]) {
		t.Errorf("it keeps %d entries: %v", len(log), err)
	}
}

func TestANameHoldsWhileTheDisksLogGrows(t *testing.T) {
	lost := founded(12)
	again := lost.rolledBack(2, 14)
	stores := []*store{newStore("s").with(lost, 0, 7, 12)}
	_, err := salvage(again, 4, stores)
	names := namesIn(err)
	for onDisk := 4; onDisk <= len(again.entries); onDisk++ {
		if log, err := salvage(again, onDisk, stores, names...); err != nil || !volumetest.Same(log, again.entries[:onDisk]) {
			t.Errorf("with %d entries on the disk, and without %v, it keeps %d: %v", onDisk, names, len(log), err)
		}
	}
	for _, name := range []string{busy.String() + ":6-", idle.String() + ":1-", busy.String() + ":5", busy.String()} {
		if _, err := salvage(again, 4, stores, name); err == nil {
			t.Errorf("%s gave up %v", name, names)
		}
	}
}

// No node has that history any more, so none would ever mend the file.
func TestAReceiptShowsThatADamagedFileIsOfAHistoryThatWasGivenUp(t *testing.T) {
	first := founded(20)
	second := first.salvaged(2, 5, 25)
	for claimed, want := range map[int][]string{20: nil, 12: {busy.String() + ":31-"}} { // Beyond the receipt, it could be any generation's.
		s := newStore("s").with(first, 0, 12, 20).with(second, 0, 30).claiming(first, claimed).claiming(second, 30)
		s.files[1].refusal = fs.ErrPermission
		if log, names, err := restoreDespite(s); err != nil || !volumetest.Same(log, second.entries) || !slices.Equal(names, want) {
			t.Errorf("with a receipt for %d entries, and without %v, it keeps %d: %v", claimed, names, len(log), err)
		}
	}
}

// The salvage gave up entry 11, and no receipt ends there. The store has the whole of the history that was kept.
func TestARottenPieceThatWasGivenUpHoldsUpNoRestore(t *testing.T) {
	known := knownissue.Open(t, "a-rotten-piece-that-was-given-up-holds-up-a-restore")
	first := founded(11)
	second := first.salvaged(2, 10, 20)
	s := newStore("s").with(first, 0, 5, 11).with(second, 5, 30).claiming(second, 30)
	clear(s.files[1].content)
	log, names, err := restoreDespite(s)
	if err != nil || !volumetest.Same(log, second.entries) {
		t.Fatalf("without %v, it keeps %d entries: %v", names, len(log), err)
	}
	if len(names) > 0 {
		known.Miss(slices.Equal(names, []string{busy.String() + ":31-"}), "the operator must give up %v", names)
	}
}
