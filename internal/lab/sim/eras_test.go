package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// South goes on without North, and then North without South. Neither recovery knows of the other, and every
// wall clock is an age behind. South then returns with its disk. The more recoveries it has been through, the
// likelier it is to have the higher epoch, although North's ledger is the one that counts.
func TestANodeThatWasGivenUpMayReturnWithItsDisk(t *testing.T) {
	const southRecovers = `
		wipe witness
		start witness
		run 2s
		recover without north,witness accepting loss
		run 6s
		`
	const northRecovers = `
		bet given-up at south-1
		crash south
		abandon south
		wipe witness
		start north,witness
		run 2s
		recover without south,witness accepting loss
		run 6s
		bet kept at north-1
		`
	for recoveries := 1; recoveries <= 2; recoveries++ {
		for name, returns := range map[string]string{
			"by itself": "start south \n run 5s",
			"in a power cut": `crash all
				start all
				run 8s
				crash south
				run 1s
				recover without south
				run 6s`,
		} {
			t.Run(fmt.Sprintf("%d/%s", recoveries, name), func(t *testing.T) {
				s := &story{T: t}
				s.play("cluster 1+1+1 \n skew all by -500000h \n crash north" + strings.Repeat(southRecovers, recoveries))
				if said := s.play(northRecovers + returns + "\n resolve kept at north-1 \n rest"); strings.Count(said, "kept: accepted position=2") != 2 {
					t.Error(said)
				}
			})
		}
	}
}

// South goes on without North twice, and so has the higher era, in which it changes the registry. North then goes on without
// South, and a token is revoked. South returns with its copy of the registry, which has the newer stamp and the token.
func TestANodeThatWasGivenUpBringsBackNoToken(t *testing.T) {
	const southRecovers = "\n wipe witness \n start witness \n run 2s \n recover without north,witness accepting loss \n run 6s"
	s := &story{T: t}
	leaked := registry.Token{Name: "leaked", Role: "bettor"}
	s.play("cluster 1+1+1")
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: leaked}))
	s.play("run 1s \n crash north" + southRecovers + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play(`crash south
		abandon south
		wipe witness
		start north,witness
		run 2s
		recover without south,witness accepting loss
		run 6s`)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: leaked}))
	requireRevoked := func(names string) {
		for _, n := range s.nodes(names) {
			if view := n.process.host.Registry(); slices.Contains(view.Tokens, leaked) {
				t.Fatalf("%v accepts the revoked token again, by the registry at %+v", n.id, view.Stamp)
			}
		}
	}
	s.play("start south")
	for range 100 {
		s.play("run 50ms")
		requireRevoked("north,witness")
	}
	requireRevoked("all")
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play("rest")
	requireRevoked("all")
}

// As above, but south-1 returns empty, so no owner hears of South's epoch. South-2 keeps no replica of the registry's shard, and
// has a copy whose stamp no change can pass. It must give that up, and must not write it into the log with its own next change.
func TestACopyOfTheRegistryThatNoOwnerCanPassIsDropped(t *testing.T) {
	const southRecovers = "\n wipe witness \n start witness \n run 2s \n recover without north,witness accepting loss \n run 6s"
	s := &story{T: t}
	leaked := registry.Token{Name: "leaked", Role: "bettor"}
	s.play("cluster 1+1+1 extra")
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: leaked}))
	s.play("run 1s \n crash north" + southRecovers + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play(`run 1s
		crash south
		abandon south
		wipe witness
		start north,witness
		run 2s
		recover without south,witness accepting loss
		run 6s`)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: leaked}))
	s.play("wipe south-1 \n start south \n run 5s")
	s.must(s.amend("south-2", registry.Change{Kind: registry.Noted}))
	s.play("run 1s")
	for _, n := range s.nodes("all") {
		if view := n.process.host.Registry(); slices.Contains(view.Tokens, leaked) {
			t.Errorf("%v accepts the revoked token again, by the registry at %+v", n.id, view.Stamp)
		}
	}
}

// Only the witness saw how far south-1's disk had come, and it is out of touch while that disk is rolled back and catches up.
// At its next boot the disk lacks nothing, so it must not count as old.
func TestAPeerThatMissedACatchUpLeavesASoundDiskAlone(t *testing.T) {
	if knownissue.StillFails(t, "a-mark-from-before-a-catch-up", "found old") {
		return
	}
	s := &story{T: t}
	s.play(`cluster 2+2+1
		backup south-1
		drop everything from south-1 to north,south-2
		bets 100 at north-1
		drop everything from south-1 to all
		pause witness
		restore south-1
		stop holding
		cut witness from all
		start south-1
		run 5s`)
	if said := s.play("disk south-1"); !strings.Contains(said, "found intact") {
		t.Fatalf("the rollback was noticed at once, so this shows nothing")
	}
	if said := s.play("crash south-1 \n start south-1 \n heal witness \n run 5s \n disk south-1"); !strings.Contains(said, "found intact") {
		t.Error(said)
	}
}
