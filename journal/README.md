# The journal

One page for each decision: the problem, what we tried, the numbers, and what we got wrong. Figures are our own
measurements unless a page says otherwise. The results as they stand are in [docs/performance.md](../docs/performance.md).

Start with [the twelve lessons](lessons.md) of [the bugs](bugs/README.md), which have a page each too. [What earlier builds got wrong](earlier-builds.md) lists them for operators.
A page whose design is gone says so at its top.

Every tester, reviewer and new operator in these pages was a language model, as were the authors. **The brief** is [the list of requirements](../test/promises/PROMISES.md#the-brief) that Homeward was built to.

**What it promises**
- [Durable in both regions](durable-in-both-regions.md): while one is dead, the witness holds the second copy.
- [Ownership](ownership.md): leases over Raft, calls that wait where they arrive, and one cure for every bad disk.
- [A failover inside the 400 ms](failover.md): votes count as acknowledgements, and the first batch follows the grant.
- [Changes of owner, near their roofline](changes-of-owner.md): early bids, offered votes, one stall, and going home only where the load fits.
- [Leaving a slow region](leaving-a-slow-region.md): a node is as slow as its own bets, and names no heir.
- [A second ledger](a-second-ledger.md): a disk that has lost data does not count after a power cut, and `recover` says what it may lose.
- [An order of boots](an-order-of-boots.md): how a replaced machine is told from its replacement.
- [A replaced disk has lost its data](a-replaced-disk.md): why that machine gains no vote by starting again.
- [What a node remembers of its peers](remembering-peers.md): their marks, their boots, and the commits that they spoke of.
- [One history under one name](one-history.md): generations, a hash chain and a floor, in place of eras, landmarks and rival registries.
- [The operator's side of found and salvage](found-and-salvage.md): one typed next step, and a token that no crash can lose.
- [One view of each peer](one-view.md), and one way to reach it: a slow part is never worse than a dead one.
- [A path that cannot carry the load](congestion.md) is left to the log, one append at a time.
- [When a shard goes home](going-home.md): only a return that fails doubles the wait. [What the matrix still missed](what-the-matrix-missed.md), and twelve rules that were tried for it.
- [Funds](funds.md): a bet is debited first, and stamps let an account know that a key is new.
- [A forgotten prefix](a-forgotten-prefix.md): the first deposit ends plain bets.
- [Limits](limits.md): counted in the account's log, by the calendar, and by a clock that a majority agrees with.
- [Bulk money](bulk-money.md): payouts go behind bets, a few in each turn.
- [Funded slabs](funded-slabs.md): where a funded bet's CPU goes, and why bytes saved so little.
- [Provisional debits](provisional-debits.md): a limited bet waits for the clocks beside its debit, and the funded big day keeps no history of idle accounts.
- [Doomed bets](doomed-bets.md): a funded bet that is late, or whose market has closed, is rejected with no debit.
- [The funded fast path](the-funded-fast-path.md): less work behind a backlog, and the designs that were not worth building.
- [The speed of funds](the-speed-of-funds.md): which bets take one round trip, and what else was tried.
- [One rule for resent requests](resent-requests.md): the ledger alone judges them, and only a hold excuses any.
- [Reconciling](reconciling.md): after a loss, shards compare sums of their transfers, and rebuild the missing halves by themselves.
- [Slow is not dead](slow-is-not-dead.md): leases and time-outs follow what is measured.
- [A region that lags](a-region-that-lags.md) may fall only 3 s behind, unless it is slow or dead.
- [Two broken promises](two-broken-promises.md): a lease across a swap, and a witness that was given up.
- [Wall clocks](wall-clocks.md): a deadline is judged only by a clock that a majority agrees with.
- [Rebuilds](rebuilds.md): an empty replica votes as a witness would, while it copies its history as files.
- [Readings that come free](free-readings.md): which bets with a deadline pay no round trip for it.
- [Deadlines at one round trip](deadlines-at-one-trip.md): replaced. The sender's clock waived the check of the owner's.
- [A market's time](decided-at.md) never runs backwards, and one wild clock harms little.
- [A reopen names its version](stale-reopen.md), so that a delayed one cannot undo a later suspension.
- [A halt](a-halt.md): one record in each shard's log stops every market. It replaced [a list and ordinary suspensions](suspending-everything.md).
- [Each stop stands by itself](each-stop-by-itself.md): a reopen ends one suspension, exclusion or freeze, and no other.
- [Telling a repeat in a file of payments](repeats-in-files.md): by its maker's total, its batch's name and what the ledger holds, and not by spellings.
- [Files of payments take turns](turns-of-files.md): by records that move no money, so that a file and its correction are not mixed.
- [Names in files](names-in-files.md): only those that spreadsheets leave alone, so that keys do the rest.
- [The interfaces of cancels, releases and payouts](the-interfaces-of-settling.md): a stream for each role, and a void that needs no state.
- [Reversing a payout](reversals.md): the market decides, the account cannot refuse, and what it has spent is a debt.
- [The cost of a reversal](the-cost-of-a-reversal.md): prefetching, memory used again, and fewer hedges. The full drill has yet to pass.
- [Funds in the API](funds-in-the-api.md): more kinds on one stream, and entries that no reader can take for bets.
- [Room in the escrow](escrow-reserve.md): half of it is reserved, so that one huge bet cannot block a market.
- [Changing the cluster](changing-the-cluster.md): a registry with no consensus of its own, and replicas that lie dormant.
- [Upgrades with no stop](upgrades.md): one version in the registry, raised once every node speaks it, and a lease that nodes need not agree on.
- [One stop](one-stop.md) for the upgrade to protocol 12, in place of six versions of gates.
- [Rehearsing the upgrade from `f1015449`](upgrading-from-f1015449.md) with its own commands and SDKs, through faults and back, and a first day.
- [Fields that a node does not know](fields-that-a-node-does-not-know.md) are refused, and the SDKs hold back those that the last release ignores.
- [Protocol 12 leaves live clusters](protocol-12-leaves.md), and its stored data stays.
- [Something to install](packaging.md): one Go program writes the archives, packages and images, and the package restarts nothing.
- [A storm of connections](reconnect-storm.md): handshakes wait their turn, and addresses take turns.
- [Behind HAProxy](load-balancer.md): calls go to their market's home, and a short time-out turned a failover into an outage.
- [Repairs and full disks](repairs.md): bad entries are fetched from peers, a bad index is rebuilt in use, and every disk has a reserve.
- [Security](security.md): tokens in the registry, certificates that change in place, and what TLS costs.
- [What a lone node can know of a token](what-a-lone-node-can-know.md): the five things that a revoked token can still do, and why no code can stop them.
- [Hostile clients](hostile-clients.md): every byte that a client holds is charged to its token, which may hold only as much as it leaves free.
- [Real memory](real-memory.md): what the libraries allocate is bounded first, and a guard measures the rest with the heap profile.
- [Floods on the peer port](peer-port-floods.md): stalled handshakes are evicted, and never make a peer wait for room.
- [The feed, and backups made from it](feed-and-backup.md): a cursor into every log, and what its readers cost the bettors.
- [A pushed feed](a-pushed-feed.md): a cache of each shard's newest entries, parts that follow shards, and a hedged stream.
- [Checking the books](checking-the-books.md): sums at a cursor, the lone halves that follow them, and a backup's closed cut.
- [Cursors on the chain](cursors-on-the-chain.md): an index and a hash, moved only by what a reader is shown, and backups that keep every entry.
- [Cursors in a pipe](cursors-in-a-pipe.md): each line of an export carries its own.
- [Switches that are off](switches.md): what each gains, and why it is not the default.
- [The SDK as a module](sdk-module.md), with none of the server's dependencies and none of the load's transports.
- [Three SDKs](three-sdks.md), one set of scenarios, and installs that need no tag.
- [Fast SDKs](fast-sdks.md): each keeps the cluster's pace, and sends no second copy of a line.
- [Steady SDKs](steady-sdks.md): a stop waits for nothing, and no SDK assumes a near node or an idle program.
- [The console](console.md): how one node sees the whole cluster while part of it is dead, and says when it cannot.
- [One diagnosis](one-diagnosis.md) for the status and the console: every trouble with its cure, and what one more failure would stop. [The alerts go by it too](alerts-from-the-diagnosis.md).

**Whether it keeps those promises**
- [The node as one machine](one-machine.md), so that the simulator can run all of it, and no turn reads a disk.
- [The parts of a replica](parts-of-a-replica.md): each is the only writer of its state, and the move kept every seed's hash.
- [The simulator](simulation.md): what it found, and the bugs planted to test it. The exhaustive model is in [model/](../model).
- [Models of recovery, the floor and salvage](models-of-one-history.md): the highest log is not always the one to keep.
- [Was the operator needed?](was-the-operator-needed.md) The referee works that out, and a fifth of the recoveries were not.
- [Six seeds](six-seeds.md): four stalls of the node's, two of which a change to the simulator had hidden, and two false alarms.
- [Searches of the simulator](searches.md): each large run of seeds, and what every failure was.
- [The matrix](matrix.md): every lasting fault, alone and in pairs, with a limit on time. The node of the day failed three cells in ten.
- [An independent check](independent-check.md), made without the source. It found two ways to lose bets.
- [Trying the ways in and out](trying-the-ways-in-and-out.md): real clients against our HTTP/2, credits and the pushed feed.
- [A second one](second-check.md), of the feed, backups, tokens and changes. It found a good token refused for good.
- [The final check](final-check.md), at the peak, on one machine and on several. No bet was lost; some limits on waiting were missed.
- [A third check](third-check.md), after routing. No answer was wrong; on starved cores, one run missed the 10 s.
- [A fourth](fourth-check.md), of generations. No bet was lost; no export ends over a 600 ms link, and two limits were missed.
- [An attack on rebuilds and volumes](attacking-rebuilds.md), with the source. No answer was wrong; three stalls were found and mended.
- [An attack on the archive](attacking-the-archive.md). No restore was wrong; three faults were mended. A salvage has since learnt to read the stores.
- [A fifth](fifth-check.md), of releases, payouts, volumes and rebuilds. No answer was wrong; an old page costs four times the CPU.
- [A sixth](sixth-check.md), of limits, reversals and the line. No answer was wrong; several of its own rules had fallen behind the pages.
- [A new operator](a-new-operator.md), with only the documents, lost a bet to a copy that was never synced.
- [A second new operator](a-second-new-operator.md) bet 64 for `0100`, and backed up to S3 without leaving the machine.
- [A third](a-third-new-operator.md) took one cluster through every task, and `status` then vouched for too much.
- [Chaos](chaos.md), [faults on separate machines](faults-on-separate-machines.md) and [fuzzing](fuzzing.md).
- [How a run is judged](audit-and-drill-figures.md): the audit, and the report's definitions.
- [The tests that changed after `2920495c`](changed-tests.md): an independent verdict on each, and which are still weak.
- [Those that changed after `f1015449`](changed-tests-of-the-line.md): two of them hid a miss of time.
- [Checks that can fail](checks-that-can-fail.md): time in a drill's verdict, deadlines in the audit, and a real sync.
- [A shorter manual](a-shorter-manual.md): what was cut, where it went, and what a comparison with the longer one found.

**Speed**
- [Slabs](slabs.md): requests and records cross the core as bytes. [What each step gained](slabs-measured.md).
- [Garbage and cache misses](garbage.md): a book of 512 bytes, and memory that is used again.
- [Beside the loop](beside-the-loop.md): what folds, searches and volumes cost a funded bet, and how little could be saved.
- [CPU outside the core](outside-the-core.md): where each microsecond goes, and why the peak cannot reach 30.
- [What the fixes cost](what-the-fixes-cost.md): little at the peak or in a region's loss, and a longer wait in an overload.
- [What became of the bugs that were known at `2920495c`](what-became-of-the-known-bugs.md), with later finds and leads.
- [What the fixes after `2920495c` cost](what-the-money-fixes-cost.md): about 9% more CPU.
- [The baseline](baseline.md), and the same runs now.
- [A hundred million accounts](a-hundred-million-accounts.md): a table that never copies itself, and checkpoints that are folded as streams.
- [History, side by side](history-side-by-side.md): a backup is checked and restored on many cores, and what still bounds `backup` and `export`.
- [Even owners](even-owners.md): a new node takes its share and no more, and an operator may move a shard.
- [The near side](near-side.md): one round trip for a bet that enters away from its owner.
- [The log](log-storage.md) in segment files, and [the key index](key-index.md) in sorted runs, both against Pebble.
- [Volumes](volumes.md): old entries in compressed columns, boundaries that need no entry, and backups that are verified in one pass.
- [One planner for every copy](one-planner.md): files are joined by hash, and whatever cannot be kept must be given up by name.
- [Stores](stores.md): an archive in a folder or in S3 that needs no lock and no entry in the log, and says through what time it is whole.
- [Evicting volumes](evicting-volumes.md): stubs in place of old volumes, and reads of stores that no new bet waits for.
- [The thin index](thin-index.md): a pointer for each old market in place of its keys.
- [No index run of `2920495c` is trusted](runs-of-format-6.md): only the log shows what a merged one lacks.
- [Three limits of storage that stay](three-limits-of-storage.md): a volume that every copy has lost, a mount inside `data_dir`, and one stop.
- [What exactly-once cannot cover](limits-of-exactly-once.md): two runs look alike, and need opposite answers.
- [Why the promises of time have conditions](limits-on-the-promises.md): what it would cost to drop each.
- [A season](season.md): all of that at 30 and 300 million bets, what it mended, and what still misses.
- [Memory and history](memory-and-history.md): a filter for each open market, and reads that run beside the ledger.
- [Tallies](tallies.md): the newest record states what is left of a bet, or an account's total. They replaced [rows in the index](capped-markets.md).
- [Real storage on a simulated disk](simulated-disk.md): one file interface, one task runner, and no Pebble.
- [One hot market](one-hot-market.md): keys in groups, so that their cache misses overlap.
- [The tail at the peak](the-tail-at-the-peak.md): where each millisecond goes, and a disk that stops every ten seconds.
- [Old keys, and tables that grow at once](old-keys-and-growing-tables.md): the cliff in a long burst, and what a rebuild's donors really spent.
- [What bets leave over](what-bets-leave-over.md): catching up in a burst, a bounded turn, and a loss just after a cut.
- [Catching up at the peak](catching-up.md): a refused append passed for a queue, and a throttled one held a single read.
- [When a cut heals](when-a-cut-heals.md): stale bets arrive all at once, and each costs a read of the log.
- [Batching](batching.md): the cost is in events, not in bets. [Fewer wake-ups](wake-ups.md) replaced its pace.
- [The beat](the-beat.md): a bet waits only where it enters, and the loop reads its own sockets. [How many shards](how-many-shards.md): two for each node.
- [More than one core](more-than-one-core.md): a heavy turn's replicas are served side by side.
- [Sparing the witness](sparing-the-witness.md), [the length of the lease](lease-length.md) and [overload](overload.md), whose rule [credits](credits.md) replaced.
- [The API's cost](cost-of-the-api.md), [calls that travel alone](calls-that-travel-alone.md), [the client under
  stress](client-under-stress.md) and [links between nodes](links-between-nodes.md).
- [Stock clients](stock-clients.md): one call for each bet from net/http and grpc-go, and two costs that grew with the calls that were open.
- [Packet loss](packet-loss.md): a lossy link is striped over many connections. BBR was nearly as good.
- [The HTTP shortcut](http-shortcut.md) saved 1 ms, recorded bets that it should have refused, and is gone.
- [Streams that were reset](streams-that-were-reset.md): following RFC 9113, and not the library, where callers share a connection.
- [The cost of a call](cost-of-a-call.md): grpc-go against HTTP/2 of our own, and reading sockets at intervals. [Single calls and old keys](single-calls-and-old-keys.md) has what they cost on the big day, and why each connection keeps its goroutines.
- [The big day](big-day.md): a load that one machine can offer, and what it showed. [A lean load](a-lean-load.md) replaced its senders.
- [The big day on separate machines](big-day-on-separate-machines.md): does it hold when each node has its own? [A machine for each node](a-machine-for-each-node.md) asks again, and of more accounts and nodes. [The funded day](the-funded-day-on-separate-machines.md) finds how many it needs, and why a rebuild decided less.
- [Rests](rests.md): fewer turns while CPU is short, and what else ended the big day's collapse.
- [The start of a surge](the-start-of-a-surge.md): what a stream is promised, and a queue for reads.
- [The periods of turns](periods-of-turns.md): how a busy loop batches, and what else was tried on it.
- [The aide](the-aide.md): what a strained loop leaves to another goroutine, and a lane for each forwarder.
- [Asking refused writes back](asking-back.md), and what else we tried on a funded burst.
- [Where the time goes](where-the-time-goes.md) on the big day, phase by phase.
- [The line](the-line.md): where an excess waits, and what it replaced.
- [Equal shares](equal-shares.md): why the line no longer guesses which token is surging.
- [A line that fed itself](a-line-that-fed-itself.md): why only a flood is held tight, and what a long line multiplied.
- [Attacking the refusals](attacking-the-refusals.md): no answer was wrong, but a client with too many single calls open never hears another.
- [Places and turns](places-and-turns.md): what meters bulk changes.
- [The timer wheel and the protobuf shortcut](timer-wheel-and-protobuf-shortcut.md) gained nothing that a user would notice, and are gone.
- [Speed on separate machines](speed-on-separate-machines.md), [the release's runs](the-release-figures.md), [its manual's figures](the-figures-of-2920495c.md), and [earlier figures](earlier-figures.md).

## What is still weak or unproven

The bugs that are open are the [known issues](../docs/known-issues.md). These are the other weaknesses, worst first.

1. **[Generations, salvage and the floor](one-history.md) are young.** Most of [the bugs that could lose a bet](bugs/README.md#lost-data-and-wrong-answers) were in what they replace, and independent attacks have kept finding faults around them.
   The latest found that `mend` trusted a damaged backup, and that a salvage could delete the last copy of volumes which it gave up. Those are mended.
   Spin leaves out the hash chain, a second salvage, and swaps in a generation's first epochs. Where every disk in reach is old, no node can tell.
2. **The tests miss more than they should.** Readers of the source found most of [the bugs](bugs/README.md), which every test had passed. [Large searches](searches.md) of the simulator have each found a few violations, and it
   does not run the gateway, the feed or real connections. Bugs that were planted blind [often survived](simulation.md).
3. **Slow things are borne, but that is new,** and several known issues are about them. On starved cores, [one check](third-check.md) waited 16 s, which was never reproduced. A disk that is slow only in bursts has its shards moved back and forth.
4. **In a burst beyond capacity, bets wait for seconds, and funded ones [for over ten](bugs/a-funded-backlog-is-not-worked-off.md).** At full scale [the big day](where-the-time-goes.md) misses its limits on time, on one machine and [on separate ones](a-machine-for-each-node.md). Single calls at twice their capacity wait over a second to be refused, and moved two shards in one run of four. [What remains](the-start-of-a-surge.md#where-the-rest-of-the-distance-lies).
5. **Markets that stay have passed 250 ms for a second** on separate machines: [while a cut lasts](a-region-that-lags.md#on-separate-machines) (up to 365 ms), when it heals (308), and on busy machines whose clients do not route
   (293). So they did in the outside check, in a region's loss at the peak on 12 cores (291). One call for each bet needs [two to seven times the CPU](cost-of-a-call.md) of a stream.
6. **With one witness node, a restart during a region's outage needs an operator.** So does a bad disk that meets a power cut. That is the price of trusting no disk.
7. **[The archive](stores.md), [eviction](evicting-volumes.md) and [funds](funds.md) are new.** We have audited [300 million bets of history](season.md) once, and not years of them. A storm of old retries delays new bets by more than its limit. A market that is never closed keeps about 4.5 bytes of memory for each of its bets, [up to a bound](bugs/markets-without-bound.md).
8. **A market with `maxLiability`** costs its owner twice the CPU a bet, and beyond 6 million accounts [a read of the disk](tallies.md) for each that returns.
9. **[An upgrade](upgrades.md) cannot be taken back** once the last node has it. The one from `2920495c` replays each node's whole log.
10. **A node that is cut off honours a revoked token** for local reads, for a minute. An empty one honours any token of its configuration until it joins, so `token revoke` fails while a node has the hash. Nothing is limited by address.
11. **Never run for real:** arm64, the unit on a machine that boots with systemd (only [in a container](packaging.md)), the dashboard in Grafana, and any network or disk but rented virtual ones.
12. **Seen by [the outside check](../test/promises), and traced only in the simulator.** [Busy machines miss the limits on time](bugs/busy-machines-miss-the-limits.md), and the witness stands in too often when 1% of packets are lost.
    The fixes for sites that are 600 ms apart were not tried on that check's seeds 3901072639 and 3938847871.
