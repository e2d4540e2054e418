package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/diskview"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// A seed found each of these stories. Any change of timing redraws a seed, so each is set up by hand, and checks that it got there.

// withDice plays a story with several dice.
func withDice(t *testing.T, tell func(*story)) {
	t.Parallel()
	count := uint64(8)
	if testing.Short() {
		count = 1
	}
	for next := range count {
		t.Run(fmt.Sprint("dice ", *deal+next), func(t *testing.T) { tell(&story{T: t, seed: *deal + next}) })
	}
}

// retellUntil begins a story again with other dice, until it reaches an event that is left to chance.
func (s *story) retellUntil(event string, reaches func() bool) {
	const most = 20
	for tries := 1; !reaches(); tries++ {
		if s.seed += 1000; tries == most {
			s.Fatalf("in none of %d tries did it happen that %s", most, event)
		}
	}
}

// findInLog returns the segment that has some text, and its place there.
func (s *story) findInLog(n *machine, text string) (string, int64) {
	for _, path := range n.disk.fs.Files(logDir) {
		if at := bytes.Index(readablePart(n.disk.fs, path), []byte(text)); at >= 0 {
			return path, int64(at)
		}
	}
	s.Fatalf("the log of %v lacks %q", n.id, text)
	return "", 0
}

// startBesideABadSector starts north-1 with an entry that no peer has, in the same block as a bad sector. It also returns what spoiled that.
func (s *story) startBesideABadSector() (north *machine, rot func()) {
	s.play(`cluster 1+1+1
		create south.derby
		bets 40 at south-1 on south.derby
		drop Append from all to all
		drop VoteRequest from all to all
		bet lonely at north-1 &
		bets 40 at south-1 on south.derby
		run 6s
		crash all
		start north-1
		run 500ms
		crash north-1`)
	north = s.nodes("north-1")[0]
	const halfABlock = 2 << 10
	path, at := s.findInLog(north, "lonely")
	rot = func() { north.rot(path, func(int64) int64 { return at ^ halfABlock }, true) }
	rot()
	s.play("stop holding \n start all")
	return north, rot
}

func TestAnUncommittedEntryBesideABadSectorStopsItsNodeOnlyOnce(t *testing.T) {
	withDice(t, func(s *story) {
		north, _ := s.startBesideABadSector()
		boots := map[*process]bool{}
		for range 100 {
			if s.play("run 50ms"); north.up() {
				boots[north.process] = true
			}
		}
		if len(boots) != 2 || s.c.reached[DiskRepaired] == 0 {
			s.Fatalf("north-1 booted %d times; want one restart, and a repair", len(boots))
		}
		s.play("rest")
		s.requireBets("south-1")
	})
}

// A copy of the disk seems sound, and the node then gives its log up all the same.
func TestTheRefereeCountsRotThatANodeFailedToHeal(t *testing.T) {
	withDice(t, func(s *story) {
		north, rot := s.startBesideABadSector()
		boot := north.process
		rot()
		north.disk.rotten = false // As hasBadDisk would.
		if s.wait(func() bool { return !north.up() }); !errors.Is(boot.host.Err(), store.ErrDamaged) {
			s.Fatalf("north-1 has stopped for %v", boot.host.Err())
		} else if !north.disk.rotten {
			s.Fatal("the node has stopped for damage, and the referee counts its disk as sound")
		}
		s.play("rest")
	})
}

func TestACandidateStandsAgainAfterASlowVoteIsLost(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 1+1+1 \n run 3s \n crash north \n drop Vote from witness-1 to south-1 \n until south-1 stood")
		s.play("stall witness-1 \n run 900ms \n heal witness-1 \n until witness-1 voted \n run 100ms \n stop holding")
		if len(s.elected) > 0 {
			s.Fatalf("%v won without that vote", s.elected)
		}
		s.betWithin(stallLimit/2, "next")
	})
}

// A busy owner may send an entry before it has written or sent the one before.
func TestTheRefereeKnowsTheVotersOfAnEntryThatItSawEarly(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 \n bets 2 at north-1")
	owner := s.nodes("north-1")[0].replicas[0]
	ref, log := owner.referee, owner.written
	two := log.entries[len(log.entries)-2:]
	delete(ref.entries, two[0].Point)
	delete(ref.entries, two[1].Point)
	maps.DeleteFunc(ref.homes, func(_ decision, home shardlog.Point) bool { return home.Index >= two[0].Index })
	if ref.noteEntries(owner, two[0].Point, two[1:]); ref.membershipAt(two[1].Point) != nil {
		t.Fatal("the voters are known without the entry before")
	}
	ref.noteEntries(owner, log.before(two[0].Index), two)
	if m := ref.membershipAt(two[1].Point); m == nil || !m.has(owner.id) {
		t.Fatalf("the voters are %v", m)
	}
	s.play("rest")
}

// A starved owner appends its grant, and writes and sends it only some turns later. The referee judges each stand-in.
func TestTheWitnessDoesNotStandInForAnOwnersOwnDelay(t *testing.T) {
	withDice(t, func(s *story) {
		s.retellUntil("the grant was held back", func() bool { return s.electWithNoTimeForTheGrant("south-1") })
		s.play("pause south-1 \n run 80ms \n resume south-1 \n bet first at south-1")
		s.requireSaid("bet first: accepted position=2 durable=north+south")
		if s.play("enlarge all \n rest"); s.c.reached[WitnessStoodIn] > 0 {
			s.Error("the witness stood in")
		}
	})
}

// electWithNoTimeForTheGrant begins a story in which a node is short of cores as it wins, and reports whether that has held its grant back.
func (s *story) electWithNoTimeForTheGrant(name string) bool {
	s.play("cluster 1+1+1 \n delay north from south by 35ms \n run 3s \n fill north-1 \n until north-1 handed over")
	n := s.nodes(name)[0]
	s.wait(func() bool { return slices.ContainsFunc(n.process.arrived, hasAVote) })
	n.busyFor = 60 * ms
	s.play("until " + name + " elected")
	n.busyFor = 0
	return n.replicas[0].written.last() < n.replicas[0].loggedTo
}

func hasAVote(f *node.Frame) bool {
	return slices.ContainsFunc(f.Messages, func(m shard.Message) bool { return kindOf(m.Body) == "Vote" })
}

// South-2 has been told of the entry that vouches for it, and lacks that entry when it votes in a recovery that fails.
// The next owner dies before its grant gets there.
func TestAFailedRecoveryCostsNoReplicaItsVote(t *testing.T) {
	withDice(t, func(s *story) {
		s.play(`cluster 2+2+1
			bet kept at north-1
			drop Append from all to south-2
			crash south-2
			start south-2
			until south-2 rejoined
			crash north
			drop Vote from witness-1 to all
			run 3s
			recover without north
			until south-2 voted`)
		rejoining := s.nodes("south-2")[0].replicas[0]
		if s.play("crash south-1,witness-1"); rejoining.vouchedFor() || len(s.elected) > 0 {
			s.Fatalf("south-2 is vouched for: %v; elected: %v", rejoining.vouchedFor(), s.elected)
		}
		s.play("stop holding \n drop Append from all to south-2 \n start all \n until north-1 serving \n run 200ms \n crash north-1")
		if grant := s.nodes("north-1")[0].replicas[0].synced.end(); rejoining.synced.end().Epoch == grant.Epoch {
			s.Fatal("south-2 has the grant")
		}
		s.play("stop holding \n run 3s \n crash north-2") // Every majority now needs south-2.
		s.requireKept("south-1")
		if s.play("rest"); s.c.reached[Recovered] > 0 {
			s.Error("it took a recovery")
		}
	})
}

// All the links of north-3 flap, and it calls them slow.
func TestAFlappingNodeDrivesNoShardFromItsNeighbours(t *testing.T) {
	withDice(t, func(s *story) {
		s.retellUntil("north-3 called its links slow", func() (calledSlow bool) {
			s.lease = 200 * ms
			s.play("cluster 2+2+1 extra \n delay north from south by 17ms")
			c, flapping := s.c, s.nodes("north-3")
			w := newWorkload(c)
			w.gap, w.left = 20*ms, 400
			w.run()
			newStorm(c).flap(flapping, c.allBut(flapping), 800*ms, c.now+8*time.Second)
			for range 200 {
				s.play("run 50ms")
				calledSlow = calledSlow || flapping[0].process.host.Status().Slow == peers.SlowLinks
				for _, n := range s.nodes("north-1,north-2") {
					if cause := n.process.host.Status().Slow; cause != peers.Well {
						s.Fatalf("at %v, %v has stepped aside for its %v", c.now, n.id, cause)
					}
				}
			}
			if len(s.elected) > 0 {
				s.Fatalf("elected: %v", s.elected)
			}
			return calledSlow
		})
	})
}

// The grant of a recovery reaches only the witness. The nodes that it did without return and go on, and later restart.
func TestAGrantThatOnlyTheWitnessHasIsNoSecondLedger(t *testing.T) {
	withDice(t, func(s *story) {
		s.play(`cluster 2+2+1
			drop Append from all to south
			bet kept at north-1
			cut north from all
			crash south-2
			start south-2
			run 3s
			recover without north
			until witness-1 elected
			cut witness from all
			run 100ms`)
		ref, witness := s.c.referees[0], s.nodes("witness-1")[0].replicas[0]
		grant := witness.synced.end()
		if copies := ref.copiesOf(grant, func(*replica) bool { return true }); !ref.recoveries[grant.Epoch] || copies != 1 {
			s.Fatalf("the witness's last entry has %d copies; it is of a recovery: %v", copies, ref.recoveries[grant.Epoch])
		}
		s.play("stop holding \n mend north \n cut witness from all")
		s.requireKept("south-1")
		s.play("crash north,south \n mend all \n start all")
		if !slices.ContainsFunc(witness.synced.entries, func(e shardlog.Entry) bool { return e.Point == grant }) {
			s.Fatal("the witness no longer has its grant")
		}
		s.requireKept("south-1")
		s.play("rest")
	})
}

// A disk goes back to before its node had a replica, and then forward to the very volumes that were last seen.
func TestTheRefereeReadsVolumesAgainOnceADiskHasThemBack(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 skipping \n bets 100 at north-1 \n swap north-1 &")
	n := s.nodes("north-2")[0]
	s.wait(n.up)
	early := n.disk.fs.Clone()
	id, view := s.c.shards[0], diskview.New(dataDir, clusterName, n.id)
	s.wait(func() bool { return view.Look(n.disk.fs).Replica(id).Packed > 0 })
	want := view.Look(n.disk.fs).Replica(id)
	view.Look(early)
	if got := view.Look(n.disk.fs).Replica(id); !reflect.DeepEqual(got, want) {
		t.Errorf("its first entry is now %+v, and was %+v", got.Entries[0], want.Entries[0])
	}
}
