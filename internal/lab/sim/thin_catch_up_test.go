package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// North lacks 1.5 MB of the log when a third site dies, and its links carry that in 40 s. Frames have their real
// sizes here, and the queues their real bound. One whole append takes longer than any owner would wait.
func TestACatchUpOverAThinLinkEnds(t *testing.T) {
	for _, layout := range []string{"1+1+1", "2+2+1", "2+2+3"} {
		for dead, source := range map[string]string{"south": "witness", "witness": "south"} {
			t.Run(layout+"/from-"+source, func(t *testing.T) {
				if testing.Short() && layout != "1+1+1" {
					t.Skip("each takes a second or two")
				}
				t.Parallel()
				catchUpOverAThinLink(t, layout, dead, source)
			})
		}
	}
}

// The links are good, or at least those of south-2 are, so the catch-up need only take a moment.
func TestAnOwnerThatHoldsUpACatchUpMakesWay(t *testing.T) {
	for name, fault := range map[string]string{"it paces its reads": "run 0s", "its connection hangs": "clog south-1 to north"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := leaveNorthBehind(t, "2+2+1")
			s.play("crash witness\nmend north\n" + fault + "\nbet waiting at south-2 &\nrun 8s")
			if said := s.play("resolve in-doubt at south-2"); !strings.Contains(said, "aborted") {
				t.Errorf("%s, after the elections %v", said, s.elected)
			}
		})
	}
}

// leaveNorthBehind cuts North off, and has south-1 accept 1.5 MB of bets.
func leaveNorthBehind(t *testing.T, layout string) *story {
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster " + layout)
	s.c.network.queueBytes = 16 << 20
	s.play("cut north from south,witness\nuntil south-1 serving")
	accepted := 0
	for i := range 9000 {
		bet := storyRequest("bet", fmt.Sprintf("%064d", i))
		bet.Account = strings.Repeat("a", 64)
		s.c.client.call(s.nodes("south-1")[0], bet, func(a *call.Answer) {
			if a.Record.Unpack().Outcome == schema.Accepted {
				accepted++
			}
		})
		if i%10 == 9 {
			s.c.runFor(10 * ms)
		}
	}
	s.play("run 1s")
	if accepted != 9000 {
		t.Fatalf("only %d bets were accepted beforehand", accepted)
	}
	return s
}

func catchUpOverAThinLink(t *testing.T, layout, dead, source string) {
	s := leaveNorthBehind(t, layout)
	s.play(fmt.Sprintf("crash %s\nmend north\nthin north from %s to 40000", dead, source))
	died, north := s.c.now, s.nodes("north-1")[0]
	for s.c.now-died < 5*time.Minute {
		if strings.Contains(s.play("resolve in-doubt at north-1\nrun 1s"), "aborted") {
			t.Logf("the key was resolved %v after the death", (s.c.now - died).Round(time.Second))
			return
		}
	}
	t.Errorf("five minutes after the death, North has %d entries of %d, after the elections %v",
		statusOf(north).Last, statusOf(s.nodes(source + "-1")[0]).Last, s.elected)
}
