# Checks that can fail

2027-01-05. This stands. It overtakes parts of [how a run is judged](audit-and-drill-figures.md).

- **Decision.** A drill fails any wait of over 10 s during which its shard had a safe majority, and works out from its own faults when that was.
  Deadlines, real syncs and the feed between nodes each have a test that a planted bug fails.
- **The number.** With a lease thirty times too long, bets waited 13 s and the drill said "no promise was broken". Of four planted bugs, the tests caught one.
- **Price.** The drill has a second definition of a safe majority to keep in step with the promises. A request that is never answered no longer fails a drill if no majority was left.

## The problem
A review of 26e6541 planted four bugs, and gave us the figures above. It also found that no load had ever sent `notAfter`, and that `make test` needed root and took
9 minutes on two quiet cores. All other figures here are our own.

## When may a bet wait?
- **Fail every wait over 10 s.** Not built. A trace that kills a region and the witness would fail a cluster that did right to wait.
- **Ask the nodes.** Not built. Each replica says what it waits for, but a shard that is stuck by mistake says so too, and would excuse itself.
- **Mark the faults that must be survived.** This is what `chaos` had, for one kind of episode. It cannot judge a `faults.csv`. It stays, because it also asks that
  every shard takes a bet *before* the fault is mended, which a wait of just under 10 s would not show.
- **Work it out from the faults.** Chosen. The drill knows which processes run, which links are cut, and which disks it spoiled. One thing cannot be known from outside:
  when a restarted voter has caught up. A fixed allowance would be wrong for a wiped node at the peak, so the drill takes the replica's word. A replica that never says so
  fails the drill anyway, since the cluster is never redundant.

A wait counts only for its longest unbroken part with a majority. So faults that come and go every few seconds cannot add up to a failure, and a stall of 9 s between
two such faults goes unseen here. The simulator's matrix has the tighter limits.

The 400 ms and the 250 ms fail only with `--strict`. CI does not use it, because it would time the machine.

Holding the report against its definitions found two wrong figures. `recovery_s` included the time until a sparse trace next bet on a shard that had moved. And `bets` was
the ledger's count less the keys that the audit resolved, which counted a key twice if two of its requests were unanswered. It now counts the distinct records in the load's own answers.

## Deadlines
A record's time is the later of the owner's clock and the record before it. So the audit had excused a late bet whenever its record repeated the time before it. But a batch has one
reading of the clock, so on a busy market that is most records. A repeated time can be ahead of the owner's clock only by as much as two clocks differ, which the audit is
told already, as `--skew`. That is now the whole excuse, and in a drill it is zero.

The load draws each deadline from 0.1 ms to 1 s, evenly over the powers of ten. A fixed one would be always met or always missed, depending on the machine.

We did not compare deadlines with the time at which the client sent the bet. That would catch an owner that stamps a false time, but an owner that is paused between reading its clock and deciding does so honestly.

## A real sync
A killed process leaves the page cache as it was, so every test of real processes passed with `fdatasync` replaced by a write-back.
- **Counting calls under strace** shows that a node syncs, and not that an answer waits for it. Not built.
- **A seccomp filter that fails the call,** on one thread. It needs no privilege and takes 10 ms, so it is in `make test`. It covers only the adapter for files.
- **Holding every sync up for a second, with strace,** in two sites of the three. No answer may come sooner. A busy machine can only make it later, so this is the one kind of timing that is safe to
  assert. With the bug, answers came in 9 to 14 ms. It is in `make test-long`.

## The planted lease
On the same day the default lease fell from 400 to 200 ms. Thirty times that is 6 s, which the new verdict passes. With `--lease 400ms` it fails, for a wait of 12.9 s.
`TestNoPromiseOutlastsTheConfiguredLease` reads each replica's promise instead, and needs no clock.

## A test that failed on busy cores
`TestPausedOwnerWakes` passed 24 runs beside 8 spinning processes on two cores. We guessed at the gateway's time-outs running out during the pause, which was wrong. Beside 16, and with the
nodes at a lower priority, it failed 3 runs in 16. The waking owner took over 100 ms to reach its queue, and refused the next call with `resource_exhausted`: "too many requests are waiting".
There were ten, and the cause was that its lease had run out. The test was right to expect `unavailable`. A replica that has no owner now says that, and the unchanged test passed 28 runs of 28 in the same conditions.

Running CI over and over on a crowded machine found three more, each in a test's set-up and not in an answer.
- Two assumed that nothing goes round a cut. One wanted the witness to stand in, though a detour had made that needless. In the other, a bet that was meant to be lost
  took a detour between the test's three cuts, waited in a link, and arrived at the heal. A sleep of 400 ms between the cuts reproduced that every time.
- One failed the same node three times, and then waited a minute for its shards to come home. That wait doubles with each relapse, by design, up to 48 s.

## Time
`make test` took 340 s at f78492b, as an ordinary user on two quiet cores with empty caches: 118 s to fetch, compile and lint, and 163 s for `test/e2e`. It is bound by CPU. The saving came from moving 1,900 of the
simulator's 2,000 seeds to `make test-long`. The race detector, too, now gets 100 seeds: a seed runs on one goroutine, so more of them have nothing more to race with.
It had grown to 529 s by f39fe68. The fourteen slowest tests of `test/e2e` then moved to `make test-long`, and stayed in `make race`. That left 417 s, with empty caches on two cores of a busy machine.

CI had taken 1,335 s, one step after another. It now runs four lanes side by side, each pinned to cores of its own, since a search that shares cores with a cluster makes its leases lapse. With fewer than 16 cores they take turns.
Whole runs took 781 and 796 s, on 32 cores that other work kept busy. We have not timed it on a quiet machine, or on a small one.

By `a162e397` a run took 36 to 50 minutes. The simulator's long tests ran in the lane of real clusters, on the same cores, and the fuzz targets and the models waited for that lane to end.
Those tests are now in the simulator's lane, and a waiting lane starts on whichever cores come free first.

## Decide again if
A drill excuses a wait that an operator would not, or a scenario changes members during a fault: the drill knows only each shard's latest voters.
