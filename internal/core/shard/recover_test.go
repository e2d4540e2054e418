package shard

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestWhichShardsTakeAnOperatorsPermission(t *testing.T) {
	permit := func(r *replicaRig) { r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north}}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.election.permission.Given() }, map[string]func(*replicaRig){
		"one that takes bets: false":         permit,
		"one whose owner is silent: true":    func(r *replicaRig) { r.pass(peers.SilentAfter); permit(r) },
		"one whose owner cannot serve: true": func(r *replicaRig) { r.following.serving = false; permit(r) },
		"one that has since found an owner: false": func(r *replicaRig) {
			r.pass(peers.SilentAfter)
			permit(r)
			r.hearIn(2, north2, r.renewal(Cursors{}))
		},
	})
}

func TestRecoveriesThatKnowNothingOfEachOtherDrawDifferentEras(t *testing.T) {
	drawn := map[topology.Era]bool{}
	for boot := range uint64(100) {
		lossless, lossy := drawEra(7, boot, false), drawEra(7, boot, true)
		if drawn[lossless] || drawn[lossy] || lossless <= 7 || lossy <= drawEra(lossless, boot, false) {
			t.Fatalf("boot %d went from era 7 to %d, or with loss to %d", boot, lossless, lossy)
		}
		drawn[lossless], drawn[lossy] = true, true
	}
}

func TestVersionsLeapAfterARecoveryOnlyIfItAcceptsLoss(t *testing.T) {
	floor := func(era topology.Era) uint64 { return era.Start().VersionFloor() }
	for boot := range uint64(1000) {
		lossless, lossy := drawEra(0, boot, false), drawEra(0, boot, true)
		if again := drawEra(lossy, boot, true); floor(lossless) != 0 || floor(lossy) < 1<<40 || floor(again) < floor(lossy)+1<<40 {
			t.Fatalf("boot %d gave the floor %d, or with loss %d and then %d", boot, floor(lossless), floor(lossy), floor(again))
		}
	}
}

// That release took a recovery's epoch from the wall clock's milliseconds, whether or not it accepted loss.
func TestANodeThatAnEarlierReleaseGaveUpSetsItsLogAside(t *testing.T) {
	const recovered topology.Epoch = 1_790_000_000_000
	for boot := range uint64(1000) {
		// It may have been through another recovery since, or have heard the node stand.
		for _, era := range []topology.Era{recovered.Era(), drawEra(recovered.Era(), boot, false), drawEra(recovered.Era().NextPlain(), boot, false)} {
			if !topology.LossBetween(1, era.Start()+1) {
				t.Fatalf("it would stop for an owner in era %d", era)
			}
		}
		if era := drawEra(0, boot, false); topology.LossBetween(1, era.Start()+1) {
			t.Fatalf("era %d, which lost nothing, passes for one of that release's", era)
		}
	}
}

// One of that release's eras in 1,024 has the number of a plain one.
func TestEveryEraOfAnEarlierReleasesRecoveryExplainsALoss(t *testing.T) {
	first := topology.Epoch(1_790_000_000_000).Era()
	for era := first; era < first+2048; era++ {
		if !topology.LossBetween(1, era.Start()+1) {
			t.Errorf("a node that was given up would stop for an owner in era %d", era)
		}
		// That node hears of the owner and stands, in an era that must not pass for a recovery. The owner then draws one that must.
		if heard := era.NextPlain(); heard <= era || !heard.Plain() || !topology.LossBetween(1, drawEra(heard, 1, false).Start()+1) {
			t.Errorf("after era %d, a log that was never recovered goes to %d", era, heard)
		}
	}
}

// Builds of protocols 8 and 9 sent a log that was never recovered to such an era, once it had heard of that release's recovery.
func TestAReplicaStopsForASecondLedgerInAnEraThatWasOncePlain(t *testing.T) {
	if knownissue.StillFails(t, "a-plain-era-passes-for-a-clocks", `has parted from the cluster`) {
		return
	}
	r := newSouthRig(t)
	r.raft.epoch = oncePlain.Start() + 1
	if err := r.raft.contradicted(Point{3, 1_790_000_000_000}); !errors.Is(err, ErrTwoLedgers) {
		t.Errorf("it would set its log aside: %v", err)
	}
}

// An earlier release goes just one era on from a log that this one has recovered, even if it accepts loss.
func TestAReplicaSetsItsLogAsideForAnEarlierReleasesSecondRecovery(t *testing.T) {
	if knownissue.StillFails(t, "an-old-recovery-passes-for-a-second-ledger", `no recovery explains it`) {
		return
	}
	r := newSouthRig(t)
	drawn := drawEra(0, 1, false)
	r.raft.epoch = (drawn + 1).Start() + 1
	if err := r.raft.contradicted(Point{3, drawn.Start() + 1}); !errors.Is(err, ErrDiverged) {
		t.Errorf("it would stop: %v", err)
	}
}

const oncePlain topology.Era = 1749 * 1024

// A clock could give any epoch of an era.
func TestAReplicaSetsItsLogAsideForAnyEpochOfAClock(t *testing.T) {
	r := newSouthRig(t)
	for _, epoch := range []topology.Epoch{oncePlain.Start() - 1, oncePlain.Start() + 1, oncePlain.Start() + 100_000, (oncePlain + 1).Start() + 1} {
		r.raft.epoch = epoch
		r.want("it sets its log aside", errors.Is(r.raft.contradicted(Point{3, 1}), ErrDiverged), true)
	}
}

func TestASecondLedgerThatLeavesAnEraThatWasOncePlainPassesForNoRecovery(t *testing.T) {
	if knownissue.StillFails(t, "a-plain-era-passes-for-a-clocks", `has parted from the cluster`) {
		return
	}
	second, r := newSouthRig(t), newSouthRig(t)
	second.log.restart(Point{9, oncePlain.Start() + 1})
	r.raft.epoch = second.outlook.standAfter((oncePlain+1).Start(), lease.Majority) + 1
	if err := r.raft.contradicted(Point{3, 1_790_000_000_000}); !errors.Is(err, ErrTwoLedgers) {
		t.Errorf("it would set its log aside: %v", err)
	}
}

func TestErasDoNotRunOut(t *testing.T) {
	var era topology.Era
	for boot := range uint64(2000) {
		era = drawEra(era, boot, true)
	}
	if left := topology.Eras - era; era >= topology.Eras || left/eraShare < 1_000_000 {
		t.Errorf("after 2,000 recoveries with loss, the era is %d of %d", era, topology.Eras)
	}
}

func TestACandidateCountsOnOnlyInTheEraOfItsOwnLog(t *testing.T) {
	r := newSouthRig(t)
	r.want("in its own era", r.outlook.standAfter(9, lease.Majority), 9)
	for _, heard := range []topology.Epoch{topology.Era(1).Start() - 1, topology.Era(5).Start() + 3} {
		// Its log has been through no recovery, and its epoch must not say that it has.
		if after := r.outlook.standAfter(heard, lease.Majority); after.Era() <= (heard+1).Era() || topology.RecoveryBetween(heard, after+1) {
			t.Errorf("having heard of epoch %d, it stands after %d", heard, after)
		}
	}
}

// An owner that was elected after a recovery had failed may have left an entry on one replica alone. If that
// replica's vote did not count, a majority that is up and vouched for could elect nobody.
func TestOnlyALogThatHasBeenThroughARecoveryHasParted(t *testing.T) {
	r := newSouthRig(t)
	recovered := topology.Era(5)
	r.want("after a recovery", r.log.parted(Point{6, recovered.Start() + 1}), true)
	r.want("after one that failed", r.log.parted(Point{6, recovered.NextPlain().Start() + 1}), false)
}

// The witness has trimmed both its recoveries. Another ledger's landmark may well be at the same index.
func TestAWitnessPlacesAPeerOnlyByALandmarkOfItsOwn(t *testing.T) {
	r := newFollowerRig(t, witness)
	earlier := Point{6, topology.Era(5).Start() + 1}
	r.log.restart(Point{9, topology.Era(7).Start() + 1})
	r.log.setLandmarks(Landmarks{Known: []Landmark{{4, 77}, {8, 78}}})
	p := r.group.peer(south)
	parted := func(l *Landmark, end Point) bool {
		r.group.noteReport(p, earlier.Epoch, &Report{End: earlier, Landmark: l})
		return r.outlook.parted(p, end)
	}
	r.want("with its own", parted(&Landmark{4, 77}, earlier), false)
	r.want("with another", parted(&Landmark{4, 79}, earlier), true)
	r.want("with none", parted(nil, earlier), true)
	r.want("after another recovery since the report", parted(&Landmark{4, 77}, Point{8, topology.Era(6).Start() + 1}), true)
}

func TestAWitnessPlacesAnEraOnlyBeforeOneOfItsOwn(t *testing.T) {
	parted := func(own, asked topology.Era, reported ...topology.Era) bool {
		r := newFollowerRig(t, witness)
		r.log.restart(Point{9, own.Start() + 1})
		r.group.noteReport(r.group.peer(north), 1, &Report{Eras: reported})
		return r.outlook.parted(r.group.peer(south), Point{6, asked.Start() + 1})
	}
	clock := topology.ClockEras - 1
	for name, c := range map[string]struct{ got, want bool }{
		"before its own":                      {parted(7, 5, 5, 7), false},
		"well before, and the region went on": {parted(7, 3, 3, 5, 7, 9), false},
		"one that the region has not had":     {parted(7, 6, 5, 7), true},
		"the region is of another ledger":     {parted(7, 5, 5, 6), true},
		"after its own, which was given up":   {parted(7, 9, 7, 9), true},
		"before one that a clock chose":       {parted(clock, 5, 5, clock), true},
		"before a plain one":                  {parted(7, 5, 5, 1024), true},
	} {
		if c.got != c.want {
			t.Errorf("%s: it should have parted: %v", name, c.want)
		}
	}
}

// The witness has trimmed every era but the last, and the laggard is still in the first.
func TestAWitnessPlacesALaggardHoweverManyErasItMissed(t *testing.T) {
	if knownissue.StillFails(t, "lagging-witnesses-before-protocol-10", "missed 64 eras") {
		return
	}
	const first topology.Era = 1
	for _, missed := range []topology.Era{1, 63, 64} {
		region := newSouthRig(t)
		region.cfg.ReportedEras = func() bool { return true }
		region.pass(peers.SilentAfter)
		region.log.epochs = nil
		for era := first; era <= first+missed; era++ {
			region.log.last++
			region.log.epochs = append(region.log.epochs, Point{region.log.last, era.Start() + 1})
		}

		r := newFollowerRig(t, witness)
		r.log.restart(region.log.end())
		r.group.noteReport(r.group.peer(north), 1, &Report{Eras: region.outlook.erasToReport()})
		if r.outlook.parted(r.group.peer(south), Point{1, first.Start() + 1}) {
			t.Fatalf("a laggard that missed %d eras is taken for another ledger", missed)
		}
	}
}

func TestTwoRestoresOfOneBackupShareNoEra(t *testing.T) {
	first, second := Restoration{Seed: 1}, Restoration{Seed: 2}
	if a, b := first.NewEpoch(), second.NewEpoch(); !topology.RecoveryBetween(a, b) {
		t.Errorf("they begin in epochs %d and %d", a, b)
	}
}

// newStrandedRig is a witness that has trimmed entries which South lacks. North is given up.
func newStrandedRig(t *testing.T) *replicaRig {
	r := newFollowerRig(t, witness)
	r.hear(north, &Append{Prev: Point{5, 1}, Trim: &TrimPoint{Point: Point{5, 1}}, Cursors: Cursors{Committed: 5, Released: 5, InBoth: 5}})
	r.log.forget(5)
	r.sync()
	r.pass(r.cfg.Lease)
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, north2}, AcceptLoss: true})
	for n, index := range map[topology.NodeID]uint64{south: 2, south2: 3} {
		at := Point{index, 1}
		r.hear(n, &Report{End: at, Committed: &TrimPoint{Point: at, Members: quorum.Members{Voters: five, Learners: []topology.NodeID{south3}}, Grant: Grant{Epoch: 1, Owner: n}}})
	}
	return r
}

// To rewind is to give up records for good.
func TestAWitnessRewindsOnlyIfNoRemainingReplicaCanHaveItsEntries(t *testing.T) {
	outcomes(t, newStrandedRig, func(r *replicaRig) any { r.Tick(r.now); return r.log.last }, map[string]func(*replicaRig){
		"none has: 3":                 func(*replicaRig) {},
		"one has: 5":                  func(r *replicaRig) { r.hear(south, &Report{End: Point{5, 1}}) },
		"one is silent: 5":            func(r *replicaRig) { r.silent(south) },
		"loss is not accepted: 5":     func(r *replicaRig) { r.election.permission.AcceptLoss = false },
		"only a former member has: 3": func(r *replicaRig) { r.hear(south3, &Report{End: Point{5, 1}}) },
		"only a dead one had: 3": func(r *replicaRig) {
			r.hear(north2, &Report{End: Point{5, 1}, Committed: &TrimPoint{Point: Point{4, 1}}})
			r.silent(north2)
		},
	})

	r := newStrandedRig(t)
	r.saver.began(5, r.now.Awake)
	r.Tick(r.now)
	r.Synced(r.now)
	r.want("synced, by a write from before", r.log.synced, 0)
	r.sync()
	st := r.saved()
	r.want("on disk", []any{st.committed, st.inBoth, st.members.Learners, st.grant.Owner}, "[3 3 [south-3] south-2]")
	r.want("released", r.release.released, 3)
	r.want("as a voter", r.trust.voter(), lease.Voter{Node: witness, Trust: lease.Suspect, Memory: lease.Lost})
}

func TestARecoveryWaitsOutAnyPromiseThatABootForgot(t *testing.T) {
	r := newFollowerRig(t, north2)
	r.election.bootedAt = r.now.Mono
	r.pass(r.cfg.Lease)
	gone := topology.Node(topology.North, 3)
	r.Steer(append(five[1:5:5], gone))
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, gone}})
	r.want("it stands after", r.standsAfter(only(restarted, five...)), lease.Longest-r.cfg.Lease)
}

func TestAFullReplicaNeverRewinds(t *testing.T) {
	r := newStrandedRig(t)
	r.cfg.Self = south
	r.want("stranded", r.outlook.stranded(), false)
}
