package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// requireNoVainHope fails if status says that shards may go on unaided, and they do not.
func (s *story) requireNoVainHope() {
	s.Helper()
	do := s.survey().Diagnose(false).Do.String()
	s.play("run 15s")
	if len(s.survey().Waiting()) > 0 && strings.Contains(do, "by themselves") {
		s.Fatalf("shards stay stopped, and status said %q", do)
	}
}

func TestStatusAdvisesARecoveryBesideAnExhaustedVoter(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "status-waits-for-no-election", "shards stay stopped.*by themselves") {
		return
	}
	s := &story{T: t}
	s.play(`cluster 2+2+3
		crash north
		run 3s
		exhaust witness-1
		run 3s
		crash witness-2
		start witness-2
		run 10s`)
	s.requireNoVainHope()
}

// South was down while both other voters were replaced, and the new ones have lost their disks.
func TestStatusAdvisesARecoveryIfTheOnlyLogNamesFormerVoters(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "status-waits-for-no-election", "shards stay stopped.*by themselves") {
		return
	}
	s := &story{T: t}
	s.play(`cluster 1+1+1
		crash south
		run 2s
		swap north-1
		run 6s
		remove north-1
		crash north-1
		swap witness-1
		run 6s
		remove witness-1
		crash witness-1
		bets 5 at north-2
		wipe north-2
		abandon all
		start south-1,north-2
		run 4s
		wipe witness-2
		start witness-2
		run 3s
		crash north-2,witness-2
		start north-2,witness-2
		run 6s`)
	s.requireNoVainHope()
}
