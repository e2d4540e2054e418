# Slow is not dead

2027-01-04. The leases, the time-outs and the second clock stand. The watch on a slow disk was **replaced** by [one view of each peer](one-view.md), which also does what "Not done" lists.

- **Decision.** Leases and time-outs follow what is measured, and back off. A node blames nobody for time in which it did not run itself.
  A node whose disk is far slower than its peers' hands its shards over.
- **The number.** With every node running a tenth of the time, 0ee9350 held 98 to 145 elections in 14 s. Now it holds none.
- **Price.** For some seconds after a late round of renewals, a failover may take up to 2 s to begin, and not 0.4 s.

## The problem

Every time-out was a constant, chosen on healthy machines. The figures for 0ee9350 are its review's. Our first two are single runs, on one busy machine.

| What happens | 0ee9350 | Now |
| --- | --- | --- |
| The witness syncs in 260 ms, and North dies | No owner, ever: 112 bids in 30 s | An owner after 1.6 s |
| Every node runs a tenth of the time | 98 to 145 elections in 14 s | No election |
| The hot owner's disk does 100 operations a second | p99 of 4.0 s. Nothing moves | It hands over within 3 s, and p99 returns to about 50 ms. Seen [on separate machines](#a-slow-disk-on-separate-machines) |

## What it took

**A campaign waits for the disks.** A vote needs two syncs in a row, the candidate's and the voter's, and a campaign lasted 300 ms. Reports now carry
each replica's sync time, the campaign allows for those, and it doubles after a failure. A vote's promise lasts as long as the campaign. Otherwise the
winner's lease would have run out before it had won.

**A stall is no write finishing,** and not one write taking long. A disk that is working through a backlog is making progress.

**The lease grows.** Each renewal asks for twice the longest recent wait between confirmed renewals, from 400 ms ([now 200](lease-length.md)) up to 2 s. We did not simply
lengthen the constant, because [every failover would pay for that](lease-length.md).

**A lapsed lease can come back.** Growth alone is too late for the first stall. But a majority that accepts a renewal has not begun a newer epoch, so an
owner may wait for one, as long as it decides nothing meanwhile. It waits for half a lease.

**A second clock.** When all nodes are starved together, each wakes to find the others "silent", though their messages are in its socket. So silence is
measured in *awake* time, in which a gap between turns counts for a quarter, and at most 60 ms. Leases and promises stay on the real clock, since safety needs that.

**A slow disk steps aside.** A node compares its sync time with the median of its peers', so when every disk is slow, nothing moves. It writes as much
as a follower as it did as an owner, so giving up its shards does not make it look well, and it does not flap.

## Why it is still safe

A voter forgets its promise when it restarts, and its promise at boot is only 400 ms. But it does not vote until it is vouched for, which takes a
renewal that was begun after the boot, and no renewal asks for a promise that ends before the last one's. A unanimous election includes the old owner.
A recovery includes neither, so it waits out the longest lease after a boot. [growth.pml](../model/growth.pml) checks the first of these, and finds two
leases if any of four rules is taken out.

The referee's "one lease at a time" had to change, because a lapsed owner now lingers. It used to forbid any leader beside another's valid lease. It now
forbids a leader of a *newer* epoch beside an older epoch's valid lease. What it newly allows is an old leader with no lease, which decides nothing.

## Wrong guesses

- **One second was too soon to call a disk slow.** On a machine with 300 runnable threads and one shared disk, a healthy node gave its shards away. It is now 2 s.
- **Thirty seconds was too long to stay slow.** The simulator requires shards to be home within ten of the last fault.
- **A campaign had no longest time.** After a stall of seconds, a split vote lasted for over ten. Two seeds in 8,000 found it. It is now at most 2.7 s.
- **A gap counted for only 20 ms.** A starved region then needed ten turns to notice that the owner was dead, and went on extending its promises. Chaos found that it did not take over in 10 s.
- **Readings of other clocks aged by awake time,** and that gave a wrong answer, in one seed of 200,000. An owner whose two clocks jumped an hour together got its lease back at once. Its old readings
  of the others had jumped with it, so it rejected a timely bet as too late. They age by the monotonic clock again.
- **`recover` said its piece once.** An owner that hopes for its lease ignores the permission, and so do its followers, for as long as 1.5 leases. The command now repeats it.
- **The witness stood before a resting replica.** Elected with a trimmed log, it could give a majority nothing, twice in a row. A replica in a region now always comes first.

## A slow disk on separate machines

In [the setting](packet-loss.md#the-setting) of the runs with packet loss, at the peak, one disk was capped at 100 operations a second for about 50 s. A sync then took 110 to 150 ms.
The goals were a p99.9 under 400 ms from 3 s on, and at most two moves for a shard. Both were met. Each cell lists one run at `ef3477a` and one at `0b196d8`, and there were no others.
All passed their audits. We count in whole seconds, so "from 3 s on" begins up to a second early.

| The slow disk | p99.9 from 3 s on, ms | p99.9 from the start, ms | The slowest bet, ms | Moves of a shard |
| --- | --- | --- | --- | --- |
| The hot owner's | 168, 180 | 221, 231 | 279, 329 | Two: away and back |
| A follower's, in the other region | 123, 155 | 275, 199 | 469, 271 | Two: away and back |
| The witness's | 76, 63 | 74, 62 | 129, 111 | None |

The slow node's eight shards moved to its neighbours, and came back only after the load had ended. No other shard moved. The witness writes almost nothing while both regions are
healthy, so its row shows little. We did not slow its disk while it stood in.

## Not done

A node that is short of cores, but whose disk is fine, does not step aside: its owners only get longer leases.

A disk that is slow only in bursts, with idle time between, counts as well again each time: five bursts 9 s apart moved a shard ten times, in the simulator.

`drill chaos --seed 30` slows South to a tenth and then kills North. Its two replicas split the vote until head starts were measured in awake time too. It now passes, but bets wait up to 11 s.
