package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func requireBetsBesideAWitnessWith(t *testing.T, free int64) {
	t.Helper()
	c := newTrial(Cell{Layout: Layout{2, 3}}, 1, nil)
	c.site(topology.Witness)[0].leaveFree(free)
	c.saboteur.inflict(lastingFault{kind: dead, node: c.site(topology.North)[0].id})
	requireNoStall(t, c, stallLimit)
}

func TestOneExhaustedWitnessOfThreeIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	requireBetsBesideAWitnessWith(t, onlyForRepair)
}

func TestOneFullWitnessOfThreeIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	requireBetsBesideAWitnessWith(t, nearlyFull)
}

// Its reserve is for suspensions, and it may be needed for those at any moment.
func TestAFullWitnessGetsNoBets(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 2+2+3
		crash north-2
		run 2s
		fill witness-1
		run 500ms`)
	witness := s.nodes("witness-1")[0]
	before := statusOf(witness).Last
	s.play("bets 300 at north-1")
	if got := statusOf(witness).Last - before; got > 0 {
		t.Fatalf("the full witness took %d entries", got)
	}

	s.play("crash witness-2,witness-3 \n run 3s \n bet late at north-1")
	s.requireSaid("overloaded")
	s.requireSuspension("north-1")
	s.play("enlarge witness-1 \n rest")
}

func TestAnExhaustedVoterLetsARecoveryElectAnOwner(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 2+2+3
		crash north
		run 3s
		exhaust witness-1
		run 3s
		crash witness-2
		start witness-2
		run 10s
		recover without north
		run 8s
		bet after at south-1`)
	s.requireSaid("bet after: accepted")
}

func TestAnExhaustedVoterLetsTheOthersElectAfterAPowerCut(t *testing.T) {
	for _, layout := range []string{"1+1+1", "2+2+1", "2+2+3"} {
		for _, node := range []string{"witness-1", "north-1"} {
			t.Run(layout+"/"+node, func(t *testing.T) {
				t.Parallel()
				s := &story{T: t}
				s.play("cluster " + layout + "\n exhaust " + node + `
					run 3s
					bet before at south-1
					crash all
					start all
					run 5s
					bet after at south-1`)
				s.requireSaid("bet after: accepted")
				s.play("enlarge all \n rest")
			})
		}
	}
}

// With its vote the rest are a majority, but one that could never commit the entries that vouch for the others.
func TestAnExhaustedVoterLetsRestartedOnesRejoin(t *testing.T) {
	for layout, down := range map[string]string{"1+1+1": "north", "2+2+1": "north", "2+2+3": "north,witness-2"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play("cluster " + layout + "\n crash " + down + `
				run 3s
				bets 5 at south-1
				exhaust witness-1
				run 10s
				start ` + down + `
				run 8s
				bet after at south-1`)
			s.requireSaid("bet after: accepted")
			s.play("enlarge all \n rest")
		})
	}
}

func (s *story) requireSaid(want string) {
	s.Helper()
	if !strings.Contains(strings.Join(s.said, "\n"), want) {
		s.Fatalf("want %q, got %q", want, s.said)
	}
}

func (s *story) requireSuspension(at string) {
	s.Helper()
	s.requireSuspensionOf(storyMarket, at)
}

func (s *story) requireSuspensionOf(market, at string) {
	s.Helper()
	if answer := s.suspend(market, at); answer.Record.Unpack().Outcome != schema.Accepted {
		s.Fatalf("the suspension got %+v", answer)
	}
}

func (s *story) suspend(market, at string) (answer *call.Answer) {
	s.Helper()
	suspend := schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: "stop"}, Status: schema.Suspended}
	s.c.client.call(s.nodes(at)[0], suspend, func(a *call.Answer) { answer = a })
	if s.wait(func() bool { return answer != nil }); s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	return answer
}

// A disk that hangs comes back, unlike one that is exhausted, and could then be sent every bet that it has missed.
// That backlog does not fit. The shard that made it must wait, as it would for a dead witness, but no other may.
func TestABacklogDoesNotSpendAFullWitness(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	for name, c := range map[string]struct {
		free int64
		bets int
	}{
		"with room only for suspensions": {3350 << 10, 5000},
		"with some room for resolves":    {5 << 20, 25_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, catchUp: 32 << 20}
			s.play("cluster 2+2+3 \n crash north-2 \n run 2s")
			const quiet = "south.quiet"
			s.c.client.insist(schema.Request{Op: schema.Create, Key: schema.Key{Market: quiet}, Rules: schema.Rules{Selections: 2}}, func(*call.Answer) {})
			witness := s.nodes("witness-1")[0]
			witness.leaveFree(c.free)
			s.play("run 1s \n stall witness-1 \n tokens 1 \n run 2s")
			before := statusOf(witness).Last
			s.writeLongBets(s.nodes("north-1")[0], c.bets)
			s.play("bet taken at north-1")
			s.requireSaid("bet taken: accepted")

			s.play("heal witness-1 \n run 10s \n crash witness-2,witness-3 \n run 15s")
			if got := statusOf(witness).Last - before; got > 0 {
				t.Errorf("the full witness took %d entries", got)
			}
			s.requireSuspensionOf(quiet, "south-1")

			s.play("enlarge witness-1 \n run 8s")
			s.requireSuspension("north-1")
			s.play("rest")
		})
	}
}

// The same faults. Four voters of seven are up, so the shard that made the backlog should still take a suspension.
func TestAShardThatNeedsAFullWitnessAgainTakesASuspension(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 2+2+3 \n crash north-2 \n run 2s")
	s.nodes("witness-1")[0].leaveFree(3350 << 10)
	s.play(`run 1s
		stall witness-1
		tokens 1
		run 2s
		bets 5000 at north-1
		heal witness-1
		run 10s
		crash witness-2,witness-3
		run 5s`)
	s.requireSuspension("north-1")
}

// goOnWithoutAFullWitness takes far more bets than witness-1 has room for, while some nodes are down.
func goOnWithoutAFullWitness(t *testing.T, down string) *story {
	s := &story{T: t, catchUp: 32 << 20}
	s.play("cluster 2+2+3 \n crash " + down + " \n run 3s")
	s.nodes("witness-1")[0].leaveFree(3350 << 10)
	s.play("run 1s")
	s.writeLongBets(s.nodes("south-1")[0], 5000)
	return s
}

func TestAFullWitnessSkipsItsBacklogAndNothingIsLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	t.Parallel()
	const others = "witness-2,witness-3"
	for name, c := range map[string]struct{ down, lost, after string }{
		"a node of each region is down": {"north-2,south-2", "witness-2", "start north-2,south-2,witness-2"},
		"North's disks are then lost":   {"north-2", others, "start " + others + " \n run 3s \n crash north-1 \n wipe north \n start north"},
		"South's disks are then lost":   {"north-2", others, "start " + others + " \n run 3s \n crash south \n wipe south \n start south,north-2"},
		"the power then fails":          {"north-2", others, "crash north-1,south,witness-1 \n start all"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := goOnWithoutAFullWitness(t, c.down)
			s.play("crash " + c.lost + " \n run 5s")
			s.requireSuspension("south-1")
			if kept := statusOf(s.nodes("witness-1")[0]); kept.Last-kept.Base > 2 {
				t.Errorf("the full witness keeps the entries from %d to %d", kept.Base, kept.Last)
			}
			s.play(c.after + " \n run 10s \n enlarge all \n rest \n bet late at north-1")
			s.requireSaid("bet late: rejected")
		})
	}
}

// The entry that waits is the new owner's grant.
func TestAnOwnerIsElectedWithAFullWitnessThatHasABacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	for _, lost := range []string{"north-1", "north-2"} {
		s := goOnWithoutAFullWitness(t, "south-2")
		s.play("crash witness-2," + lost + " \n run 5s")
		s.requireSuspension("south-1")
	}
}

// Only one region has the backlog, so the witness may not skip it.
func TestAShardThatNeedsAFullWitnessAgainDuringAnOutageTakesASuspension(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "a-full-witness-is-needed-in-an-outage")
	s := goOnWithoutAFullWitness(t, "north")
	s.play("crash witness-2 \n run 5s")
	if answer := s.suspend(storyMarket, "south-1"); answer.Record.Unpack().Outcome != schema.Accepted {
		known.Miss(answer.Code.Undecided(), "the suspension got %+v", answer)
	}
}

func TestANodeIsReplacedBesideAFullWitness(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 2+2+3
		crash north-2,south-2
		fill witness-1
		run 2s
		bets 20 at north-1
		swap north-2
		run 10s
		remove north-2
		bet after at north-1`)
	s.requireSaid("bet after: accepted")
	s.requireGone("north-2")
}

// Every node is up in the end. Those that have not restarted are a majority only with the full witness, which can take no entry.
func TestAFullWitnessWithABacklogLetsRestartedVotersRejoin(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 2+2+3 \n crash north-2 \n run 2s")
	s.nodes("witness-1")[0].leaveFree(3350 << 10)
	s.play("run 1s")
	s.writeLongBets(s.nodes("north-1")[0], 5000)
	s.play("crash witness-2,witness-3 \n run 15s \n start north-2,witness-2,witness-3")
	s.betWithin(stallLimit, "after")
	s.play("enlarge all \n rest")
}
