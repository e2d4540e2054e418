# An order of boots

This stands.

- **Decision:** a boot's number begins with a count. A node keeps the highest that it knows of each peer, and refuses any lower one.
- **What settled it:** independent tests forked the ledger through each of four designs that listed ended boots. Every list had a bound, and so could be made to forget.
- **Price:** a node whose disk and clock are both behind starts twice. A stray start of a replaced machine that peers can reach costs the node about 3 s and a restart, after which a majority must vouch for it.

It retires four lists for each peer, the exchange that proved which boot was later, the guess from clocks at whether two machines had run side by side, and the exit of a refused process.

## How it works

The count is the wall clock in sixteenths of a second, or one more than the disk's last, whichever is higher. So an empty disk usually starts high enough. If it does not, its peers tell it their number, and it starts again above that.
No clock is needed for safety: a boot never changes its number, and each new one must be vouched for.

A refused process is told so at each heartbeat, and takes no part. Silence would not do, since it may still be sent entries, and would count its own copy of them.
It starts again once no peer has called the later boot in touch for 3 s. So the machine that has the address ends up running the node.

Below the count are 27 random bits, where there were 63. They matter only when a count repeats, which takes a disk that has gone back and a clock that is behind the count.
Boots of `2920495c` are odd and have no order. Only stored marks still name any.

Four rules keep the order known, whatever the timing. Each mended [a fork](bugs/a-replaced-machine-outruns-the-news.md) or [a stall](bugs/a-deaf-machine-stops-every-shard.md):

- Every frame carries the newest boots that its receiver has not confirmed.
- News of a boot goes into the log ahead of the node's next write.
- A frame with an entry that may vouch names its receiver's newest boot. A log has no gaps, so an earlier boot cannot follow it any further without learning that.
- A boot sends only probes until some packet has reached it.

## The options

| Option | Built | Outcome |
| --- | --- | --- |
| A rank beside the boot, which a process raises until it is vouched for | No | Frames name only their boot. Each would have to wait for a heartbeat, or change its header |
| A count with no clock | No | Every empty or old disk would start twice |
| A mark on the disk that keeps a refused machine down | No | If the old machine starts last, it is the replacement that stays down |
| Only a boot that hears somebody supersedes | Yes | Dropped. A later boot with no address was taken beside the replacement, which was then never vouched for |
| Any boot supersedes at its first heartbeat | Yes | Replaced. It needed [a guess from disks](bugs/a-stray-start-stops-every-shard.md) at which boots to ignore, and that missed some |
| Never refuse an odd boot | Yes | Dropped. A replaced witness of `2920495c` forked the ledger |
| Tell every peer of the newest boots every 5 s | Yes | Dropped. With it, a script over a thin link had 55 of 1,000 bets refused |
| Tell each boot of a peer at every heartbeat, until it answers | Yes | Replaced. A vouching entry could outrun the heartbeat |
| Put that news in every frame, until it is answered | Yes | Kept. It sends nothing while no node restarts, and `f1015449` reads it |
| Let the vouching entry carry the order | No | An election by everyone vouches with no such entry, and a witness skips and trims entries |
| Hold acknowledgements until the marks are saved | No | Each restart would cost every peer two more syncs, and a disk that cannot save them its vote |
| Name the receiver's boot in every frame to the other region | Yes | Dropped. It put 13 bytes on every frame of bets, and so did naming it beside each offer to release |
| Receivers ignore a new boot until it hears somebody, and the sender stays as it was | Yes | Dropped. Nodes that restart together then need a further sign, or they ignore each other for ever |

## What checks it

[twice.pml](../model/twice.pml) has a node's whole memory, and the copy on its disk. It used to assume that those who vouch for a boot have heard of it, and that assumption was the bug.
It now lets a node learn only from the frames that a step cannot do without. It holds in 1,672 states of 1+1+1 and 1,256,224 of 2+2+1, and breaks without any one of seven guards.

The simulator draws boots as a node does, with wrong clocks and old disks, and its referee fails a node that takes a superseded one, or keeps news of one from a peer. It has one machine for each name,
so `twins_test.go` and `twins_cut_test.go` in `server/host` play the two machines, on whole nodes in simulated time.

## What it did to the matrix

A boot that waits for a packet shifts every cell's first second, and so deals each of them new dice. Five of the 434 cells of class `slow` then missed `stall` in the timing that CI plays, and so did
`TestANarrowPathThatEveryMajorityNeedsIsNotFlooded`. None of them restarts a node after its first second. We traced that test's cell: a starved North was sent 27 entries before its path was known to be narrow, and took 7 s over them.
That is [a known issue](bugs/pairs-miss-the-limits.md). With other timings, these cells miss about as often as before:

| Cell | Before | After |
| --- | --- | --- |
| `2+2+3/dead@witness/starved@north`, over that test's 5 s | 10 of 80 | 12 of 80 |
| `2+2+1/dead@witness-1/starved@north` | 4 of 20 | 4 of 20 |
| Four cells of `1+1+1/uplink-thin@north-1` with a bad link between South and the witness | 5 of 24 | 4 of 24, with an earlier form of the change |

The other two are `2+2+1/uplink-cut@witness-1/starved@north` and `2+2+1/thin@north:south/uplink-cut@witness-1`. The rule for receivers left the first second alone, and one cell missed even so.
We also tried counting every path to a starved node as narrow. The first two cells then missed in 9 and 0 of 20 timings, so we did not keep it.

## What should make us decide again

A copy of a running machine, with its memory, has the same boot as the original. Nothing in a frame can tell the two apart. If such copies must be survived, a process needs a sign from its host that it was copied.

## Only a boot that hears somebody, as its peers judge: built, and not kept
We let a boot become the newest only once it heard somebody, and gave replicas only the newest boot's messages. Upgraded nodes also told each other which boots of protocol 12 had ended.

| On real processes, one run each | Before | With it |
| --- | --- | --- |
| [A deaf spare in an outage](bugs/a-deaf-machine-stops-every-shard.md) | No bet was decided | Bets went on |
| [A spare beside a witness of the last release](bugs/a-sound-old-node-stays-refused.md) | No bet was decided | Bets went on |
| [That witness is replaced, and North is erased](bugs/an-unmet-boot-of-the-last-release.md) | One key was accepted twice | It was accepted once |

The model still forked if a peer ran the last release, if the replacement came before the upgrade, or if two disks were lost.

The first form stalled three of the simulator's stories of thin or late links for 6 to 13 s. The second took a peer's first boot at once, and passed those and 300 fresh seeds.
But three cells of the matrix, each with a thin link, then stalled for 12 to 20 s, and one seed of the test of reconciling failed the check that a crash damages nothing. We traced none of them, and did not keep the change.
