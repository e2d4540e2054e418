# The journal

One page for each decision: the problem, what we tried, the numbers, and what we got wrong. Each opens with whether it stands, and then the
decision, the number that settled it and its price. Figures are our own
measurements unless a page says otherwise. The results as they stand are in [docs/performance.md](../docs/performance.md).

**What it promises**
- [Durable in both regions](durable-in-both-regions.md): while one is dead, the witness holds the second copy.
- [Ownership](ownership.md): leases over Raft, why the library stays, calls that wait where they arrive, and one cure for every bad disk.
- [A failover inside the 400 ms](failover.md): votes count as acknowledgements, and the first batch follows the grant.
- [A second ledger](a-second-ledger.md): a disk that has lost data does not count after a power cut, and `recover` says what it may lose.
- [One view of each peer](one-view.md), and one way to reach it: a slow part is never worse than a dead one.
- [A path that cannot carry the load](congestion.md) is left to the log, one append at a time.
- [Slow is not dead](slow-is-not-dead.md): leases and time-outs follow what is measured.
- [When a shard goes home](going-home.md): only a return that fails doubles the wait. [What the matrix still missed](what-the-matrix-missed.md), and twelve rules that were tried for it.
- [A region that lags](a-region-that-lags.md) may fall only 3 s behind, unless it is slow or dead.
- [Two broken promises](two-broken-promises.md): a lease across a swap, and a witness that was given up.
- [Wall clocks](wall-clocks.md): a deadline is judged only by a clock that a majority agrees with.
- [A market's time](decided-at.md) never runs backwards, and one wild clock harms little.
- [A reopen names its version](stale-reopen.md), so that a delayed one cannot undo a later suspension.
- [Suspending everything](suspending-everything.md): a list, and ordinary suspensions with a mark by which they are reopened.
- [Room in the escrow](escrow-reserve.md): half of it is reserved, so that one huge bet cannot block a market.
- [Changing the cluster](changing-the-cluster.md): a registry with no consensus of its own, and replicas that lie dormant.
- [Upgrades with no stop](upgrades.md): one version in the registry, raised once every node speaks it, and a lease that nodes need not agree on.
- [Something to install](packaging.md): one Go program writes the archives, packages and images, and the package restarts nothing.
- [Behind HAProxy](load-balancer.md): calls go to their market's home, and a short time-out turned a failover into an outage.
- [Repairs and full disks](repairs.md): bad entries are fetched from peers, a bad index is rebuilt in use, and every disk has a reserve.
- [Security](security.md): tokens in the registry, certificates that change in place, and what TLS costs.
- [Hostile clients](hostile-clients.md): every byte that a client holds is charged to its token, which may hold only as much as it leaves free.
- [Real memory](real-memory.md): what the libraries allocate is bounded first, and a guard measures the rest with the heap profile.
- [Floods on the peer port](peer-port-floods.md): stalled handshakes are evicted, and never make a peer wait for room.
- [The feed, and backups made from it](feed-and-backup.md): a cursor into every log, and what its readers cost the bettors.
- [Funds](funds.md): debit first, owners that sweep, and marks in place of a filter of each statement's keys.
- [Paying out and voiding](paying-out.md): jobs that keep no state, and send nothing unless all of it can be paid.
- [Funds in the API](funds-in-the-api.md): one bulk form for every write, one check before the node, and when a funded bet is hedged.
- [A closed cut](closed-cut.md): a restore trims a backup until no record lacks what it follows from, and the same cut proves the books.
- [The SDK as a module](sdk-module.md), with none of the server's dependencies and none of the load's transports.
- [The console](console.md): how one node sees the whole cluster while part of it is dead, and says when it cannot.
- [One diagnosis](one-diagnosis.md) for the status and the console: every trouble with its cure, and what one more failure would stop.

**Whether it keeps those promises**
- [The node as one machine](one-machine.md), so that the simulator can run all of it, and no turn reads a disk.
- [The parts of a replica](parts-of-a-replica.md): each is the only writer of its state, and the move kept every seed's hash.
- [The simulator](simulation.md): what it found, and the bugs planted to test it. The exhaustive model is in [model/](../model).
- [Money in the simulator](money-in-the-simulator.md) is judged as it is written, and showed two faults of routing that plain bets had hidden.
- [Was the operator needed?](was-the-operator-needed.md) The referee works that out, and a fifth of the recoveries were not.
- [Six seeds](six-seeds.md): four stalls of the node's, two of which a change to the simulator had hidden, and two false alarms.
- [The matrix](matrix.md): every lasting fault, alone and in pairs, with a limit on time. The node of the day failed three cells in ten.
- [How a run is judged](audit-and-drill-figures.md): the audit, and the report's definitions.
- [Auditing funds](auditing-funds.md): a statement is one more book, most are read from the feed, and the audit takes half the memory.
- [Checks that can fail](checks-that-can-fail.md): time in a drill's verdict, deadlines in the audit, and a real sync.
- [What `make test` leaves to CI](make-test.md): on two cores it is bound by CPU, so lint and the long clusters have steps of their own.

**Speed**
- [The near side](near-side.md): one round trip for a bet that enters away from its owner.
- [The log](log-storage.md) in segment files, and [the key index](key-index.md) in sorted runs, both against Pebble.
- [Memory and history](memory-and-history.md): a filter for each open market, and reads that run beside the ledger.
- [Capped markets](capped-markets.md): each account's liability is in the index, so new accounts neither fill a node nor are refused.
- [Real storage on a simulated disk](simulated-disk.md): one file interface, one task runner, and no Pebble.
- [One hot market](one-hot-market.md): keys in groups, so that their cache misses overlap.
- [The tail at the peak](the-tail-at-the-peak.md): where each millisecond goes, and a disk that stops every ten seconds.
- [When a cut heals](when-a-cut-heals.md): stale bets arrive all at once, and each costs a read of the log.
- [Batching](batching.md): the cost is in events, not in bets. [Fewer wake-ups](wake-ups.md) replaced its pace.
- [More than one core](more-than-one-core.md): a heavy turn's replicas are served side by side.
- [Sparing the witness](sparing-the-witness.md), [the length of the lease](lease-length.md) and [overload](overload.md).
- [Near capacity](near-capacity.md): where late bets wait, six faults in the rule for load, and credits that did no better.
- [The API's cost](cost-of-the-api.md), [calls that travel alone](calls-that-travel-alone.md), [the client under
  stress](client-under-stress.md) and [links between nodes](links-between-nodes.md).
- [Stock clients](stock-clients.md): one call for each bet from net/http and grpc-go, and two costs that grew with the calls that were open.
- [Packet loss](packet-loss.md): a lossy link is striped over many connections. BBR was nearly as good.
- [The HTTP shortcut](http-shortcut.md) saved 1 ms, recorded bets that it should have refused, and is gone.
- [The timer wheel and the protobuf shortcut](timer-wheel-and-protobuf-shortcut.md) gained nothing at a steady load. The shortcut is gone, and a surge brought the wheel back.

**Records of runs,** in [runs/](runs). They decide nothing, and each is true only of the commit that it names.
- [Searches of the simulator](runs/searches.md): each large run of seeds, and what every failure was.
- [An independent check](runs/independent-check.md), made without the source. It found two ways to lose bets.
- [A second one](runs/second-check.md), of the feed, backups, tokens and changes. It found a good token refused for good.
- [The final check](runs/final-check.md), at the peak, on one machine and on several. No bet was lost; some limits on waiting were missed.
- [A third check](runs/third-check.md), after routing. No answer was wrong; on starved cores, one run missed the 10 s.
- [The last check](runs/last-check.md), at the peak with funds, on one machine and on several. No bet or money was lost; one read named the wrong epoch, and three stalls passed 10 s.
- [A new operator](runs/a-new-operator.md), with only the documents, lost a bet to a copy that was never synced.
- [A new user of funds](runs/a-new-cashier.md) closed a market with a void that was refused, and lost a market's rule in mid-upgrade.
- [Chaos](runs/chaos.md), [faults on separate machines](runs/faults-on-separate-machines.md) and [fuzzing](runs/fuzzing.md).
- [Funds on separate machines](runs/funds-on-separate-machines.md): two power cuts everywhere and a restore, after which the books balanced.
- [A hostile review of funds](runs/review-of-funds.md): one stopped shard stopped the payouts of healthy ones. 33 of 43 planted bugs were caught at once.
- [A hostile review of the rest](runs/review-after-funds.md): old disks in every site, a throttle that never ended, and a window that stayed shut. 11 of 34 planted bugs were caught at once.
- [The baseline](runs/baseline.md): the plain version of each choice.
- [Speed on separate machines](runs/speed-on-separate-machines.md), and [earlier figures from one](runs/earlier-figures.md), etcd's among them.
- [The last runs on separate machines](runs/last-on-separate-machines.md): nine first losses of a region, bad links, a slow disk and twenty minutes of the peak. One run of nineteen, from a stock client, missed its aim.

## What is still weak or unproven

Worst first.

1. **Funds are young, and the tests miss more than they should.** Of bugs that reviewers planted blind, the tests caught [33 of 43](runs/review-of-funds.md) in the money's path at the first try, and [11 of 34](runs/review-after-funds.md) elsewhere.
   Each outside check has found something that the simulator had not. It runs neither the gateway, the feed nor real connections, and never stops a node inside a turn.
2. **Changes of members under bad disks are young too.** Three ways for former voters to begin [a second ledger](a-second-ledger.md) were found
   and closed. Spin now covers that guard and retiring, but with each election as one step, and not the near side's partners.
3. **A slow part can still be worse than a dead one.** A starved node or a thin link costs [up to 4 s](runs/last-check.md) before it is gone round, where a death costs 0.4. If only such a part completes the majority, bets can wait
   far beyond 10 s: 43 pairs of faults in [the matrix](what-the-matrix-missed.md) do, and 84 miss some limit with funded bets. On busy machines, a return under packet loss [once stalled the hot shard](runs/last-check.md) for 11 s, and its fix rests on reading the logs. A wiped replica of that shard once all but failed to catch up, which is not mended.
4. **Overload is borne, with a long tail.** In [a surge](near-capacity.md#the-last-timing) on four cores p99.9 is 0.7 to 2.1 s, bets may be refused for ten seconds after it, and in one run of three owners changed.
   Even 150,000 a second on those cores passed 400 ms in two runs of six.
5. **One JSON call for each bet costs over three times the CPU of a stream.** On one machine the peak and a storm of retries do not fit, and [bets wait for seconds](stock-clients.md#on-one-machine). Most users will begin with such a client.
6. **A failover has no slack.** p99.9 around a region's loss [passed 400 ms](../docs/performance.md#failures-at-the-peak) in three runs of twenty, and mostly does on separate machines.
   Markets that stay can pass 250 ms for a second: for [the outside client](runs/last-check.md) they did in most runs, reaching 659 ms on separate machines.
7. **With one witness node, a restart during a region's outage needs an operator.** So does a bad disk that meets a power cut. That is the price of trusting no disk. Late word of a rollback [can still cost one needlessly](runs/searches.md).
8. **Money has sharp edges.** A void is safe only once the market's other payouts have stopped. After `recover --accept-loss`, `books check` cannot see a lost deposit or withdrawal. Credits may spend a full disk's reserve.
   In mid-upgrade, a node from before funds [drops `fundedOnly`](runs/a-new-cashier.md) from a market that the SDK or the API creates.
9. **An entry that has rotted in every copy stops catch-up there.** The log after it is kept, but no command skips the entry.
10. **History only grows.** There is no archive, a new replica replays everything, and a node keeps the logs of replicas that have
    left it. We have run 300 million bets. A market that is never closed keeps about 4.5 bytes of memory for each of its bets.
11. **There is more to learn than before.** The round that was to replace cures with a few rules ended with [as many named durations](one-view.md#what-it-retired) and more terms. With funds, the code grew from 57,000 lines to 78,000.
12. **A market with `maxLiability`** costs its owner four times the CPU a bet, and [a read of the index](capped-markets.md) for an account that returns after leaving a node's cache of 262,144. A starved owner of a hot one may still fall seconds behind.
13. **[An upgrade](upgrades.md) cannot be taken back** once the last node has it. It has been run across two changes of protocol, and CI's older release is only a stand-in.
14. **A node that is cut off honours a revoked token** for local reads. Nothing is limited by address.
15. **Never run for real:** arm64, the unit on a machine that boots with systemd (only [in a container](packaging.md)), the dashboard in Grafana, and any network or disk but rented virtual ones.
