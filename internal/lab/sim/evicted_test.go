package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/host"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
)

// evictedStory begins with most of its first 200 bets only in the stores. The referee holds each retry to its first record.
type evictedStory struct {
	*story
	north, south *archivetest.Store
}

func newEvictedStory(t *testing.T) evictedStory {
	t.Parallel()
	s := evictedStory{story: &story{T: t}}
	s.play("cluster 2+2+1 skipping evicting\nbets 100 at north-1\ntokens 1\nbets 100 at north-1\nrun 3s")
	s.north, s.south = s.c.stores.of[topology.North], s.c.stores.of[topology.South]
	s.requireAllEvicted("north,south")
	return s
}

func countFiles(n *machine, suffix string) int {
	return len(slices.DeleteFunc(n.disk.fs.Files(volumesDir), func(path string) bool { return !strings.HasSuffix(path, suffix) }))
}

func (s evictedStory) requireAllEvicted(nodes string) {
	s.Helper()
	for _, n := range s.nodes(nodes) {
		if countFiles(n, ".stub") < 3 || countFiles(n, ".volume") > 0 {
			s.Fatalf("%v has %v", n.id, n.disk.fs.Files(volumesDir))
		}
	}
}

func (s evictedStory) require(commands, want string) {
	s.Helper()
	if said := s.play(commands); !strings.Contains(said, want) {
		s.Fatalf("%s%s\nwant %q", commands, said, want)
	}
}

func (s evictedStory) requireRetries(at string) {
	s.Helper()
	for i := 5; i < 200; i += 13 {
		s.require(fmt.Sprintf("bet many-%d at %s", i, at), "accepted")
	}
}

func (s evictedStory) requireStoresWhole() {
	s.Helper()
	s.play("run 5s\nrest\nrun 2s")
	s.requireAllEvicted("north,south")
	if failed := s.c.where((*machine).storeHasFailed); len(failed) > 0 {
		s.Fatalf("the stores lack volumes of %v", ids(failed))
	}
}

func TestOldRetriesReadTheOtherStoreWhileOneHangs(t *testing.T) {
	s := newEvictedStory(t)
	s.north.Hangs = 1
	s.requireRetries("north-1")
	s.play("bets 100 at north-1\nrun 3s")
	if s.requireAllEvicted("south"); countFiles(s.nodes("north-1")[0], ".volume") == 0 {
		t.Error("North has deleted volumes that only South's store holds")
	}
}

func TestWithNoStoreOldRetriesAreUndecidedAndAllElseGoesOn(t *testing.T) {
	s := newEvictedStory(t)
	s.north.Hangs, s.south.Hangs = 1, 1
	s.play("crash all\nstart all\nrun 3s\nwipe north-1\nstart north-1\nrun 5s")
	if st := statusOf(s.nodes("north-1")[0]); st.Base != 0 || st.Applied != st.Last {
		t.Fatalf("north-1 is not rebuilt: %+v", st)
	}
	s.require("bet many-20 at north-1", "unavailable")
	s.require("resolve many-20 at south-1", "unavailable")
	s.require("create north.cup\ntokens 1\nbets 10 at north-1 on north.cup", "10 of 10")
	s.requireBets("north-1")
	s.south.Calm()
	s.play("run 1s")
	s.requireRetries("north-1")
}

func TestARebuiltNodeFetchesNoEvictedVolume(t *testing.T) {
	s := newEvictedStory(t)
	n := s.nodes("south-1")[0]
	stubs := slices.DeleteFunc(n.disk.fs.Files(volumesDir), func(path string) bool { return !strings.HasSuffix(path, ".stub") })
	wasEvicted := func(path string) bool { return slices.Contains(stubs, strings.TrimSuffix(path, "volume")+"stub") }
	s.play("wipe south-1\nstart south-1")
	for end := s.c.now + 5*time.Second; s.c.now < end; s.c.step() {
		if slices.ContainsFunc(n.disk.fs.Files(volumesDir), wasEvicted) {
			t.Fatalf("it has %v", n.disk.fs.Files(volumesDir))
		}
	}
	s.requireStoresWhole()
	s.requireRetries("south-1")
}

func TestAStoreCountsOnlyOnceItIsListedInThisBoot(t *testing.T) {
	for _, loss := range []string{"kill south", "wipe south", "kill north"} {
		t.Run(loss, func(t *testing.T) {
			s := newEvictedStory(t)
			store := s.c.stores.of[s.nodes(strings.Fields(loss)[1])[0].id.Site()]
			s.play(loss + "\nrun 2s")
			clear(store.Files)
			store.Hangs = 1
			s.play("start all\nrun 8s")
			s.require("bets 20 at north-1\nrun 2s", "20 of 20")
			if s.c.referees[0].leaders()[0].core().Status().Redundant {
				t.Fatal("the owner counts every copy")
			}
			store.Calm()
			s.requireStoresWhole()
			s.require("trimmed witness", "true")
		})
	}
}

// With two replicas down, the witness keeps entries that the other two evict. A region's only copy of them is then in its store.
func TestTheWitnessKeepsWhatARegionMayHaveLostWithItsStore(t *testing.T) {
	for name, c := range map[string]struct{ region, then string }{
		"a follower's":           {"south", "start north-2"},
		"the owner's":            {"north", "start south-2"},
		"a restarted follower's": {"south", "start north-2\nrun 3s\nkill south-1\nstart south-1"},
		"a wiped follower's":     {"south", "start north-2\nrun 3s\nwipe south-1\nstart south-1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newEvictedStory(t)
			s.play("kill north-2,south-2\nrun 2s\nbets 200 at north-1\nrun 3s")
			s.requireAllEvicted("north-1,south-1")
			witness, store := s.nodes("witness")[0], s.c.stores.of[s.nodes(c.region)[0].id.Site()]
			base := statusOf(witness).Base
			clear(store.Files)
			store.Forgets = 1
			s.require("run 2s\n"+c.then+"\nrun 8s\nbets 20 at north-1\nrun 2s", "20 of 20")
			if now := statusOf(witness).Base; now != base {
				t.Fatalf("the witness has trimmed from %d to %d", base, now)
			}
			store.Calm()
			s.play("start all")
			s.requireStoresWhole()
			s.require("trimmed witness", "true")
		})
	}
}

func TestTheWitnessDoesNotFillForAStoreThatNeverHadItsEntries(t *testing.T) {
	s := newEvictedStory(t)
	s.north.Hangs = 1
	s.require("kill north\nrun 2s\nstart all\nrun 8s\nbets 20 at north-1\nrun 2s", "20 of 20")
	s.require("trimmed witness", "true")
}

func TestAVolumeWithNoLocalCopyIsRepairedFromTheOtherRegion(t *testing.T) {
	for _, apart := range []bool{false, true} {
		t.Run(fmt.Sprint("apart: ", apart), func(t *testing.T) {
			s := newEvictedStory(t)
			s.c.stores.apart = apart
			s.play("kill all\nstart all\nrun 2s")
			volumes := s.north.Names(".volume")
			delete(s.north.Files, volumes[0])
			s.north.Rot(volumes[1])
			s.south.Rot(volumes[2])
			s.requireStoresWhole()
		})
	}
}

func TestAVolumeThatBothStoresLoseHoldsUpNoOther(t *testing.T) {
	s := newEvictedStory(t)
	lost := s.north.Names(".volume")[0]
	backup := s.north.Files[lost]
	delete(s.north.Files, lost)
	delete(s.south.Files, lost)
	s.require("kill all\nstart all\nrun 3s\nbets 100 at north-1\nrun 3s", "100 of 100")
	s.requireAllEvicted("north,south")
	s.require("bet many-10 at north-1", "unavailable")
	s.south.Files[lost] = backup
	s.requireStoresWhole()
	s.requireRetries("north-1")
}

// South then skips to an entry in the middle of a volume that only North's store has, which is out of its reach.
func TestNorthGoesOnEvictingWhileSouthIsDown(t *testing.T) {
	for _, loss := range []string{"kill south", "wipe south"} {
		t.Run(loss, func(t *testing.T) {
			s := newEvictedStory(t)
			s.c.stores.apart = true
			base := statusOf(s.nodes("witness")[0]).Base
			s.play(loss + "\nbets 200 at north-1\nrun 3s")
			if s.requireAllEvicted("north"); statusOf(s.nodes("witness")[0]).Base != base {
				t.Fatal("the witness has trimmed the only copy outside North")
			}
			s.play("start south\nrun 5s")
			s.requireStoresWhole()
			s.play("kill north\nrun 3s")
			s.requireRetries("south-1")
		})
	}
}

func TestTheArchiveCanBeRemovedOnlyOnceEveryVolumeIsBack(t *testing.T) {
	s := newEvictedStory(t)
	n := s.nodes("north-1")[0]
	s.play("kill all")
	p := newProcess(n)
	o := p.options()
	p.dead, o.Storage.Stores = true, nil
	if _, err := host.Open(o); err == nil || host.Repairable(err) || !strings.Contains(err.Error(), "put archive.north back") {
		t.Fatalf("with no store it starts, or says: %v", err)
	}
	s.c.stores.keepsAll = true
	s.play("start all\nrun 3s\nkill all")
	s.c.stores = nil
	s.play("start all\nrest")
	s.requireRetries("south-2")
}
