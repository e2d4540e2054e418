package main

import (
	"slices"
	"strings"
)

// bug replaces one piece of text in one file under internal.
type bug struct{ name, file, old, new string }

// tests names some tests of a package under internal.
type tests struct{ pkg, pattern string }

func script(name string) tests { return tests{"lab/sim", "TestScripts/^" + name + "$"} }

// loss names a story of the simulator's table by its first words.
func loss(name string) tests {
	return tests{"lab/sim", "TestLosses/^" + strings.ReplaceAll(name, " ", "_")}
}

// caughtBy lists the bugs that seeds would not find soon, or whose harm the referee cannot
// tell from a fault's.
var caughtBy = map[string]tests{
	"Take a funded payout's word for the plain escrow":       {"core/ledger", "RebuiltDraw"},
	"Take a forward's reading of the clock for a majority's": {"lab/sim", "TestTwoFrozenVoters"},
	"Count a second's reading of the clock, whatever it is":  {"lab/sim", "TestTwoFrozenVoters"},
	"Count a forward's reading of the clock, whatever it is": {"lab/sim", "TestTwoFrozenVoters"},

	"Votes: keep an early bid after word from the owner": {"core/replica", "TestWhenVotesForAnEarlyBid"},
	"Votes: stand in the epoch of a withdrawn bid":       {"core/replica", "TestWhenVotesForAnEarlyBid"},
	"Votes: count an offer for any log":                  {"core/replica", "TestWhatAnHeirMakesOfOffers"},
	"Votes: count an offer's promise from the campaign":  {"core/replica", "TestWhatAnHeirMakesOfOffers"},

	"Copy a rotten volume to a store":                      {"storage/archive", "TestARottenVolume"},
	"Count a copy that has not been read back":             {"storage/archive", "TestNoReceiptRests"},
	"Count the lease from the reply":                       {"core/replica", "TestALeaseRunsFrom"},
	"Let a recount bring back an older total":              {"core/ledger", "TestARecountBringsBack"},
	"Confirm the registry without taking in what was read": {"core/node", "TestAConfirmationGoesOn"},
	"Search a live market only as far as its last row":     {"storage/index", "AfterABootWithOneBadIndexPage"},
	"Judge deadlines by any clock":                         script("wrong-wall-clock"),
	"Count a spoiled file as archived":                     {"lab/sim", "TestStoresThatHang"},
	"Overlook a release that came during a long search":    {"core/ledger", "TestASearchDoesNotMiss"},
	"Call a filter whole that lacks thinned keys":          {"storage/index", "TestABetFromLongBeforeItsMarket"},
	"File a release in a volume only under its own key":    {"storage/volume", "TestABetsKeyFindsItsReleases"},
	"Remove thinned runs before the new name is synced":    {"storage/index", "TestAPowerCutAtAnyStepOfAThinning"},
	"Take a vote for a copy":                               script("a-vote-is-no-copy"),
	"Relay a call again for ever":                          {"core/node", "TestARelayedCallIsAnsweredInTime"},
	"Release an earlier epoch's entry from the near side":  {"core/replica", "TestTheNearSide"},
	"Release from the near side while the members change":  {"core/replica", "TestTheNearSide"},
	"Keep a unanimous bid going after a voter restarts":    script("restart-during-an-election-by-everyone"),
	"Elect among old voters without asking the new ones":   script("old-voters-wait-for-the-new"),
	"Keep an epoch in which nothing commits":               {"core/replica", "TestWhenAnOwnerStepsDown"},
	"Forget a promise in a restart":                        {"core/lease", "TestAPromiseBinds"},
	"Count a vote for an earlier boot":                     {"core/replica", "TestAVoteCounts"},
	"Renew the lease on a report from an older epoch":      script("reports-from-an-earlier-epoch"),
	"Keep an old disk's new incarnation from the replicas": script("an-old-disk-is-made-whole"),
	"Go on appending after a new manifest has failed":      {"storage/segment", "TestNothingIsAppendedAfter"},

	"Boots: tell of no third node's":                         {"server/host", "TestNoCutJustAfterAReplacement"},
	"Boots: trust what a peer confirmed before it restarted": {"core/node", "TestEachBootOfAPeerIsTold"},
	"Boots: save them only with the marks":                   {"server/host", "TestAPowerCutDoesNotMakeTheRegionsForget"},
	"Boots: do not name a grant's receiver":                  {"server/host", "TestAReplacedMachineThatNobodyHears"},
	"Boots: do not name a frame's receiver":                  {"server/host", "TestAReplacedMachineThatNobodyHears"},

	"Boots: count a replaced machine's vote":                    {"server/host", "TestARebuiltNodeStartsNoSecondLedger"},
	"Boots: take a refusal for no sign of a replacement":        {"server/host", "TestAReplacedMachineDoesNotHelp"},
	"Boots: take another lineage for no sign of a replacement":  {"server/host", "TestAReplacedMachineDoesNotHelp"},
	"Boots: take any spare for a replacement":                   {"server/host", "TestASpareThatNeverCaughtUp"},
	"Boots: go on with an election after news of a replacement": {"server/host", "TestACandidateLearnsFromAVote"},
	"Boots: save catch-ups only with the marks":                 {"server/host", "TestAPowerCutDoesNotLetAReplaced"},

	"Lead by one majority during a swap":               {"lab/sim", "TestAForgottenVote"},
	"Make a newcomer a voter while the witness trims":  {"lab/sim", "TestASwapOntoASilentNewcomer"},
	"Judge a deadline by readings from before the bet": {"lab/sim", "TestAnOwnerThatWasFrozen"},

	"Count the inbox's frames from boot":                  {"server/host", "TestTheBoundOnFrames"},
	"Never give a copy job's place back":                  {"core/node", "TestCopyJobs"},
	"Confirm the registry by a read begun earlier":        {"core/node", "TestAConfirmationServes"},
	"Skip a change between two pages of the registry":     {"core/node", "TestEveryChangeIsRead"},
	"Take a postponed restart during an outage":           {"core/node", "TestARestartThatCanWait"},
	"Lose the panic of the last worker":                   {"server/driver", "TestAPanicIsPassedOn"},
	"Trust a second sync of the last frame":               {"storage/store", "TestAFailedWriteOrSyncIsFinal"},
	"Heal a hole with another epoch's entry":              {"storage/store", "TestWithNoCopyToBeHad"},
	"Miss a link whose tag repeats across pages":          {"storage/index", "TestConformance"},
	"Rely on a volume that does not read back":            {"storage/store", "TestAVolumeThatDoesNotReadBack"},
	"Prefer a piece to the volume that replaced it":       {"storage/store", "TestACrashAtAnyStepOfPacking"},
	"Never unpin a run":                                   {"storage/index", "TestAReaderOutlivesAMerge"},
	"Count the queued writes from boot":                   {"storage/store", "TestAQueueThatKeepsUp"},
	"Answer a lookup again after it has expired":          {"core/service", "TestADiskThatHangs"},
	"Keep a change of members that was replaced":          {"core/replica", "TestABootFindsThe"},
	"Use old entries that were replaced after their read": {"core/replica", "TestEntriesThatWereReplacedAfter"},
	"Count an old disk as intact in a recovery":           {"core/lease", "TestMandates"},

	"Wait for a command's caller that has given up":  {"server/driver", "TestACommandCanEndAfter"},
	"Time leases by the wall clock":                  {"server/driver", "TestLeasesAreTimedBy"},
	"Go on reading a damaged file that was replaced": {"storage/store", "TestReadsMoveToTheFile"},
	"Count a store that has not been listed":         {"lab/sim", "TestAStoreCountsOnlyOnce"},
	"Count only the last of the queued writes":       {"storage/store", "TestSmallWritesAddUp"},
	"End the lease with one voter's promise":         {"core/lease", "TestALeaseEndsWith"},
	"Forget the liability of an inherited bet":       {"core/ledger", "TestAnInheritedBet"},
	"Credit a voter with another epoch's entries":    {"core/replica", "TestWhichVotesCount"},
	"Credit a vote to the voter's next boot":         {"core/replica", "TestWhichVotesCount"},
	"Keep the progress of a learner that restarted":  {"core/replica", "TestALearnerThatRestarts"},

	"Write back where a sync is due":                {"storage/files", "TestASyncReachesTheKernel"},
	"Let the last market of a batch answer for all": {"server/gateway", "TestCreateMarketsIsUndecided"},
	"Drop a lost cursor's flag between nodes":       {"server/feed", "TestEveryNodeRefuses"},

	"Let a wiped voter win a recovery":                      {"core/lease", "TestMandates"},
	"Vote for a log that is short of the floor":             {"core/lease", "TestAReplicaAcceptsNoLog"},
	"Count an emptied replica again without a floor":        {"core/replica", "TestAnEmptiedReplicaTakes"},
	"Never give an emptied replica a floor":                 {"core/replica", "TestAnEmptiedReplicaTakes"},
	"Let a stopped node go on replicating":                  {"core/node", "TestAStoppedOwnerTakesNoPart"},
	"Obey a run after another has stopped the node":         {"core/node", "TestANodeObeysOnlyTheRun"},
	"Make a new plan beside one that has been applied":      loss("a plan that one node has applied"),
	"Salvage without the witness's tail":                    loss("only the witness has the last bet"),
	"Salvage the longest log, whatever its epoch":           loss("a deposed owner's tail is longer"),
	"Hand over nothing that a salvage cuts off":             loss("a deposed owner's tail is longer"),
	"Restart a witness at the end of a salvaged log":        loss("a tail that only one disk ever had"),
	"Enter a generation without its floor":                  {"core/replica", "TestHowEachReplicaEnters"},
	"Keep the old tokens through a salvage":                 loss("only the region that is lost knows of a revocation"),
	"Confirm the registry by a read begun on an empty disk": {"core/node", "TestAReadBegunOnAnEmptyDisk"},
	"Finish a step of a salvage with entries unwritten":     {"lab/sim", "TestAStarvedNodeSaysWhatItHolds"},
	"Wait for a node of another generation to come back":    loss("the region that was given up is needed"),

	"Know a run by its name and size alone":    {"lab/sim", "TestWhatBefallsADonor"},
	"Copy a run unchecked":                     {"lab/sim", "TestWhatBefallsADonor.*/it_rots"},
	"Let two runs share their checksums":       {"lab/sim", "TestWhatBefallsADonor.*/it_is"},
	"Write a long row as one item":             {"storage/index", "TestAClosedMarketWithManyRemoved"},
	"Stop a replay at a stray":                 {"storage/index", "TestALogWithStrays"},
	"Borrow no entries from the witness":       {"lab/sim", "TestARegionThatWasLongAway"},
	"Borrow no hash from the witness":          {"lab/sim", "TestARegionThatWasLongAway"},
	"Skip no short log, even if it is evicted": {"lab/sim", "TestAShortLogIsRebuilt"},
	"Evict nothing while a stub is lost":       {"lab/sim", "TestANodeThatHasLostItsStubs"},
}

var bugs = slices.Concat(plainBugs, rebuildBugs, fundsBugs, limitsBugs, repairBugs, bootsBugs, votesBugs)

var plainBugs = []bug{
	{
		"Drop every frame that changes path", "core/peers/sequence.go",
		"e.Via != a.via && e.Stamp <= a.newest",
		"e.Via != a.via",
	},
	{
		"Ask for an operator: take an old disk for a damaged one", "storage/store/disk.go",
		"id.Incarnation.Renewed(d.dir.random())",
		"d.dir.newIncarnation()",
	},
	{
		"Ask for an operator: never save that a disk was made whole", "core/replica/state.go",
		"VouchedIncarnation: p.trust.vouchedIncarnation,",
		"",
	},
	{
		"Ask for an operator: distrust the disk of an owner that steps down", "core/replica/succession.go",
		"r.election.onParting(r.now.Mono, p)",
		"r.election.onParting(r.now.Mono, p); r.trust.level = lease.Suspect",
	},
	{
		"Lead by one majority during a swap", "core/replica/election.go",
		"return !second",
		"return false",
	},
	{
		"Make a newcomer a voter while the witness trims", "core/replica/members.go",
		"ok = t.followers.mayPromote(t.group.members.Learners[0])",
		"",
	},
	{
		"Judge a deadline by readings from before the bet", "core/service/deadlines.go",
		"a.at != 0 && a.at <= *latest",
		"*latest >= 0",
	},
	{
		"Take a forward's reading of the clock for a majority's", "core/service/deadlines.go",
		"a.at != 0 && a.at <= *latest",
		"a.seenBy != 0 || a.at != 0 && a.at <= *latest",
	},
	{
		"Count a forward's reading of the clock, whatever it is", "core/service/service.go",
		"m.SentAt != 0 && sv.replica.ClockAgrees(from, m.SentAt)",
		"m.SentAt != 0",
	},
	{
		"Count a second's reading of the clock, whatever it is", "core/service/deadlines.go",
		"if sv.replica.ClockAgrees(from, m.Wall) {",
		"if true {",
	},
	{
		"Answer before sync: acknowledge unsynced entries", "core/replica/follower.go",
		"f.saver.sendWhenSynced(owner.node, ack)",
		"f.out.send(owner.node, ack)",
	},
	{
		"Release without the owner's disk", "core/replica/release.go",
		"min(committed, c.owner, second)",
		"min(committed, second)",
	},
	{
		"Release with one site", "core/replica/release.go",
		"return min(committed, c.owner, second)",
		"return max(c.owner, min(committed, c.owner, second))",
	},
	{
		"Release on any majority", "core/replica/release.go",
		"return min(committed, c.owner, second)",
		"return min(committed, c.owner, max(second, c.witness))",
	},
	{
		"Let the witness stand in for a healthy region", "core/replica/lag.go",
		"(!region.heard || synced < l.overdue)",
		"true",
	},
	{
		"Answer from the near side before the owner has synced", "core/replica/near.go",
		"min(f.own.match, quorum",
		"min(f.log.last, quorum",
	},
	{
		"Count a partner's copy without its word", "core/replica/near.go",
		"min(n.paired, n.partnerMatch)",
		"n.paired",
	},
	{
		"Vote during a promise", "core/lease/promise.go",
		"return now < p.Until && candidate != p.Holder\n}\n\n// BindsBoot is Binds for a bid from a known boot.\nfunc (p Promise) BindsBoot(now Instant, candidate topology.NodeID, boot topology.Boot) bool {\n",
		"return false\n}\n\nfunc (p Promise) BindsBoot(now Instant, candidate topology.NodeID, boot topology.Boot) bool {\nreturn false\n",
	},
	{
		"Count the lease from the reply", "core/replica/tenure.go",
		"t.lease.Accept(t.group.members, from, m.Accepted, t.now.Mono)",
		"m.Accepted.SentAt = t.now.Mono; t.lease.Accept(t.group.members, from, m.Accepted, t.now.Mono)",
	},
	{
		"Decide with a lapsed lease", "core/replica/tenure.go",
		"return t.lease.Left(t.now.Mono) == 0",
		"return false",
	},
	{
		"Forget a promise in a restart", "core/lease/promise.go",
		"return Promise{Until: now.Add(length)}",
		"return Promise{}",
	},
	{
		"Vote before sync", "core/replica/succession.go",
		"r.saver.sendWhenSynced(b.from,",
		"r.out.send(b.from,",
	},
	{
		"Bid before sync", "core/replica/succession.go",
		"r.saver.sendWhenSynced(p.node, request)",
		"r.out.send(p.node, request)",
	},
	{
		"Skip vouching", "core/replica/replica.go",
		"\treturn r, nil",
		"\tif saved.Epoch > 0 { r.trust.level = lease.Vouched }\n\treturn r, nil",
	},
	{
		"Rejoin before the vouching entry commits", "core/replica/vouch.go",
		"held := p.vouchAt <= f.raft.committed ||",
		"held := true ||",
	},
	{
		"Vote again before catching up", "core/replica/vouch.go",
		" || held < t.vouchedBy",
		"",
	},
	{
		"Elect by a majority of the unvouched", "core/lease/mandate.go",
		"case m.Everyone(notLost) &&",
		"case m.Majority(notLost) &&",
	},
	{
		"Believe what a restarted replica acknowledged", "core/replica/followers.go",
		"credited := p.match > 0",
		"credited := false",
	},
	{
		"Forget an abort", "core/ledger/find.go",
		"return found, nil",
		"return found && rec.Outcome != schema.Aborted, nil",
	},
	{
		"Decide a forwarded retry again", "core/service/calls.go",
		"case f.presence == ledger.Present && q.forwarded():",
		"case f.presence == ledger.Present && q.forwarded(): if c.host.deciding() && req.Op == schema.Place && c.ledger.CanDecide(req) { c.decide(q, q.from) }",
	},
	{
		"Take a vote for a copy", "core/replica/rebuild.go",
		"whole := !skipped && ",
		"whole := ",
	},
	{
		"Skip what the region never had", "core/replica/rebuild.go",
		"min(f.skipped, f.raft.committed)",
		"f.raft.committed",
	},
	{
		"Graft a log without its earlier epochs", "core/replica/rebuild.go",
		"shardlog.Root, shardlog.JoinEpochs(earlier, l.epochs)",
		"shardlog.Root, shardlog.JoinEpochs(earlier[:1], l.epochs)",
	},
	{
		"Judge deadlines by any clock", "core/service/policy.go",
		"req.NotAfter == 0 || sv.intake.agreed",
		"req.NotAfter == 0 || sv.intake.agreed || func() bool { sv.intake.now = sv.now.Wall; return true }()",
	},
	{
		"Let a bet past a halt", "core/ledger/market.go",
		"if m.status == schema.Open && h.halted() {",
		"if false {",
	},
	{
		"Forget the halts at a restart", "core/ledger/load.go",
		"l.halts = s.halts",
		"",
	},
	{
		"Name a witness that skipped the entry", "core/replica/release.go",
		", min(r.released, skipped))",
		")",
	},
	{
		"Decide without the old epoch's records", "core/service/service.go",
		"if !sv.inherit(draft) {",
		"if false {",
	},
	{
		"Forget the liability of an inherited bet", "core/ledger/draft.go",
		"d.add(m, rec, raw, hash)",
		"if rec.statesTotal { rec.Account += \"x\" }; d.add(m, rec, raw, hash)",
	},
	{
		"Overlook a release that is in flight", "core/ledger/grounds.go",
		"if r := d.newest(&t, l.hasher.hashTally(&t)); r.stated {",
		"if r := d.newest(&t, l.hasher.hashTally(&t)); false {",
	},
	{
		"Overlook a release that is only on the disk", "core/ledger/search.go",
		"s.findTally(s.remainder, missing)",
		"nil",
	},
	{
		"Overlook a release that came during a long search", "core/ledger/tally.go",
		"err == nil && (r.stated || sawEveryLink)",
		"err == nil && (r.stated || sawEveryLink || !t.isTotal())",
	},
	{
		"Believe a bet's oldest release", "core/ledger/tally.go",
		"slices.Backward(slices.Compact(entries))",
		"slices.Compact(entries)",
	},
	{
		"Let a recount bring back an older total", "core/ledger/recount.go",
		"case known || !ts.recounting:",
		"case known && false || !ts.recounting:",
	},
	{
		"Let a bet land after its cancel", "core/ledger/draft.go",
		"schema.OpTable[req.Op].NamesBet && g.bet.outcome == 0",
		"false",
	},
	{
		"Void a market that has paid out", "core/ledger/settle.go",
		"req.WholeMarket && m.paidOut > 0",
		"false",
	},
	{
		"Forget a payout from a market that had left memory", "core/ledger/market.go",
		"if !m.statesEscrow() {",
		"if true {",
	},
	{
		"Take a funded payout's word for the plain escrow", "core/ledger/market.go",
		"return m.drawn && !m.unstated",
		"return m.drawn",
	},
	{
		"Pay out during a halt", "core/ledger/settle.go",
		"return !d.halts.halted()",
		"return true",
	},
	{
		"Forget the removed selections at a restart", "core/ledger/row.go",
		"m.rules.Removed = schema.ReadSelections(r)",
		"schema.ReadSelections(r)",
	},
	{
		"Show inherited records before they are released", "core/replica/view.go",
		"Extent() Extent {",
		"Extent() Extent { if v.tenure != nil { limit := max(v.release.applicable(), min(v.log.synced, v.tenure.grantAt)); v.release.learn(limit, 0); return Extent{v.log.last, v.release.released, limit} };",
	},
	{
		"Credit a voter with another epoch's entries", "core/replica/followers.go",
		"!f.log.holds(v.End)",
		"!f.log.knows(v.End.Index)",
	},
	{
		"Credit a vote to the voter's next boot", "core/replica/followers.go",
		"v.boot != p.boot",
		"false",
	},
	{
		"Serve an owner read unconfirmed", "core/service/reads.go",
		"!lease.Confirmed(read.round)",
		"lease == nil",
	},
	{
		"Serve an owner read ahead of entries in flight", "core/service/reads.go",
		"c.ledger.Applied() < read.after || ",
		"",
	},
	{
		"Lose the reads of an owner that steps down", "core/service/calls.go",
		"\tc.failReads()\n",
		"",
	},
	{
		"Let the witness forget whatever is committed", "core/replica/witness.go",
		"min(f.raft.committed, held)",
		"max(f.raft.committed, min(f.raft.committed, held))",
	},
	{
		"Keep an epoch in which nothing commits", "core/replica/tenure.go",
		"case waited > patience",
		"case false",
	},
	{
		"Release an earlier epoch's entry from the near side", "core/replica/near.go",
		" || !f.log.holds(shardlog.Point{Index: index, Epoch: f.raft.epoch})",
		" || false && !f.log.holds(shardlog.Point{Index: index, Epoch: f.raft.epoch})",
	},
	{
		"Release from the near side while the members change", "core/replica/near.go",
		"f.group.members.Joint() || f.raft.committed < f.changeAt || ",
		"",
	},
	{
		"Keep a unanimous bid going after a voter restarts", "core/replica/replica.go",
		"\t\tr.election.onReboot()\n",
		"",
	},
	{
		"Count a vote for an earlier boot", "core/replica/election.go",
		" || v.For != e.cfg.Boot",
		"",
	},
	{
		"Renew the lease on a report from an older epoch", "core/replica/tenure.go",
		"\tcase epoch == t.raft.epoch:\n",
		"\tdefault:\n",
	},
	{
		"Report a write as synced when it is queued", "server/host/host.go",
		"\t\th.inbox.add(func(e *node.Events) { e.Synced++ })\n\t\tsynced()\n\t})\n",
		"\t\tsynced()\n\t})\n\th.inbox.add(func(e *node.Events) { e.Synced++ })\n",
	},
	{
		"Number relayed calls from zero at each boot", "core/node/node.go",
		"firstID: cfg.Seed, ",
		"",
	},
	{
		"Never retire a replica that its shard has left", "core/node/node.go",
		"route.left() && r.Upkeep().Retire()",
		"false && r.Upkeep().Retire()",
	},
	{
		"Keep an old disk's new incarnation from the replicas", "core/node/disk.go",
		"s.Upkeep().Reincarnate(incarnation)",
		"",
	},
	{
		"Relay every answer as durable in both regions", "core/node/frames.go",
		"a.DurableIn = topology.Sites(r.UintUpTo(math.MaxUint8))",
		"a.DurableIn, _ = topology.BothRegions, r.UintUpTo(math.MaxUint8)",
	},
	{
		"Never save a newer registry", "core/node/registrar.go",
		"err = g.disk.SaveRegistry(encode())",
		"_, err = encode(), nil",
	},
	{
		"Give a horizon without confirming it", "core/node/node.go",
		"schema.Request{Op: schema.Read}",
		"schema.Request{Op: schema.Read, Local: true}",
	},
	{
		"Go on appending after a new manifest has failed", "storage/segment/roll.go",
		"if l.err = err; err != nil {",
		"if err != nil {",
	},
	{
		"Confirm the registry without taking in what was read", "core/node/registrar.go",
		"g.adopt(r)\n\t\t\tg.tokens.renew(began)",
		"g.tokens.renew(began)",
	},
	{
		"Append without a sync", "storage/segment/tail.go",
		"return end, t.file.SyncData()",
		"return end, nil",
	},
	{
		"Take this boot's own mark for an earlier one's", "core/node/disk.go",
		"earlier.boot != boot && ",
		"",
	},
	{
		"Relay a call again for ever", "core/node/calls.go",
		"n.now.Mono.Since(back.arrivedAt) < shard.MaxWait",
		"true",
	},
	{
		"Read the disk in a turn", "core/node/jobs.go",
		"\t\tj.launch(&Job{Lane: Lane(r.Kind), Run: r.Run, then: then, brief: r.Brief})\n",
		"\t\tr.Run()\n\t\tj.start(Lane(r.Kind), func() {}, then)\n",
	},
	{
		"Let decidedAt go back with the clock", "core/ledger/market.go",
		"rec.DecidedAt = max(now, m.time)",
		"rec.DecidedAt = now",
	},
	{
		"Count a voter that lost its data in an election by everyone", "core/lease/mandate.go",
		"return v.Memory != Lost",
		"return true",
	},
	{
		"Elect among old voters without asking the new ones", "core/replica/outlook.go",
		"mandate != lease.Majority && o.mayHaveMoved()",
		"false",
	},
	{
		"Count the inbox's frames from boot", "server/host/arrivals.go",
		"\t\ta.waiting[p.channel] -= p.size\n",
		"",
	},
	{
		"Never give a copy job's place back", "core/node/disk.go",
		"\t\td.copyJobs--\n\t\tthen()\n",
		"\t\tthen()\n",
	},
	{
		"Confirm the registry by a read begun earlier", "core/node/registrar.go",
		"\t\t\tfor _, done := range doubters {\n",
		"\t\t\tdoubters, g.doubters = append(doubters, g.doubters...), nil\n\t\t\tfor _, done := range doubters {\n",
	},
	{
		"Skip a change between two pages of the registry", "core/node/registrar.go",
		"g.readChanges(after+changesPerRead, how, visit, done)",
		"g.readChanges(after+changesPerRead+1, how, visit, done)",
	},
	{
		"Take a postponed restart during an outage", "core/node/disk.go",
		"return h == nil || !h.verified && !h.lastingHoles || h.vitals.CatchingUp",
		"return h != nil && (!h.verified && !h.lastingHoles || h.vitals.CatchingUp)",
	},
	{
		"Lose the panic of the last worker", "server/driver/workers.go",
		"\tunfinished.Wait()\n\tif p := panicked.Load(); p != nil {",
		"\tdefer unfinished.Wait()\n\tif p := panicked.Load(); p != nil {",
	},
	{
		"Trust a second sync of the last frame", "storage/segment/replay.go",
		"return writeAndSync(f, frame, p.last)",
		"return f.SyncData()",
	},
	{
		"Heal a hole with another epoch's entry", "storage/segment/heal.go",
		"e != nil && e.Point == c.Point &&",
		"e != nil && e.Index == c.Index &&",
	},
	{
		"Miss a link whose tag repeats across pages", "storage/index/seek.go",
		"children.key() < s.starts[0] {",
		"children.key() <= s.starts[0] {",
	},
	{
		"Pack entries that are not known to be committed", "storage/segment/packed.go",
		"return min(o.Committed(), o.Last)",
		"return o.Last",
	},
	{
		"Name a volume without syncing it", "storage/shelf/task.go",
		"err = t.handle.Sync()\n\t}\n\tif err := errors.Join(err, t.close()); err != nil {\n\t\treturn err\n\t}\n\tif t.handle, err = t.shelf.FS.OpenUncached(",
		"err = nil\n\t}\n\tif t.handle, err = t.shelf.FS.Open(",
	},
	{
		"Rely on a volume whose name is not durable", "storage/shelf/task.go",
		"if err := s.FS.SyncDir(s.folder(t.shard)); err != nil {",
		"if err := error(nil); err != nil {",
	},
	{
		"Free one entry more than a volume holds", "storage/segment/replica.go",
		"r.packThrough(rec.point.Index)",
		"r.packThrough(min(rec.point.Index+1, r.Committed()))",
	},
	{
		"Prefer a piece to the volume that replaced it", "storage/shelf/open.go",
		"range slices.Backward(texts)",
		"range texts",
	},
	{
		"Remove a mended volume with the one that it replaced", "storage/shelf/task.go",
		"return old.Name == f.Name }",
		"return false }",
	},
	{
		"Take a rotten volume for a failed disk", "storage/shelf/read.go",
		"return fmt.Errorf(\"%w: %w\", ledger.ErrMending, err)",
		"return fmt.Errorf(\"%v: %v\", ledger.ErrMending, err)",
	},
	{
		"Rely on a volume that does not read back", "storage/shelf/task.go",
		"t.proof.Err != nil {",
		"false {",
	},
	{
		"Copy a rotten volume to a store", "storage/archive/upload.go",
		"errors.Join(check.Err, ",
		"errors.Join(",
	},
	{
		"Count a copy that has not been read back", "storage/archive/upload.go",
		"err := h.readBack(ctx, f); err != nil",
		"err := error(nil); err != nil",
	},
	{
		"Count a spoiled file as archived", "storage/archive/holding.go",
		"if len(h.spoiled) == 0 {",
		"if true {",
	},
	{
		"Evict a volume on the word of a listing", "storage/archive/evict.go",
		"return h.checkInFull(ctx, held[v.span], v)",
		"return nil",
	},
	{
		"Take an evicted key for absent", "core/ledger/search.go",
		"if failed = err; found {",
		"if failed = err; err != nil && err.Error() == \"the entry is only in the archive\" {\nfailed = nil\n} else if found {",
	},
	{
		"Wait for a store in the lanes of new bets", "core/service/lookups.go",
		"if kind.WaitsForStore() {",
		"if true {",
	},
	{
		"Count a store that has not been listed", "storage/shelf/evict.go",
		"s.evicted[id] <= s.listed[id]",
		"true",
	},
	{
		"Never unpin a run", "storage/index/read.go",
		"\tdefer unpin(runs, within)\n\treturn x.seekIn(runs, within, which, s)",
		"\treturn x.seekIn(runs, within, which, s)",
	},
	{
		"Count the queued writes from boot", "storage/store/queue.go",
		"*g = group{writes: g.writes[:0], dones: g.dones[:0]}",
		"g.writes, g.dones = g.writes[:0], g.dones[:0]",
	},
	{
		"Have an owner read wait only for what is committed", "core/replica/view.go",
		"Extent() Extent {",
		"Extent() Extent { if v.tenure != nil { return Extent{v.raft.committed, v.release.released, v.release.applicable()} };",
	},
	{
		"Answer a lookup again after it has expired", "core/service/lookups.go",
		"\t\t\tbatch.calls = nil\n",
		"",
	},
	{
		"Keep a change of members that was replaced", "core/replica/log.go",
		"\tl.control = slices.DeleteFunc(l.control, func(e shardlog.Entry) bool { return e.Index > last })\n",
		"",
	},
	{
		"Use old entries that were replaced after their read", "core/replica/history.go",
		"if c.cuts != h.log.cuts || lo < c.first {",
		"if lo < c.first {",
	},
	{
		"Advise a recovery that no replica asks for", "survey/cure.go",
		"case !asked && len(s.formerVoters(waiting)) == 0 && ",
		"case false && ",
	},
	{
		"Count an old disk as intact in a recovery", "core/lease/mandate.go",
		"intact := votedAnd(func(v Voter) bool { return !v.Amnesiac() })",
		"intact := votedAnd(func(v Voter) bool { return v.Memory != Lost })",
	},
	{
		"Wait for a command's caller that has given up", "server/driver/calls.go",
		"make(chan error, 1)",
		"make(chan error)",
	},
	{
		"Time leases by the wall clock", "server/driver/driver.go",
		"started: origin(),",
		"started: origin().UTC(),",
	},
	{
		"Search a live market only as far as its last row", "core/ledger/search.go",
		"if s.hadBook {",
		"if false {",
	},
	{
		"Go on reading a damaged file that was replaced", "storage/segment/heal.go",
		"\tl.files.Drop(s.number)\n",
		"",
	},
	{
		"Count only the last of the queued writes", "storage/store/queue.go",
		"q.waiting.bytes += size",
		"q.waiting.bytes = size",
	},
	{
		"End the lease with one voter's promise", "core/lease/lease.go",
		"max(l.ends, l.promisedBy(members))",
		"max(l.ends, r.ends())",
	},
	{
		"Keep the progress of a learner that restarted", "core/replica/followers.go",
		"!credited || !members.Has(node)",
		"!credited || !members.IsVoter(node)",
	},
	{
		"Write back where a sync is due", "storage/files/os_linux.go",
		`pathError("fdatasync", f.Name(), Uninterrupted(func() error { return unix.Fdatasync(int(f.Fd())) }))`,
		"f.WriteBack()",
	},
	{
		"Let the last market of a batch answer for all", "server/gateway/markets.go",
		"if !first.failed() {",
		"if true {",
	},
	{
		"Drop a lost cursor's flag between nodes", "server/feed/codec.go",
		"(b, x.Lost)",
		"(b, false)",
	},
	{
		"Let a recovery's grant vouch for a wiped voter", "core/replica/vouch.go",
		"if mandate == lease.Unanimous || v.Memory == lease.Intact {",
		"if true {",
	},
	{
		"Let a wiped voter win a recovery", "core/lease/mandate.go",
		" && intact(candidate)",
		"",
	},
	{
		"Vote for a log that is short of the floor", "core/lease/succession.go",
		" && end.Covers(s.Floor)",
		"",
	},
	{
		"Count an emptied replica again without a floor", "core/replica/vouch.go",
		"\t\tt.raiseFloor(entry)\n\t\tt.noteIntact()",
		"\t\tt.noteIntact()",
	},
	{
		"Never give an emptied replica a floor", "core/replica/vouch.go",
		"if committed && t.memory() == lease.Lost {",
		"if false {",
	},
	{
		"Link an entry to no parent", "core/shardlog/entry.go",
		"append(room[:0], parent[:]...)",
		"room[:sha256.Size]",
	},
	{
		"Take packets of another generation", "core/node/lineage.go",
		"if l.empty() || theirs == 0 || theirs == l.Current.Generation {",
		"if true {",
	},
	{
		"Let a stopped node go on replicating", "core/node/obey.go",
		"return f.run != 0 || f.node.lineage.Next != nil",
		"return f.node.lineage.Next != nil",
	},
	{
		"Obey a run after another has stopped the node", "core/node/obey.go",
		"case req.Run == 0 || req.Run != f.run:",
		"case req.Run == 0:",
	},
	{
		"Apply a plan before every node has saved it", "core/generation/command.go",
		"\t\tc.stopped[i].Next = plan\n",
		"\t\tc.stopped[i].Next = plan\n\t\t_, _ = c.call(a.node, Request{Step: Apply, Generation: plan.Generation})\n",
	},
	{
		"Make a new plan beside one that has been applied", "core/generation/command.go",
		"if a.Next != nil && slices.ContainsFunc(nodes, applied) {",
		"if a.Next != nil && slices.ContainsFunc(nodes, applied) && false {",
	},
	{
		"Salvage without the witness's tail", "core/generation/keep.go",
		"if !l.holds(w.Base.Point) {",
		"if true {",
	},
	{
		"Salvage the longest log, whatever its epoch", "core/generation/keep.go",
		"cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Index, b.Index))",
		"cmp.Compare(a.Index, b.Index)",
	},
	{
		"Hand over nothing that a salvage cuts off", "core/generation/keep.go",
		"if cut.First <= cut.Last {",
		"if false {",
	},
	{
		"Restart a witness at the end of a salvaged log", "core/generation/command.go",
		"c.placeUpTo(v, v.InBoth.Index)",
		"c.placeUpTo(v, v.End.Index)",
	},
	{
		"Enter a generation without its floor", "core/replica/start.go",
		"\tst.Floor = opening.Point\n",
		"",
	},
	{
		"Let an opening halt nothing", "core/ledger/halt.go",
		"if rec.Kind() == schema.KindHalt {",
		"if rec.Kind() == schema.KindHalt && rec.Leap == 0 {",
	},
	{
		"Keep the old tokens through a salvage", "core/registry/registry.go",
		"next.Tokens = []Token{first}",
		"next.Tokens = append(slices.Clone(r.Tokens), first)",
	},
	{
		"Confirm the registry by a read begun on an empty disk", "core/node/registrar.go",
		"if err == nil && r.Generation != g.newest.Generation {",
		"if false {",
	},
	{
		"Finish a step of a salvage with entries unwritten", "core/node/obey.go",
		" && !slices.ContainsFunc(n.replicas, unwritten)",
		" && unwritten != nil",
	},
	{
		"Wait for a node of another generation to come back", "survey/cure.go",
		"case len(foreign) > 0 && (",
		"case false && (",
	},
	{
		"Thin an index and leave no pointer", "storage/index/thin.go",
		"if pointer != nil {",
		"if pointer != nil && !keep {",
	},
	{
		"Thin the links of a live market", "core/ledger/thin.go",
		"tag >= lastingTags || t.residentTags[tag.Market()]",
		"tag >= lastingTags || t.residentTags[tag.Market()] && tag%16 != 0",
	},
	{
		"Thin the links of deposits", "core/ledger/hash.go",
		"if kind == schema.KindCashier {",
		"if false {",
	},
	{
		"Point only at a closed market's newest links", "core/ledger/thin.go",
		"if _, was := t.wasResident[id]; was {",
		"if false {",
	},
	{
		"Forget a market whose row was thinned", "core/ledger/volumes.go",
		"if isItsOwn {",
		"if isItsOwn && j.stored.partial() {",
	},
	{
		"Take a volume that cannot be searched for empty", "core/ledger/volumes.go",
		"some, err := volumes.Locate(what, part)",
		"some, _ := volumes.Locate(what, part)",
	},
	{
		"Call a filter whole that lacks thinned keys", "core/ledger/load.go",
		"len(parts) == 0 && err == nil",
		"len(parts) >= 0 && err == nil",
	},
	{
		"File a release in a volume only under its own key", "storage/volume/keys.go",
		"r.Tagged == schema.KindRelease || ",
		"",
	},
	{
		"Remove thinned runs before the new name is synced", "storage/index/merge.go",
		"err := x.store.FS.SyncDir(x.dir)",
		"var err error",
	},
	{
		"Seek no old credit in volumes", "core/ledger/statements.go",
		"return h.creditedUpTo.of(e.follows.Shard).Serial > e.follows.Serial",
		"return false",
	},
}
