package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// South-2 voted beside north-1, which was then replaced while it was down. South-2 has left too, and is back on a disk
// from before it joined. If the witness's disk went back now, north-1 would tell it of its rollback, and the three could elect an owner.
func TestAnEmptyReplicaMayBeOldUntilItsNodeHasMetTheOwner(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		add south-2
		run 100ms
		backup south-2
		drain south-1
		run 4s
		crash north-1
		swap north-1
		run 4s
		remove north-1
		add south-1
		drain south-2
		run 5s
		cut south-2 from all
		restore south-2
		start south-2
		run 4s`)
	hasEveryCopy := func() bool { return s.c.operator.survey(s.c.members()).Shards[0].Redundant }
	if hasEveryCopy() {
		t.Fatal("status lets the next site's disks go bad")
	}
	if s.play("mend south-2 \n run 4s"); !hasEveryCopy() {
		t.Fatal("status still counts a replica that has retired")
	}
}

// As above, but south-2 meets the owner while its disk has stalled, so a power cut would undo all that it learns.
// It does so whether or not any member is left that can prove the rollback.
func TestAReplicaMayBeOldUntilItsNodeHasSavedWhatTheOwnerToldIt(t *testing.T) {
	for name, erased := range map[string][]string{"proved": nil, "unproved": {"south-2", "south-1", "north-2", "witness"}} {
		t.Run(name, func(t *testing.T) {
			s := &story{T: t}
			s.play(`cluster 1+1+1
				add south-2
				run 100ms
				backup south-2
				drain south-1
				run 4s
				backup witness
				crash north-1
				swap north-1
				run 4s
				remove north-1
				add south-1
				drain south-2
				run 5s`)
			for _, n := range erased {
				s.play("wipe " + n + "\n start " + n + "\n run 6s")
			}
			s.play(`bet kept at north-2
				run 370ms
				cut south-2 from all
				restore south-2
				start south-2
				run 4s
				stall south-2
				mend south-2
				run 4s`)
			hasEveryCopy := func() bool { return s.c.operator.survey(s.c.members()).Shards[0].Redundant }
			if hasEveryCopy() {
				t.Error("status lets the next site's disks go bad") // What follows then starts a second ledger, unless the power cut spares the writes.
			} else if s.play("heal south-2 \n run 4s"); !hasEveryCopy() {
				t.Fatal("status still counts a disk that has saved everything")
			}
			s.play(`crash south-2
				heal south-2
				cut north-2,south-1 from north-1,south-2,witness
				restore witness
				start witness,north-1
				run 15s`)
		})
	}
}

// Only the witness saw how far south-1's disk had come, and it is out of touch while that disk is rolled back and catches up.
// At its next boot the disk lacks nothing, so it must not count as old.
func TestAPeerThatMissedACatchUpLeavesASoundDiskAlone(t *testing.T) {
	requireSoundAfterAMissedCatchUp(t, "backup south-1")
}

// The copy knows nothing of the boot whose mark the witness remembers, so it cannot tell that it has caught up since.
func TestAPeerThatMissedARestartAndACatchUpLeavesASoundDiskAlone(t *testing.T) {
	requireSoundAfterAMissedCatchUp(t, "kill south-1 \n backup south-1 \n start south-1 \n run 1s \n bets 100 at north-1", "north-1", "north-2", "south-2")
}

// requireSoundAfterAMissedCatchUp erases some nodes in turn, so that they forget the marks that they saw.
func requireSoundAfterAMissedCatchUp(t *testing.T, backup string, erased ...string) {
	s := &story{T: t}
	s.play("cluster 2+2+1 \n" + backup + `
		drop everything from south-1 to north,south-2
		bets 100 at north-1
		drop everything from south-1 to all`)
	for _, n := range erased {
		s.play("wipe " + n + "\n start " + n + "\n run 5s")
	}
	s.play(`pause witness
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

func TestStatusSaysToRestoreABackupWhenNoLogIsLeft(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet a at north-1
		wipe all
		start all
		run 4s`)
	if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, "restore a backup") || strings.Contains(do, "homeward recover") {
		t.Errorf("it says %q", do)
	}
}

// As the script marks-outlast-a-power-cut, but the copy is made after North has died. No remaining disk has any sign of the bet.
// The nodes start only once South's last frames are lost, since those would be one.
func TestARecoveryKeepsABetOfWhichNoRemainingDiskHasASign(t *testing.T) {
	known := knownissue.Limit(t, "no-remaining-disk-has-a-sign")
	s := &story{T: t}
	s.play(`cluster 1+1+1
		crash north
		run 2s
		backup south
		bet b1 at south-1
		wipe witness
		restore south
		run 200ms
		start all
		run 4s
		recover without witness`)
	s.c.runFor(3 * time.Second)
	if v := s.c.violation; v != nil {
		known.Miss(v.Check == "one owner per epoch" || v.Check == "nothing acknowledged is lost", "%v", v)
	}
}

// As above, but the nodes start at once, so South's last frames may still reach North. The bet may be lost only if none shows anything.
func TestARecoveryHeedsAMarkThatWasOnItsWayAtARestart(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 1+1+1 \n crash north \n run 2s \n backup south \n bet b1 at south-1 \n wipe witness \n restore south \n start all \n run 4s")
		if v := s.recoverAndJudge("witness"); v != nil && v.limit != RecoveredBlindly {
			s.Fatalf("the violation is %#v", v)
		}
	})
}

// As above, but North has a sign: South's heartbeats show how far its disk had come. They are all that North gets from it,
// and South never hears North. They come in time, or only once South has started again on the copy.
func TestARecoveryHeedsAMarkHoweverItsFrameCame(t *testing.T) {
	for name, c := range map[string]struct{ rule, afterTheBet string }{
		"from a boot that never heard the receiver": {"", "run 1s \n wipe witness \n restore south \n start south"},
		"just after its boot had ended":             {"hold everything from south to north", "run 1s \n wipe witness \n restore south \n deliver \n run 100ms"},
		"behind the frames of a later boot":         {"hold everything from south to north", "run 1s \n wipe witness \n restore south \n stop holding \n start south \n run 1s \n deliver"},
	} {
		t.Run(name, func(t *testing.T) {
			withDice(t, func(s *story) {
				s.play("cluster 1+1+1 \n crash north \n run 2s \n backup south \n cut north from witness \n drop everything from north to all")
				for _, kind := range []string{"Append", "Renewal", "Report", "VoteRequest"} {
					s.play("drop " + kind + " from south to north \n drop south:" + kind + " from south to north")
				}
				s.play(c.rule + "\n start north \n run 1s \n bet b1 at south-1 \n" + c.afterTheBet)
				if said := s.play("stop holding \n mend all \n start all \n run 4s \n disk south-1"); !strings.Contains(said, "found old") {
					s.Error(said)
				}
				s.play("recover without witness \n run 3s")
			})
		})
	}
}
