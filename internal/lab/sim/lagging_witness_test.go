package sim

import "testing"

// withWitnessesThatMissedARecovery has two recoveries that lose nothing. Two witnesses miss the second, and all three
// have trimmed the grant of the first.
func withWitnessesThatMissedARecovery(t *testing.T, away string) *story {
	s := &story{T: t}
	s.play(`cluster 2+2+3
		crash all
		start north,witness
		run 4s
		recover without south
		run 4s
		start south
		run 8s
		` + away + `
		crash north
		start north
		run 4s
		recover without witness-2,witness-3
		run 6s
		bet early at north-2
		run 2s`)
	return s
}

// Witness-1 gets a bet that north-1 does not, so only it can win. North-1 still leads until it hears of that, and must not catch the laggards up meanwhile.
func TestASafeMajorityElectsAWitnessBesideWitnessesThatMissedARecovery(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := withWitnessesThatMissedARecovery(t, "drop everything from all to witness-2,witness-3 \n drop everything from witness-2,witness-3 to all")
	s.play(`drop everything from all to north-1
		run 3s
		bet kept at north-2
		crash south,north-2
		stop holding
		drop everything from north-1 to witness-2,witness-3
		run 200ms
		stop holding
		run 9800ms`)
	s.requireKept("north-1")
	s.play("start south,north-2 \n rest")
}

func TestRecoverAsksForNoConsentBesideWitnessesThatMissedARecovery(t *testing.T) {
	s := withWitnessesThatMissedARecovery(t, "crash witness-2,witness-3")
	s.play(`bet kept at north-2
		run 1s
		crash all
		start north,witness
		run 4s`)
	s.requireAdvice("That keeps every answered bet")
	s.recoverAsAdvised()
	s.requireKept("north-1")
	s.play("start south \n rest")
}
