package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A disk that was put back counts in an election by everyone, unless a boot on it has been refused: it then looks like
// a machine that was replaced by a copy. The referee and the nodes must agree on that, however the refused boot ended.
func TestAnOperatorIsAskedForOnlyIfAnOldDiskWasRefused(t *testing.T) {
	const (
		caughtUpLater = "backup witness \n crash witness \n start witness \n run 2s \n bet kept at north-1 \n"
		clockBehind   = "skew witness by -1h \n"
		unvouched     = "drop Renewal from all to witness \n drop south:Renewal from all to witness \n"
		hearsNothing  = "cut witness from north,south \n"
		// Peers hear of a boot that its own disk never does, so they refuse the next although that disk lacks nothing.
		refusedWhole = `crash witness
			skew witness by 1h
			start witness
			stall witness
			run 200ms
			crash witness
			skew witness by 0s
			heal witness
			run 1s
		`
	)
	for name, c := range map[string]struct {
		steps  string
		needed bool
	}{
		"its clock is right":                   {caughtUpLater + "restore witness \n" + unvouched + "start witness \n run 1s", false},
		"it is restarted before it is refused": {caughtUpLater + "restore witness \n" + hearsNothing + clockBehind + "start witness \n run 1s", false},
		"it is restarted while it is refused":  {caughtUpLater + "restore witness \n" + unvouched + clockBehind + "start witness \n run 1s", true},
		"it is refused until it starts again":  {caughtUpLater + "restore witness \n" + unvouched + clockBehind + "start witness \n run 8s", true},
		"it was copied while it was refused": {
			refusedWhole + "backup witness \n run 8s \n bet kept at north-1 \n restore witness \n skew witness by 2h", true},
		"it was copied just after it was refused": {
			refusedWhole + "crash witness \n backup witness \n skew witness by 2h \n start witness \n run 2s \n bet kept at north-1 \n restore witness", true},
		"it was copied once it had caught up again": {
			refusedWhole + "run 8s \n" + caughtUpLater + "restore witness \n skew witness by 2h", false},
	} {
		t.Run(name, func(t *testing.T) {
			withDice(t, func(s *story) {
				s.play("cluster 1+1+1 \n" + c.steps)
				s.c.network.intercept = nil // See requireElectionByEveryone.
				witness := s.nodes("witness")[0]
				s.play("crash all \n mend all")
				witness.skewClock(max(witness.clock.skew, 0))
				s.play("start all")
				if way := s.c.referees[0].wayOn(); (way == "") != c.needed {
					s.Errorf("the referee's way on is %q", way)
				}
				s.play("run 5s")
				if st := statusOf(s.nodes("north")[0]); (st.Wait.Cure == shard.CureRecover) != c.needed {
					s.Fatalf("north-1 is %v, and says %q", st.Role, st.Waiting)
				}
				if c.needed {
					s.recoverAsAdvised()
				}
				s.requireKept("south-1")
				s.play("rest")
			})
		})
	}
}
