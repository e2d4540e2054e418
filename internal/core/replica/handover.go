package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// judgeFitness notes which replicas are fit to own the shard, this one included.
func (t *tenure) judgeFitness() {
	clocks := t.group.wallClocks(t.cfg.Lease)
	t.judgeClock(clocks)
	if len(t.group.rank) > 0 && t.group.heardOf(t.group.rank[0]) {
		t.hopefulUntil = t.now.Mono.Add(t.cfg.Settle)
	}
	t.followers.judgeFitness(clocks, t.group.node(t.cfg.Self).Full || t.outvoted())
}

// judgeClock adds up the time for which the owner's wall clock is outvoted, less the time for which it is not.
// A clock at the edge of the tolerance agrees now and then, which must not keep its owner in place.
func (t *tenure) judgeClock(clocks lease.WallClocks) {
	held := t.now.Mono.Since(t.clockJudgedAt)
	t.clockJudgedAt = t.now.Mono
	if clocks.Outvoted(t.group.members, t.cfg.Self) {
		t.outvotedFor = min(t.outvotedFor+held, 2*t.cfg.Lease)
	} else {
		t.outvotedFor = max(t.outvotedFor-held, 0)
	}
}

func (t *tenure) outvoted() bool { return t.outvotedFor > t.cfg.Lease }

// judgeFitness notes which peers are fit to take the shard over, and since when.
func (f *followers) judgeFitness(clocks lease.WallClocks, refusingBets bool) {
	self := f.group.node(f.cfg.Self)
	for _, p := range f.all() {
		node := f.group.node(p.node)
		able := f.healthy(p.node) && p.standing.CanServe() && slices.Contains(f.group.members.Voters, p.node)
		// A wrong wall clock stops only the bets with a deadline, where a full disk stops them all.
		goodClocks := !node.ClockOff && (self.Full || !clocks.Outvoted(f.group.members, p.node))
		noSlower := !node.MuchSlowerThan(&self.Condition)
		// An owner with a full disk or a wrong clock refuses bets, so any heir will do that is near enough to keep a lease.
		quickEnough := noSlower || node.Chosen || refusingBets && node.RoundTrip < lease.Longest/3
		sound := able && goodClocks && quickEnough
		well := sound && node.Prompt()
		if well && !p.well {
			p.wellSince = f.now.Mono
		}
		p.well = well
		fit := well && !p.standing.Resting
		if fit && !p.fit {
			p.fitSince = f.now.Mono
		}
		p.fit = fit
		steady := sound && !p.standing.Resting && node.Slow == peers.Well && !node.Narrow()
		if steady && !p.steady {
			p.steadySince = f.now.Mono
		}
		p.steady = steady
	}
}

// unsettle is for an heir that did not get the log in time. It must prove itself again.
func (f *followers) unsettle(heir topology.NodeID) {
	p := f.of(heir)
	p.fit = false
	p.steady = false
}

// best returns the preferred owner among the peers that pass, or nil.
func (f *followers) best(pass func(*progress) bool) *progress {
	var best *progress
	for _, p := range f.all() {
		if pass(p) && (best == nil || (lease.Poll{Rank: f.group.rank}).Prefers(p.standing, best.standing)) {
			best = p
		}
	}
	return best
}

// replaceable reports whether the shard could go on without its owner.
func (f *followers) replaceable() bool {
	return f.replaceableBy(func(p *progress) bool { return p.fit })
}

// possibleHeir is true of a distant heir too. Even a slow handover is quicker than a failover over the same path.
func (p *progress) possibleHeir() bool { return p.fit || p.steady }

func (f *followers) replaceableBy(heir func(*progress) bool) bool {
	return f.best(heir) != nil &&
		f.group.members.Majority(func(n topology.NodeID) bool { return n != f.cfg.Self && f.healthy(n) })
}

// othersHaveLog reports whether a majority without the owner could go on without a long catch-up. The view
// cannot tell: a replica behind a thin link looks sound, since it does not know how much it lacks.
func (f *followers) othersHaveLog() bool {
	return f.group.members.Majority(func(n topology.NodeID) bool {
		p := f.of(n)
		lacks := f.group.answering(p.peer) && max(p.match, p.standing.End.Index)+lagEntries < f.raft.committed
		// A hot shard makes so many entries in a fraction of a second, and the witness can soon pass those on.
		justFellBehind := n.Site() == f.cfg.Self.Site().Other() && p.match == f.lag.synced && f.lag.within(downAfter, f.now.Awake)
		return p != f.own && (!lacks || justFellBehind) // One that it cannot hear may have everything.
	})
}

// couldElect reports whether an heir can be expected to gather a majority. The owner
// cannot see the links between the others, so it goes by its own.
func (f *followers) couldElect() bool {
	return f.group.members.Majority(func(n topology.NodeID) bool { return f.healthy(n) && f.group.vouched(n) })
}

// betterOwner returns the replica to which this owner would like to hand the shard, or zero.
func (t *tenure) betterOwner() topology.NodeID {
	if !t.serving || !t.deciding() {
		return 0
	}
	return cmp.Or(t.promptHeir(), t.distantHeir())
}

// promptHeir returns a better owner that a bet can afford to wait for, or zero.
func (t *tenure) promptHeir() topology.NodeID {
	mustGo := t.mustGo()
	slow := t.group.slow()
	p := t.followers.best(func(p *progress) bool { return p.fit && (mustGo || !slow || t.group.node(p.node).Quicker) })
	if p == nil || !t.followers.couldElect() {
		return 0
	}
	settle := t.cfg.Settle
	if !mustGo && !slow {
		if !t.betterPlaced(p) || t.mayStayAway() && t.moveIsRisky(p) {
			return 0
		}
		// This runs beside the heir's own rest, and not after it. Both are for the same failure.
		if t.now.Mono.Since(p.wellSince) < t.group.homecoming.wait(p.node) {
			return 0
		}
		if t.awaitsFirstChoice(p) {
			settle *= 3
		}
	}
	if t.now.Mono.Since(p.fitSince) < settle {
		return 0
	}
	return p.node
}

// mustGo reports whether any other owner would be better than this one. A stuck ledger has usually made its
// node slow long before it counts here, but not if every other node has some trouble of its own.
func (t *tenure) mustGo() bool {
	return t.group.mustGo() || t.outvoted() || t.release.stuckFor > 2*StuckAfter
}

// distantHeir returns a replica that should own the shard although the path to it is late, or zero. A path that
// is only long stays late for as long as it lasts, so neither an operator's change nor an owner that must go can wait for it.
func (t *tenure) distantHeir() topology.NodeID {
	p := t.followers.best(func(p *progress) bool { return p.steady })
	if p == nil || !t.followers.couldElect() {
		return 0
	}
	if !t.mustGo() && (!t.betterPlaced(p) || t.mayStayAway()) {
		return 0
	}
	settle := max(3*t.cfg.Settle, t.group.homecoming.wait(p.node))
	if t.group.node(t.cfg.Self).Full || t.outvoted() {
		settle = t.cfg.Settle // Bets are refused meanwhile.
	}
	if t.now.Mono.Since(p.steadySince) < settle {
		return 0
	}
	return p.node
}

// mayStayAway reports whether a move would only undo a failover, and is none that an operator has asked
// for. Bets are as quick in either region, so such a move is worth no risk.
func (t *tenure) mayStayAway() bool {
	return t.group.homecoming.displaced(t.group.rank[0]) && !t.group.emptied && slices.Contains(t.group.rank, t.cfg.Self)
}

// moveIsRisky reports whether a handover may hold bets up for longer than usual, or soon have to be undone.
func (t *tenure) moveIsRisky(to *progress) bool {
	heir := t.group.node(to.node)
	switch {
	case t.group.node(t.cfg.Self).Bursting: // The bets that a hand-over holds up would come on top of the burst.
	case heir.CatchingUp: // Its other shards need the machine.
	case heir.Narrow(): // Either end would begin by rationing bets.
	case heir.Shaky || heir.Outvoted:
	default:
		return t.movedEnough() || widthsOf(t.followers).dependsOnNarrowPath()
	}
	return true
}

// movedEnough reports whether one restart has cost the shard a second election, and the slow voter that made
// it so is slow still. A third can wait for that one to be well.
func (t *tenure) movedEnough() bool {
	return t.toVouch && slices.ContainsFunc(t.group.members.Voters, func(n topology.NodeID) bool {
		return t.group.answering(t.group.peer(n)) && !t.followers.prompt(n)
	})
}

// betterPlaced reports whether placement prefers a replica to this one, by enough to be worth a move.
func (t *tenure) betterPlaced(p *progress) bool {
	if t.awaitsFirstChoice(p) && p.node.Site() == t.cfg.Self.Site() && slices.Contains(t.group.rank, t.cfg.Self) {
		return false
	}
	return lease.Poll{Rank: t.group.rank}.Prefers(p.standing, lease.Standing{Voter: t.trust.voter()})
}

// awaitsFirstChoice reports whether placement's first choice is another node than p, and may yet
// recover. One move is better than two. It is not given up for a moment's silence, as when its path changes.
func (t *tenure) awaitsFirstChoice(p *progress) bool {
	return t.group.rank[0] != p.node && t.now.Mono < t.hopefulUntil
}

// stepAside ends the tenure of a slow node that has found no heir, as when its links are too thin to
// carry the rest of its log. The others then elect an owner as if it had died.
//
// One that keeps stalling may wake each time to a lease that has run out, and yet renew it in time
// to keep the voters bound. It could neither decide nor hand over, so it does not wait for an heir.
func (t *tenure) stepAside() *parting {
	if !t.group.slow() {
		t.wellAt = t.now.Mono
	}
	// The rest of the log would take longer to cross slow links than the election does.
	logStuck := t.group.node(t.cfg.Self).Slow == peers.SlowLinks && t.followers.lag.standIn
	noHeir := logStuck || t.now.Mono.Since(t.wellAt) > t.cfg.electionTime()
	stuck := t.group.node(t.cfg.Self).Stalling && t.lapsed()
	overslept := t.now.Awake < t.oversleptUntil && t.group.soughtElsewhere()
	if (noHeir || stuck || overslept) && t.dispensable() {
		// It names no heir. The others may have begun an election, and a second candidate would split the vote.
		// They also know better who is running: the reports that it wakes to have waited out its pause.
		return unfit("its node is slow, and the others can do without it")
	}
	if overslept && t.followers.couldElect() {
		// The others need its vote. A neighbour may be starved too by now, whatever its report says, so it is the last resort.
		fitElsewhere := func(p *progress) bool { return p.fit && p.node.Site() != t.cfg.Self.Site() }
		lastResort := t.followers.best(fitElsewhere) == nil
		ready := func(p *progress) bool {
			return (fitElsewhere(p) || lastResort && p.fit) && p.seeking && !p.standing.Resting && p.standing.End == lease.LogEnd(t.log.end())
		}
		if heir := t.followers.best(ready); heir != nil {
			return &parting{heir: heir.node}
		}
	}
	return nil
}

// notePause is told when the node wakes from one. A lease bears a pause of its length, less the time between two
// renewals: 170 ms by default. A longer one loses the shard or not, by chance. But if it does not, and the node is
// starved, bets wait out a second pause before the failover even begins. So the owner does not take that chance.
func (t *tenure) notePause(pause time.Duration, woke lease.Instant) {
	if pause > t.lease.Newest().Length*17/20 {
		t.oversleptUntil = woke.Add(RenewEvery)
	}
}

// soughtElsewhere reports whether a replica in another site seeks a successor. None does if the pause was everybody's.
func (g *group) soughtElsewhere() bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.seeking && g.polled(p) && p.node.Site() != g.cfg.Self.Site() })
}

// dispensable reports whether the shard would be better off if its owner were dead.
func (t *tenure) dispensable() bool { return t.group.dispensable() && t.followers.othersHaveLog() }

// handOver stops the decisions. tryHandOver does the rest.
func (t *tenure) handOver(heir topology.NodeID) {
	patience := t.cfg.electionTime()
	if heir != t.promptHeir() {
		patience += min(t.group.node(heir).RoundTrip, lease.Longest)
	}
	t.heir = heir
	t.heirUntil = t.now.Mono.Add(patience)
}

// tryHandOver finishes a handover, or calls it off.
func (t *tenure) tryHandOver() *parting {
	switch {
	case !t.release.hasLedger() || !t.serving && t.release.behind():
		return t.handOverLog()
	case t.heir == 0:
	case t.followers.match(t.heir) == t.log.last || t.logOnItsWay(t.followers.of(t.heir)):
		return &parting{heir: t.heir}
	case t.now.Mono > t.heirUntil:
		t.followers.unsettle(t.heir)
		t.heir = 0
	}
	return nil
}

// logOnItsWay reports whether a replica that is keeping up has been sent the whole
// log. To wait for its acknowledgement would add a round trip to every bet's wait.
func (t *tenure) logOnItsWay(p *progress) bool {
	hearsUs := p.standing.Promise.Holder == t.cfg.Self && p.standing.Promise.Left(t.now.Mono) > t.cfg.Lease/2
	return p.sent == t.log.last && hearsUs && !p.bulk && p.match >= max(t.grantAt, t.followers.lag.overdue)
}

// handOverLog is for a leader that cannot take bets: the witness, or a replica whose ledger is
// far behind. It was elected only because it had the longest log, and hands over as soon as
// another replica has that log. At first it waits for an heir in a region whose voters are all
// prompt, since that heir keeps a majority even if the other region is lost.
func (t *tenure) handOverLog() *parting {
	patient := t.now.Mono.Since(t.since) < t.cfg.electionTime()
	regionMayGetReady := mayGetReady(t, topology.North) || mayGetReady(t, topology.South)
	hasLog := func(p *progress) bool {
		return p.held() == t.log.last && t.group.answering(p.peer) && !p.standing.Stalled &&
			t.group.members.IsVoter(p.node) // A learner cannot stand.
	}
	heir := t.followers.best(func(p *progress) bool {
		return p.fit && (t.followers.sitePrompt(p.node.Site()) || !regionMayGetReady && !trimmedPast(t, p))
	})
	if heir != nil && !hasLog(heir) {
		heir = nil // Another may have the log a moment sooner, but would only hand over again.
	}
	if heir == nil && !patient {
		heir = t.followers.best(func(p *progress) bool { return hasLog(p) && p.fit })
	}
	if heir != nil && t.followers.couldElect() {
		return &parting{heir: heir.node}
	}
	// A leader with no ledger was elected only to pass its log on.
	passedLogOn := !patient && !t.release.hasLedger() && t.followers.best(hasLog) != nil && !t.awaitsWillingHeir(hasLog)
	switch {
	case passedLogOn && (t.group.members.Majority(t.group.vouched) || t.betterElectAgain()):
		// One that has waited in vain for a willing heir would only do so again, if it won before the slow one had stood.
		waitedInVain := t.now.Mono.Since(t.since) >= leaveToOthersFor
		return &parting{why: "a full replica now has its log", unfit: true, dispensable: waitedInVain}
	case passedLogOn && t.strandedInSwap():
		return unfit("most of a swap's voters lack entries that it has trimmed")
	}
	return nil
}

// mayGetReady reports whether all of a region's voters could soon be prompt. They cannot if one's node is silent
// or slow, or if it lacks entries that this leader has trimmed, and so must wait for the heir to send it those.
func mayGetReady(t *tenure, region topology.Site) bool {
	return t.group.members.Everyone(func(n topology.NodeID) bool {
		return n.Site() != region || t.group.node(n).Prompt() && !trimmedPast(t, t.followers.of(n))
	})
}

func trimmedPast(t *tenure, p *progress) bool {
	return t.group.answering(p.peer) && max(p.match, p.standing.End.Index) < t.log.base.Index
}

// awaitsWillingHeir reports whether only slow replicas have a witness's log, while one that is well is about to. The slow
// ones would leave the election to it, and it could not win. So the witness would win again, and add to the log, without end.
func (t *tenure) awaitsWillingHeir(hasLog func(*progress) bool) bool {
	near := func(p *progress) bool {
		well := t.group.answering(p.peer) && t.group.node(p.node).Slow == peers.Well && p.standing.CanServe()
		return well && p.standing.Trust == lease.Vouched && t.group.members.IsVoter(p.node) && p.standing.End.Index+lagEntries >= t.log.last
	}
	ready := func(p *progress) bool { return hasLog(p) && t.group.node(p.node).Slow == peers.Well }
	return t.now.Mono.Since(t.since) < leaveToOthersFor && t.followers.best(near) != nil && t.followers.best(ready) == nil
}

// betterElectAgain reports whether a witness that leads should give up waiting for a majority
// to be vouched for. They may need old entries that it has trimmed, and then they never will
// be. A unanimous election works without those entries.
func (t *tenure) betterElectAgain() bool {
	return t.now.Mono.Since(t.since) >= t.cfg.stallTimeout() && t.group.everyoneCouldElect()
}

// strandedInSwap reports whether a witness that leads can never bring a majority up to date. Another witness
// could skip what it has trimmed, but there is no trim point until the regions hold the swap's entry.
func (t *tenure) strandedInSwap() bool {
	reachesBase := func(n topology.NodeID) bool {
		return n == t.cfg.Self || max(t.followers.match(n), t.group.peer(n).standing.End.Index) >= t.log.base.Index
	}
	return t.group.members.Joint() && t.followers.trimIndex() == 0 && !t.group.members.Majority(reachesBase)
}
