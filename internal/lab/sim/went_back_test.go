package sim

import (
	"slices"
	"testing"
)

// These stories end with every node restarted, beside a disk that looks like a machine that was replaced.
// Its replica of the story's shard has been vouched for since, so that shard needs no operator.

func (s *story) requireElectionByEveryone() {
	s.Helper()
	s.c.network.intercept = nil // It makes a frame of each item, and so would part a request for votes from the catch-ups that go with it.
	s.play("crash all \n start all")
	if s.c.referees[0].wayOn() == "" {
		s.Fatal("the referee sees no way on, so this shows nothing")
	}
	s.requireKept("south-1")
}

// The witness goes back to before it was erased, and only one of its two replicas is vouched for.
func TestEachReplicaOfAReplacedDiskCountsOnceItIsVouchedFor(t *testing.T) {
	withDice(t, func(s *story) {
		s.play(`cluster 1+1+1
			backup witness
			wipe witness
			start witness
			run 3s
			bet kept at north-1
			restore witness
			drop south:Renewal from all to witness
			start witness
			until witness-1 vouched for
			run 1s`)
		s.requireElectionByEveryone()
		s.play("run 3s")
		other := s.nodes("witness-1")[0].replicas[1]
		if !other.core().Status().Amnesiac || len(other.referee.leaders()) > 0 {
			s.Errorf("%v was never vouched for, and counts in an election", other)
		}
	})
}

// The damage takes the record of the disk's last catch-up, which alone had its earlier lineage.
func TestARepairedDiskThatHasItsFloorIsNoReplacedMachine(t *testing.T) {
	const takeFloor = "start north-1 \n until north-1 rejoined \n run 200ms"
	for name, steps := range map[string]struct{ first, then string }{
		"in the boot that repairs it":  {first: takeFloor},
		"after that boot dies at once": {first: "start north-1 \n crash north-1 \n" + takeFloor},
		"when it is put back afterwards": {takeFloor, `backup north-1
			stop holding
			drop Append from all to north-1
			run 1s
			restore north-1
			drop Renewal from all to north-1
			drop south:Renewal from all to north-1
			start north-1
			run 1s`},
	} {
		t.Run(name, func(t *testing.T) {
			withDice(t, func(s *story) {
				s.play("cluster 1+1+1 \n crash north-1 \n until south-1 serving \n bet kept at south-1")
				north := s.nodes("north-1")[0]
				for _, file := range []string{"/homeward.mark", "/homeward.peers"} {
					north.rot(dataDir+file, func(int64) int64 { return 1 }, true)
				}
				s.play("drop Append from all to north-1 \n drop south:Append from all to north-1 \n" + steps.first)
				if north.hasBadDisk(); north.disk.rotten || s.c.reached[DiskRepaired] == 0 {
					s.Fatal("north-1 has not been repaired")
				}
				if s.play(steps.then); slices.ContainsFunc(north.replicas, (*replica).vouchedFor) {
					s.Fatal("north-1 has caught up, so this shows nothing")
				}
				if wentBack := steps.then != ""; wentBack && s.c.reached[FoundOld] == 0 {
					s.Fatal("nobody has told north-1 that its disk is old")
				}
				s.requireElectionByEveryone()
				s.play("rest")
			})
		})
	}
}
