package sim

import "testing"

// North-2 dies while it is a learner.
func TestADeadNewcomerLetsTheVotersElectAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		drop Append from all to north-2
		swap north-1
		run 3s
		crash north-2
		stop holding
		run 3s
		crash all
		start north-1,south-1,witness-1
		run 10s`)
	s.requireKept("south-1")
}
