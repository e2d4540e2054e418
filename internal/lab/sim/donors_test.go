package sim

import (
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func (s *story) requireRebuilt(nodes string) {
	s.Helper()
	for _, n := range s.nodes(nodes) {
		if st := statusOf(n); st.Base != 0 || st.Applied != st.Last || st.Last < 100 {
			s.Fatalf("%v is not rebuilt: %+v", n.id, st)
		}
	}
}

// While North is away, South takes more bets than it keeps in memory, and evicts them.
func TestARegionThatWasLongAwayIsRebuiltWithNoStore(t *testing.T) {
	s := newEvictedStory(t)
	s.play("wipe north\nrun 2s\nbets 1500 at south-1\nrun 3s")
	s.requireAllEvicted("south")
	s.hangStores()
	s.play("start north\nrun 20s")
	s.requireRebuilt("north")
	s.north.Calm()
	s.south.Calm()
	s.requireStoresWhole()
	s.requireRetries("north-1")
}

func TestAShortLogIsRebuiltWithNoStore(t *testing.T) {
	t.Parallel()
	s := evictedStory{story: &story{T: t}}
	s.play("cluster 1+1+1 evicting\nbets 200 at north-1\nrun 3s\nkill all\nstart all\nrun 3s")
	s.requireAllEvicted("north,south")
	s.hangStores()
	s.play("wipe south\nstart south\nrun 5s")
	s.requireRebuilt("south")
}

func (s *story) hangStores() {
	for _, n := range s.nodes("north,south") {
		s.c.stores.of[n.id.Site()].Hangs = 1
	}
}

const storyIndex = indexDir + "/north-0"

func runsOf(n *machine) []string {
	return slices.DeleteFunc(n.disk.fs.Files(storyIndex), func(name string) bool { return strings.HasSuffix(name, ".tmp") })
}

func (s *story) contentOf(n *machine, name string) string {
	f, err := n.disk.fs.Open(name)
	s.must(err)
	content, err := io.ReadAll(f)
	s.must(errors.Join(err, f.Close()))
	return string(content)
}

// noteRuns adds to a set the contents of the runs that south-1 could copy, unless they are known to have rotted.
func (s *story) noteRuns(written map[string]bool) {
	for _, n := range s.nodes("north,south-2") {
		for _, run := range runsOf(n) {
			content := s.contentOf(n, run)
			if _, known := written[content]; !known {
				written[content] = true
			}
		}
	}
}

// awaitMidCopy returns once a node has installed so many runs, and holds a part of the next.
func (s *story) awaitMidCopy(n *machine, runs int) {
	s.wait(func() bool {
		info, err := n.disk.fs.Stat(path.Join(storyIndex, durable.IncomingName))
		return err == nil && info.Size() > 0 && len(runsOf(n)) == runs
	})
}

// burst sends the bets with a range of numbers, 20 at a time. One of each 20 is on a market that was never
// created. Its link depends on whether that market was in memory, so a run that is made again has other bytes.
func (s *story) burst(at string, from, to int) {
	answers := 0
	for i := from; i < to; i++ {
		bet := storyRequest("bet", fmt.Sprint("burst-", i))
		if i%20 == 0 {
			bet.Market = fmt.Sprint("north.unknown-", i/20%100)
			s.c.runFor(20 * ms)
		}
		s.c.client.call(s.nodes(at)[0], bet, func(a *call.Answer) {
			if answers++; a.Code != call.OK {
				s.Fatalf("%s: %s", bet.RequestID, outcome(a))
			}
		})
	}
	s.wait(func() bool { return answers == to-from })
}

// south-1 copies from south-2, over a link so thin that each run takes many steps. Nothing may make it replay its log.
func TestWhatBefallsADonorInMidCopySpoilsNoIndex(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 20 s of a core")
	}
	rot := func(s *story, written map[string]bool) {
		donor := s.nodes("south-2")[0]
		for _, run := range runsOf(donor) {
			info, err := donor.disk.fs.Stat(run)
			s.must(err)
			donor.rot(run, func(int64) int64 { return info.Size() * 9 / 10 }, false)
			written[s.contentOf(donor, run)] = false
		}
	}
	const stall = "stall south-1\nrun 1s\n" // It then has no question open, and notices nothing.
	for name, befalls := range map[string]struct {
		first string
		rots  bool
		then  string
	}{
		"it dies":           {first: "kill south-2"},
		"it restarts":       {first: "crash south-2\nstart south-2"},
		"it is rolled back": {first: stall + "restore south-2\nstart south-2\nrun 20s\nheal south-1"},
		"it rots":           {rots: true},
		"it is mended":      {stall, true, "run 20s\nheal south-1"},
	} {
		for installed := range 2 {
			t.Run(fmt.Sprint(name, " after ", installed), func(t *testing.T) {
				t.Parallel()
				s := &story{T: t}
				s.play("cluster 2+2+1 skipping")
				s.c.indexTuning = index.Tuning{CheckpointWork: 7000, PageBytes: 512}
				s.play("kill all\nstart all\nrun 3s")
				s.burst("north-1", 0, 3000)
				s.play("run 1s\nbackup south-2")
				s.burst("north-1", 3000, 8000)
				n, written := s.nodes("south-1")[0], map[string]bool{}
				s.play("run 1s\nwipe south-1\nthin south-1 from south-2 to 100000\nstart south-1")
				s.awaitMidCopy(n, installed)
				s.noteRuns(written)
				if s.play(befalls.first); befalls.rots {
					rot(s, written)
				}
				s.play(befalls.then)
				s.wait(func() bool {
					for _, run := range runsOf(n) {
						if statusOf(n).Base == 0 || written[s.contentOf(n, run)] {
							continue
						}
						if s.noteRuns(written); !written[s.contentOf(n, run)] {
							t.Fatalf("%s is not as any donor wrote it", run)
						}
					}
					return statusOf(n).Base == 0
				})
				if kept := runsOf(n); len(kept) < 3 {
					t.Errorf("it has kept only %v", kept)
				}
				s.play("run 3s")
				s.burst("south-1", 0, 8000) // The referee holds each to its first record.
				s.play("rest")
			})
		}
	}
}

// One volume near the end of the gap cannot be had. All those before it must leave the disk again meanwhile, as they must if there is no room for the rest.
func TestANodeThatHasLostItsStubsEvictsAsItMends(t *testing.T) {
	s := newEvictedStory(t)
	s.play("kill all") // No node has any of it in a cache.
	n := s.nodes("south-1")[0]
	stubs := slices.DeleteFunc(n.disk.fs.Files(volumesDir+"/north-0"), func(name string) bool { return !strings.HasSuffix(name, ".stub") })
	slices.Sort(stubs)
	last := len(stubs) - 2
	for _, stub := range append(stubs[:last-1:last-1], stubs[last]) {
		s.must(n.disk.fs.Remove(stub))
	}
	n.disk.harmed, n.disk.rotten = true, true
	delete(s.north.Files, s.north.Names(".volume")[last])
	delete(s.south.Files, s.south.Names(".volume")[last])
	s.play("start all\nrun 4s")
	if has := n.disk.fs.Files(volumesDir); !slices.Contains(has, stubs[0]) || slices.Contains(has, stubs[last]) {
		t.Fatalf("it had %v, and has %v", stubs, n.disk.fs.Files(volumesDir))
	}
}
