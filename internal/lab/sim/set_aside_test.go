package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// southsMarket is on the shard that a story's commands do not speak of.
const southsMarket = "south.derby"

func (s *story) createSouthsMarket() {
	s.c.client.insist(ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: southsMarket}, Rules: ledger.Rules{Selections: 2}}, func(*shard.Answer) {})
	s.play("run 2s")
}

// askSouthsMarket bets or resolves with the id "kept", and returns the outcome.
func (s *story) askSouthsMarket(verb, at string) string {
	req, said := storyRequest(verb, "kept"), ""
	req.Market = southsMarket
	s.c.client.call(s.nodes(at)[0], req, func(a *shard.Answer) { said = outcome(a) })
	s.wait(func() bool { return said != "" })
	return said
}

func (s *story) betOnSouthsMarket(at string) {
	s.Helper()
	if said := s.askSouthsMarket("bet", at); !strings.Contains(said, "accepted") {
		s.Fatalf("the bet got %s, so this shows nothing", said)
	}
}

// South-2 keeps North's shard, and has begun a recovery. South-1 keeps the other, and has not, so nothing contradicts North's copy of that.
func TestANodePassesOnItsOtherShardsBeforeItSetsItsDiskAside(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 1+1+1 \n add south-2 \n run 10s")
	s.createSouthsMarket()
	s.play("crash south \n run 3s \n bets 200 at north-1 \n bets 200 at north-1 on " + southsMarket)
	s.betOnSouthsMarket("north-1")
	// North must have saved that these are committed, or it would give them up and keep its disk.
	s.play(`run 10s
		crash north
		wipe witness
		abandon all
		start south,witness
		run 4s
		cut south-1 from all
		drop Append from south-2 to all
		recover without north,witness accepting loss
		until south-2 elected
		run 20ms
		crash all
		stop holding
		wipe witness
		mend all
		start all
		run 6s`)
	for round := 0; round < 3 && len(s.survey().Waiting()) > 0; round++ {
		s.recoverAsAdvised()
		s.play("run 12s")
	}
	if said := s.askSouthsMarket("resolve", "south-1"); !strings.Contains(said, "accepted") {
		t.Fatalf("a bet that north-1 held is now %s", said)
	}
}

// Only North has a bet of its own shard, in which South has begun a recovery. Only South has a bet of the other.
func TestARecoveryKeepsTheOnlyCopyOnEachOfTwoNodes(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 1+1+1")
	s.createSouthsMarket()
	s.play(`drop Append from north-1 to south-1
		bets 5 at north-1
		bet kept at north-1
		run 100ms
		crash north`)
	s.betOnSouthsMarket("south-1")
	s.play(`run 100ms
		crash south
		wipe witness
		abandon all
		stop holding
		start south,witness
		run 4s
		` + southsRecoveryIsCutShort("recover without north,witness accepting loss") + `wipe witness
		start all
		run 6s`)
	s.obeyToKeepEverything()
	if said := s.askSouthsMarket("resolve", "south-1"); !strings.Contains(said, "accepted") {
		t.Fatalf("the bet that south-1 held is now %s", said)
	}
	s.requireKept("south-1")
}

// The recovery takes effect in North's shard, and takes a bet. It never begins in the other, whose keeper is cut off.
func TestANodeThatIsOverruledInOneShardKeepsItsOnlyCopyOfAnother(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 1+1+1 \n add south-2 \n run 10s")
	s.createSouthsMarket()
	s.play("crash south \n run 3s \n bet given-up at north-1")
	s.betOnSouthsMarket("north-1")
	s.play(`run 3s
		bets 5 at north-1
		crash north
		wipe witness
		abandon all
		start south-2,witness
		run 4s
		recover without north,witness accepting loss
		run 6s
		bet kept at south-2
		start north
		run 10s`)
	if north := statusOf(s.nodes("north-1")[0]); north.Role < shard.Following {
		t.Errorf("while the other shard waits, north-1 is %v in its own", north.Role)
	}
	s.play("start south-1 \n run 6s")
	s.obeyToKeepEverything()
	if said := s.askSouthsMarket("resolve", "south-1"); !strings.Contains(said, "accepted") {
		t.Errorf("a bet that north-1 held is now %s", said)
	}
	if said := s.play("resolve given-up at north-1"); !strings.Contains(said, "aborted") {
		t.Errorf("the bet that was given up is now %s", said)
	}
	s.requireKept("north-1")
	s.play("rest")
}

// As above, but north-1 has no room for a copy of the log that it must set aside.
func TestANodeWithNoRoomToSetALogAsideStaysUpForItsOtherShards(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	if knownissue.StillFails(t, "no-room-to-set-a-log-aside", "north-1 stopped") {
		return
	}
	s := &story{T: t}
	s.play("cluster 1+1+1 \n add south-2 \n run 10s")
	s.createSouthsMarket()
	s.play("crash south \n run 3s \n bets 3000 at north-1")
	s.betOnSouthsMarket("north-1")
	s.play("run 3s \n crash north \n wipe witness \n abandon all \n start south-2,witness \n run 4s")
	s.play("recover without north,witness accepting loss \n run 6s \n bet kept at south-2")
	north := s.nodes("north-1")[0]
	north.leaveFree(32 << 10)
	before := north.stops
	s.play("start north \n run 15s")
	if stops := north.stops - before; stops > 4 {
		t.Errorf("north-1 stopped %d times", stops)
	}
}
