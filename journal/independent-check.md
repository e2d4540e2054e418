# An independent check

Our own tests share our blind spots. So Homeward was checked from outside, with the binary and the documents but no source.

## How
The checker wrote its own client: JSON over HTTP, and stock grpc-go with reflection for the stream. It recorded every attempt
on 302 markets, one taking 30%, with duplicates in both regions, resolves racing bets, conflicting terms, suspensions, limits
and deadlines. Afterwards it sent the keys again in both regions, read the ledger through every regional node, and replayed it
by its own rules. It caught all 16 errors that were planted in its histories.

The faults were kills, pauses, slow links, one-way and total cuts, failing writes, a spent witness budget, and disks wiped,
rolled back, truncated, holed or with one bit flipped, on several shapes of cluster, with 240 random steps besides.

**46 runs and 11.1 million requests: 37 passed, and 9 failed.** No run saw a duplicate, a changed record, a stale owner
read, a wrong decision or wrong money. Keys in doubt were final within 5.1 s at worst, and markets that did not move kept
a p99 of 119 and 123 ms. All nine failures broke one promise: that acknowledged bets survive bad disks in one site at a time.
It did not check peak throughput, p99.9, clock faults or real power loss.

## What it found

**1. A damaged disk counted as a copy.** It killed North, flipped a bit in an old segment, started North, waited until
`status` said "every copy", and wiped South. About 140,000 acknowledged bets were lost. A boot read only the newest segment,
and the scrubber waited a minute, read 4 MiB/s, and told `status` nothing. Our tests had damaged disks so heavily that the
boot noticed, or had read every entry back themselves.

Now a node reads back its whole log at once after boot, at up to 400 MiB/s in steps of 1 MiB, and is no copy until it has. We did
not make the boot wait for that: a restart would then take longer the longer the log. Later passes run at 16 MiB/s, 2 s
apart, and take in the newest segment. A node also stops to repair as soon as damage is found; an idle one used to wait for its
next write. These rates are chosen, not measured.

**2. "Every copy" was said over empty disks**, in 7 of 8 wipes, for about 0.1 s. Once, wiping the other region on that word
destroyed the whole ledger. `status` repeated each owner's word, which is up to 100 ms old and cannot know of a restart that
it has not heard of. Now each node must say for itself that its replica is vouched for and its disk verified. The API's
`redundant` is held against the followers' pulses too, but can still be stale, and the schema says so.

**3. One bad bit cost every shard on the node.** With finding 1, 17 and 48 of 48 shards stopped, where one was damaged. A repair
took the whole log back to the first bad frame. Now, if the seals are sound, each entry of the damaged segment is held against its
own checksum. Only a replica with a bad entry goes back, to its entries and state from before that frame, and only it
is amnesiac. The segment is not rewritten, since a patched frame would pass for a true one in a later repair. The newest head names it
as scarred, and it is checked entry by entry from then on.

Damage that cannot be pinned down still takes every shard back, and to the oldest scar if there is one. A replica still gives up
its sound entries after a bad one, so rot in the *last* copy of a shard still loses those.

**4. `homeward dev` was silent while its shards waited**, and `status` and `recover` could not find it. It now says why they
wait, and both reach it meanwhile.

**5. Smaller surprises.** There was no `--version`, some messages misled, and no page said that epochs jump to the wall clock
after `recover`. The flag is there, the messages are reworded, and [the operator's page](../docs/recovery.md#generations) explains the jump.

## Afterwards
The checker's scenarios, unchanged, against the fixes for 1 to 3:

| Scenario | Before | After | Requests after |
| --- | --- | --- | --- |
| A bit flipped in a stopped region, then the other wiped (3+3+1 nodes) | Failed 2 of 2 | Passed | 205,490 |
| The same, with one node a region | Failed 2 of 2 | Passed | 205,162 |
| The same, with one shard a home | Failed 1 of 2 | Passed | 213,672 |
| A bit flipped under a running node | Failed 2 of 2 | Passed | 294,790 |
| One region wiped, and the other as soon as `status` allows | Failed 1 of 3 | Passed 3 of 3 | 41,567 |
| Eight wipes of the witness, with each claim of `status` checked | Failed 1 of 1 | Passed | 26,455 |

One more run of ours went beyond the promise: it flipped a bit in North and wiped South at the same time. One shard of 48
stopped. But so did only one on the build before, so that run is no evidence for the third fix. `TestABadEntryCostsOnlyItsOwnReplica` is.

## The whole check again
Commit `fb6d69a`, built from a clean archive. The checker was unchanged, and each scenario ran once, two at a time on
rented 8-core VMs, each cluster on its own machine's loopback.

**All 23 fault scenarios passed, with 4,428,358 requests. The script of API probes failed.**

| Scenario | Requests | Scenario | Requests | Scenario | Requests |
| --- | ---: | --- | ---: | --- | ---: |
| `region` | 274,614 | `trap` | 228,592 | `full` | 92,551 |
| `cuts` | 260,733 | `chaos` | 242,001 | `cold` | 204,879 |
| `disks` | 146,376 | `chaos1` | 228,182 | `cold2` | 205,090 |
| `standin` | 169,906 | `chaos3` | 200,270 | `stale` | 14,325 |
| `copies1` | 298,091 | `index` | 262,453 | `budget` | 121,528 |
| `wit3` | 190,815 | `rot` | 306,251 | `spent` | 235,533 |
| `never` | 132,013 | `latent` | 211,193 | `claim` | 23,118 |
| `tiny` | 87,171 | `liverot` | 292,673 | | |

`cold`, `cold2`, `latent`, `liverot`, `stale` and `claim` are the six that had failed.

**The failure.** The 41st of 77 probes sends a bet of 3 MB, where 64 KiB is allowed. Its connection was reset while it was
still sending, so it never saw `invalid_argument`, and the script ended there. We did not run it again for a pass. Sent
200 times, that request lost its connection 9 times on this build, and once on the build that was first checked. The other
answers were all HTTP 400. The likely cause is that the gateway stops reading at the bound, and closes the connection with the
rest unread. No bet is at risk, but such a client may take a request that can never succeed for one to retry. A copy
of the script without that probe passed the other 76. The gateway now reads and drops up to 16 MiB more before it answers.
After that, 200 of 200 such requests got `invalid_argument`, and the unchanged script passed all 77 probes.

## A second reading of two changed checks
Someone who had made neither change asked whether each could hide a violation.
- **The store's test of damage to any file had gained in one way, and lost in another.** Since `b510a15` it requires that damage
  is found with no read. Since `06524c5` it accepts a partly damaged disk, if exactly the replicas that lost something say so.
  But a new incarnation had to outlast further writes and a crash, and that admission did not. A planted bug, which forgot
  it at the replica's next write, passed every other test of the `store` package. The test now requires it, and catches that bug.
- **The audit's bound on pages (`709afdc`) hides nothing.** It delays reads, and skips none. A wait that is cancelled fails the audit.
- **`--patience 5m` cannot hide a wrong or missing record.** Only a read that failed, or whose replica was behind, is tried
  again, and a region that never serves it fails the audit. It does forgive five minutes of lag or refusals instead of one. So
  those audits say nothing of how soon a region catches up. At any patience, each page comes from one copy in each region.

## On the final code
The whole check was run once more, unchanged, on `f9bfb03`, after the last fix. All 23 scenarios passed, with 4,381,886
requests, and so did all 77 probes of the API.
