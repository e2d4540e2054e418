package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// stoppedForRoom returns a cluster whose owners refuse every bet, since they need a witness that is full.
func stoppedForRoom(t *testing.T) *story {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n crash north \n run 5s")
	s.create(southsMarket)
	s.play("fill witness-1 \n run 30s")
	if said := s.play("bet b1 at south-1 \n bet b2-in-south at south-1"); strings.Contains(said, "accepted") {
		t.Fatalf("bets go on: %s", said)
	}
	return s
}

func TestANodeThatCanGetNoBetAnsweredIsNotReady(t *testing.T) {
	for _, n := range stoppedForRoom(t).nodes("south-1,south-2") {
		if n.process.host.Status().Ready {
			t.Errorf("%v says that it is ready", n.id)
		}
	}
}

func TestNoNodeIsReadyWhileOwnersWaitForARegion(t *testing.T) {
	s := &story{T: t}
	expect := func(ready bool) {
		for _, n := range s.nodes("south-1,witness-1") {
			if st := n.process.host.Status(); st.Ready != ready {
				t.Errorf("%v should be ready: %v, and says %q", n.id, ready, st.NotReady)
			}
		}
	}
	s.play("cluster 1+1+1 never \n crash north-1 \n run 5s")
	expect(false)
	s.play("start north-1 \n run 10s")
	expect(true)
}

func TestStatusAsksForRoomWhenOwnersWaitForIt(t *testing.T) {
	if do := stoppedForRoom(t).survey().Diagnose(false).Do.String(); !strings.Contains(do, "room") {
		t.Errorf("status advises: %s", do)
	}
}

func TestALostRegionIsReplacedElsewhereWithoutStandIns(t *testing.T) {
	known := knownissue.Open(t, "never-cannot-replace-a-lost-region")
	s := &story{T: t}
	s.play("cluster 1+1+1 never \n crash north-1 \n run 5s")
	if err := s.addThrough(s.nodes("south-1")[0], s.nodes("north-2")[0]); err != nil {
		known.Miss(strings.Contains(err.Error(), "the registry cannot be reached"), "%v", err)
	}
}

func TestAResolveAnswersWithARecordWhoseCreditIsHeldUp(t *testing.T) {
	known := knownissue.Open(t, "a-resolve-withholds-its-record")
	s := &story{T: t}
	s.play(`cluster 2+2+1 funded
		deposit d1 of 100 at south-1
		stake b1 of 40 at north-1
		drop south:Append from all to all
		payout p1 of 10 at north-1`)
	key := storyKey("payout", "p1")
	if s.c.logged(key) == nil {
		t.Fatal("the payout was never written")
	}
	var answer *call.Answer
	s.c.client.call(s.nodes("north-1")[0], schema.Request{Op: schema.Resolve, Key: key}, func(a *call.Answer) { answer = a })
	if s.wait(func() bool { return answer != nil }); answer.Record.Unpack().Outcome != schema.Accepted {
		known.Miss(answer.Code.Undecided() && s.c.violation == nil, "the payout has its record, and its resolve got %+v", answer)
	}
}
