package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// recoverAndJudge permits a recovery, and returns the violation that follows, if any.
func (s *story) recoverAndJudge(without string) *Violation {
	s.c.operator.recoverWithout(s.nodes(without))
	s.c.runFor(patience)
	return s.c.violation
}

// South wins an epoch with the witness while North is down, and both forget that. What is left is just what
// a power cut at the time of the copy would have left, with the witness's disk lost.
func TestTheRefereeKnowsARecoveryThatNothingCouldHaveStopped(t *testing.T) {
	for name, script := range map[string]string{
		"an epoch is led twice": "crash north \n run 100ms \n backup south \n until south-1 serving",
		"a bet is lost":         "crash north \n run 2s \n backup south \n bet b1 at south-1",
	} {
		t.Run(name, func(t *testing.T) {
			withDice(t, func(s *story) {
				s.play("cluster 1+1+1 \n" + script + "\n wipe witness \n restore south \n run 200ms \n start all \n run 4s")
				if v := s.recoverAndJudge("witness"); v == nil || v.limit != RecoveredBlindly {
					s.Fatalf("the violation is %#v", v)
				}
			})
		})
	}
}

// The nodes refuse each of these recoveries. If they did not, the referee would have to count that against them.
func TestTheRefereeExcusesNoRecoveryThatAPeersMarkCouldHaveStopped(t *testing.T) {
	const southMovesOn = "kill south \n backup south \n start south \n run 2s"
	for name, script := range map[string]string{
		"saved":              southMovesOn + "\n crash north",
		"heard in this boot": "stall north \n" + southMovesOn + "\n cut north from all",
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play("cluster 1+1+1 \n" + script + "\n run 2s")
			s.play("wipe witness \n restore south \n mend all \n start all \n run 4s")
			if !s.nodes("south-1")[0].couldBeShownOld() {
				t.Error("the referee sees no sign that south-1's disk is old")
			}
			if s.nodes("north-1")[0].couldBeShownOld() {
				t.Error("the referee takes north-1's disk for old")
			}
		})
	}
}

func TestTheRefereeExcusesNoRecoveryThatLosesAnEntryOfWhichAVoterHasHeard(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n backup north-1 \n drop everything from north to south-1,witness \n bet b1 at north-1")
	ref, south := s.c.referees[0], s.nodes("south-1")[0].replicas[0]
	bet := ref.shown[len(ref.shown)-1].Point
	s.play("bet b2 at north-1")
	if south.hasASignOf(bet) {
		t.Fatal("south-1 has a sign of the bet before anybody has told it")
	}
	s.play("restore north-1 \n wipe north-2 \n stop holding \n drop VoteRequest from all to all \n run 2s")
	if south.synced.holds(bet) || !south.hasASignOf(bet) {
		t.Fatalf("south-1 was told of the commit; it holds the entry: %v", south.synced.holds(bet))
	}
	if s.play("wipe south-2 \n crash all \n start all \n run 1s"); !south.hasASignOf(bet) {
		t.Error("the referee does not count south-1's floor")
	}
}

// The only log that is left has rotted in one shard, and the first salvage died before it had permitted any election.
// The second must bring the other shard back, and status must then advise a backup, and no third.
func TestStatusDoesNotAdviseTheSameSalvageForEver(t *testing.T) {
	withDice(t, func(s *story) {
		s.play(`cluster 1+1+1
			create south.derby
			bet rotten at north-1
			bets 80 at north-1
			crash north
			start north
			run 3s
			crash south
			wipe witness
			start witness`)
		north := s.nodes("north-1")[0]
		s.play("crash north")
		north.eraseIndex()
		path, at := s.findInLog(north, "rotten")
		north.rot(path, func(int64) int64 { return at }, false)
		s.play("start north \n run 4s \n try salvage \n start south \n run 3s")
		if len(s.c.namedHoles) != 1 {
			s.Fatalf("the salvage named the holes %v", s.c.namedHoles)
		}
		s.requireAdvice("homeward salvage")

		generations := len(s.c.histories)
		s.c.operator.obey()
		if v := s.c.violation; v == nil || v.limit != StoppedByANamedHole || len(s.c.histories) > generations+1 {
			s.Fatalf("after %d more salvages, the violation is %#v", len(s.c.histories)-generations, v)
		}
		if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, "Restore a backup") || north.replicas[1].role != shard.Owning {
			s.Errorf("the sound shard is %v, and status says %q", north.replicas[1].role, do)
		}
	})
}

// A replica that is rebuilt takes a damaged volume if no peer has a sound one. That is no harm done by a crash.
func TestTheRefereeKnowsRotThatARebuiltReplicaHasCopied(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 skipping \n bets 400 at north-1")
	s.play("wipe south \n start south \n run 10s")                                        // North packs its log for that.
	s.play("bets 2000 at north-1 \n crash north \n start north \n run 10s \n wipe south") // Now only the volumes have the first bets.
	north, south := s.nodes("north-1")[0], s.nodes("south-1")[0]
	north.rot(north.disk.fs.Files(volumesDir)[0], func(size int64) int64 { return size / 2 }, false)
	s.play("start south \n run 40s")
	if copied := south.replicas[0].unreadable; len(copied) == 0 || !south.hasBadDisk() || s.c.violation != nil {
		t.Errorf("south-1 cannot read %v, its disk counts as bad: %t, and the violation is %v", copied, south.hasBadDisk(), s.c.violation)
	}
}
