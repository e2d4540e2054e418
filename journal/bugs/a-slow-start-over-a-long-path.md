# A region that is 900 ms away and a little behind needed over 10 s to take over

**Mended.** Bets waited for up to 14 s, and then went on. Nothing was lost.

## How it showed
In the simulator, in a search for relatives of [another stall](a-restarted-voter-hides-the-distance.md). South's round trip to both other sites grew to 900 ms, and North died 3 to 20 s later.
After 40 s, or at 600 ms, bets waited for under 6 s. With a `lease` of 2 s, waits of up to 16 s were seen.
We then played 84 cases with that lease: North dead, paused or wiped, and restarts in each site, 3 to 60 s after the links grew. Bets waited for over 10 s only if North's log was gone within 9 s, and the two cases that we traced had the cause below. No other wait reached 9 s.

With real nodes, a tester of the core and the outside check each saw keys stay in doubt for 12 s, in seed 3149938887: the regions were 600 ms apart, both had restarted, and `stand_in_after` was `never`. Six more runs passed.
Resolves were refused in the last seconds. The simulator shows such refusals for the cause below. We did not confirm that those runs had the same.

In seed 4087176149 of the outside check only the witness was 600 ms away. South was paused for 3.7 s while North restarted on old disks. South's new owner then committed nothing for 4.85 s, and held
an election by everyone. A key was in doubt for 11.75 s. That fits a slow start towards the witnesses, which we did not confirm either.
With the regions 600 ms apart and the witness 150 ms from each, a pause of South for 2.5 s alone kept a key in doubt for 12.1 s. That was one run, on two shared cores, and may have had [another cause](a-witness-is-elected-again-and-again.md).

## Cause
A path whose round trip has just grown is presumed narrow, so South is throttled and falls a few seconds behind. The witness then has the longest log, and is elected to pass it on.
Its throttle starts from one entry and doubles with each round trip (`core/shard/throttle.go`). For 84 entries that took 8 s.

## Fix
The throttle treats distance [as it treats a slow disk](a-slow-start-on-a-slow-disk.md). If the link is far, and its round trip explains the time that an append took, the window is at least 4 KiB and grows up to eightfold. So do the reads of old entries.
A link counts as far only once it has been long and without a queue for 2 s, which keeps a thin one out.
In 24 runs, with North dead 3 to 15 s after the links grew, 13 had stalled for over 10 s, and the worst for 12.4. Of the first 12 none now does, and the worst stalls for 8.5 s. We did not play the outside check's seeds again, nor the longer lease.

Two earlier attempts failed. To grow the window faster whenever a round trip was over 500 ms left a wait of 9.5 s, and on a thin link a long round trip is a queue.
To take resolves whatever the backlog, [as beside a slow disk](slow-disks-prolong-the-doubt.md), had no effect while the path was presumed narrow.

## Test
`TestARegionTakesOverJustAfterItsLinksHaveTurnedLong` and `TestALongPathTakesTheResolvesOfAFailover`.

## Cost
A far link that is also thin may be sent one append that takes up to 4 s.
