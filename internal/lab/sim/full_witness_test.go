package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestOneFullWitnessOfThreeIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for name, free := range map[string]int64{"full": nearlyFull, "exhausted": onlyForRepair} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrial(Cell{Layout: Layout{2, 3}}, 1, nil)
			c.site(topology.Witness)[0].leaveFree(free)
			c.saboteur.inflict(lastingFault{kind: dead, node: c.site(topology.North)[0].id})
			requireNoStall(t, c, stallLimit)
		})
	}
}

// Its reserve is for the suspensions of the shards that do need it.
func TestAFullWitnessGetsNoBetsFromAShardThatCanDoWithoutIt(t *testing.T) {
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
	s.requireSaid("300 of 300 bets accepted")
	if got := statusOf(witness).Last - before; got > 0 {
		t.Fatalf("the full witness took %d entries", got)
	}

	// Once it is needed it catches up, and its reserve serves.
	s.play("crash witness-2,witness-3 \n run 3s \n bet late at north-1")
	s.requireSaid("overloaded")
	s.requireSuspension("north-1")
	s.play("enlarge witness-1 \n rest")
}

// It would trim these entries, but they share its files with those that other shards make it keep.
func TestAFullWitnessGetsNoBetsWhileTheOthersStandInForALateRegion(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 2+2+3
		fill witness-1
		delay south from north,witness by 150ms
		run 2s`)
	s.play("hold Append from north-1 to witness-1 \n bets 20 at north-1")
	s.requireSaid("20 of 20 bets accepted")
	if len(s.held) > 0 {
		t.Errorf("the full witness was sent %d appends", len(s.held))
	}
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
	var answer *shard.Answer
	suspend := ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: storyMarket, RequestID: "stop"}, Status: ledger.Suspended}
	s.c.client.call(s.nodes(at)[0], suspend, func(a *shard.Answer) { answer = a })
	if s.wait(func() bool { return answer != nil }); answer == nil || answer.Record.Outcome != ledger.Accepted {
		s.Fatalf("the suspension got %+v", answer)
	}
}
