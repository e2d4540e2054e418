package sim

import (
	"strings"
	"testing"
)

// requireCure fails unless shards are stopped, and status says so of them. It returns all that it says.
func (s *story) requireCure(want string) (do string) {
	s.Helper()
	for _, trouble := range s.survey().Diagnose(false).Troubles {
		if trouble.Alert == "HomewardShardsStopped" {
			do = trouble.Do.String()
		}
	}
	if !strings.Contains(do, want) {
		s.Fatalf("want %q, and status says %q", want, do)
	}
	return do
}

func TestStatusAdvisesARecoveryBesideAnExhaustedVoter(t *testing.T) {
	for _, cure := range []string{"room", "recover"} {
		t.Run(cure, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play(`cluster 2+2+3
				crash north
				run 3s
				exhaust witness-1
				run 3s
				bet kept at south-1
				crash witness-2
				start witness-2
				run 10s`)
			s.requireCure("Make room on witness-1, or bring North back")
			s.requireCure("run homeward recover --without north. That keeps every answered bet")
			if cure == "room" {
				s.play("enlarge witness-1")
			} else {
				s.c.operator.recoverAsAdvised(s.survey(), []string{"north"})
			}
			s.requireKept("south-1")
		})
	}
}

// A recovery would elect nobody, or an owner that could commit nothing.
func TestStatusAsksOnlyForRoomIfNoRecoveryCouldHelp(t *testing.T) {
	for name, c := range map[string]struct{ layout, faults string }{
		"the rest are no majority":          {"1+1+1", "crash north \n run 3s \n exhaust witness-1"},
		"one of the rest has lost its data": {"2+2+3", "exhaust witness-1 \n run 2s \n wipe witness-2 \n start witness-2 \n crash north"},
		"it alone has a bet": {"2+2+3", `drop everything from all to south,witness-2,witness-3
			bet tail at north-1 &
			run 300ms
			crash all
			stop holding
			exhaust witness-1
			start south,witness`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play("cluster " + c.layout + "\n bet kept at north-1 \n" + c.faults + "\n run 8s")
			if do := s.requireCure("Make room on witness-1"); strings.Contains(do, "homeward recover") {
				t.Fatalf("status says %q", do)
			}
			s.play("enlarge witness-1 \n run 6s")
			if len(s.survey().Waiting()) > 0 {
				s.requireCure("That keeps every answered bet")
				s.recoverAsAdvised()
			}
			s.requireKept("south-1")
		})
	}
}

func TestStatusDoesNotWaitForAnEmptyDiskThatIsExhausted(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		exhaust north-1
		run 2s
		crash witness
		wipe north-1
		start all
		run 8s`)
	s.requireCure("Make room on north-1")
	s.play("enlarge north-1 \n run 6s")
	s.requireCure("That keeps every answered bet")
	s.recoverAsAdvised()
	s.requireKept("south-1")
}

// South was down while other voters were replaced, and the present ones have lost their disks.
func TestStatusAdvisesASalvageIfTheOnlyLogNamesFormerVoters(t *testing.T) {
	for witness, replace := range map[string]string{
		"witness-1": "",
		"witness-2": "swap witness-1 \n run 6s \n remove witness-1 \n crash witness-1",
	} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play(`cluster 1+1+1
				bet kept at north-1
				crash south
				run 2s
				swap north-1
				run 6s
				remove north-1
				crash north-1
				` + replace + `
				bets 5 at north-2
				wipe north-2
				start south-1,north-2
				run 4s
				wipe ` + witness + `
				start ` + witness + `
				run 3s
				crash north-2,` + witness + `
				start north-2,` + witness + `
				run 6s`)
			s.requireCure("homeward salvage")
			s.play("obey")
			s.requireKept("south-1")
		})
	}
}

// North-1 has an entry that it could send to nobody, and its disk fills while the power is off.
func TestAnExhaustedVoterWithTheNewestEntryLetsTheOthersElect(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 2+2+1
		drop Append from north-1 to all
		bet tail at north-1 &
		run 50ms
		crash all
		stop holding
		exhaust north-1
		start all
		run 10s`)
	if waiting := s.survey().Waiting(); len(waiting) > 0 {
		s.requireCure("Make room on north-1")
		s.play("enlarge north-1 \n rest")
		t.Fatalf("%s waited for room: %s", waiting[0].Name, waiting[0].Waiting)
	}
}
