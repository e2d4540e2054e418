# CPU outside the core

2027-01-10. It stands, and misses its goals. It adds to [the beat](the-beat.md) and to [single calls](single-calls-and-old-keys.md).

- **Decision:** a peer's frame wakes no thread unless the loop is waiting for it, and a single call makes less garbage. The rest stays as it is.
- **The number:** the peak went from 61 to 64 µs a bet to 59 to 61. **The goal is 30.** A single call costs 15 µs on a busy connection and about 48 on the big day, and an old key 25. The goals are 12.
- **Price:** a sleep of the loop takes three more system calls.

## Where a bet's CPU goes
These are µs a bet in all nodes, by `perf record -e cpu-clock -g`, which includes the kernel. Each column is 3 s or less of one run, on a 32-core EPYC VM that was busy with other work.
So the nodes took fewer turns than on a quiet one. The peak is from before these changes, and the big day from after.

| | The peak | The big day's calm |
| --- | ---: | ---: |
| The core | 15.0 | 22.5 |
| Writing to peers | 4.1 | 6.5 |
| Reading from them, and decoding | 4.8 | 6.1 |
| Writing and syncing the log | 5.1 | 4.6 |
| The index's merges, and the scrubber. The peak's 3 s met a fold of states | 5.1 | 1.5 |
| Searches for old keys | | 7.6 |
| HTTP/2, with all of a single call | 2.7 | 24.0 |
| Streams, with the reads | 4.6 | 10.0 |
| Passing answers to the gateway | 0.5 | 3.4 |
| Go's scheduler and monitor thread | 9.1 | 6.5 |
| The collector | 2.6 | 2.6 |
| The rest | 3.7 | 4.5 |
| **All** | **57** | **100** |
| Of that, in the kernel | 20 | 29 |
| Of that, allocating | 3.8 | 6.4 |

On a quiet VM the peak's nodes make two context switches for every three bets. A sync takes three by itself. A bet of the big day, with its share of the reads and old keys, makes 15 allocations and 2.9 KB of garbage,
and no one place has a twelfth of those bytes.

## The roofline
- **The peak:** the kernel and the core alone take 35 µs. The kernel's part follows the frames, syncs and wake-ups of a beat, and not the bets. So 30 needs fewer of those, which means a longer beat or fewer copies, and not a cheaper gateway.
- **A call that travels alone** needs a read and a write, which take 17 µs here. On loopback they also pay for the other end's receiving. So 12 is possible only for calls that share them.
- **An old key** spends 8 µs in the kernel, for its reads, and 6 in checking and walking the index's page.

## What each change gains
| Change | Before | After | How it was measured |
| --- | --- | --- | --- |
| Peers' sockets leave the runtime's epoll, and the loop's own is gated: the peak's nodes, in cores | 3.65, 3.83, 3.64 | 3.55, 3.67, 3.64 | Alternately, on a quiet VM. [The relay](a-lean-load.md#the-relays-pumps) changed with it |
| The same, in the big day's calm | 12.6, 12.7, 12.9 | 12.4, 11.9, 12.6 | The same. The host took 4 to 5 cores before, and up to 3 after |
| No frame for a repeated head, no allocation for a deadline, and messages that are used again: HTTP/2's time over that of the core's turns, with `peak --protocol grpc` | 1.36 | 1.27 | One profile each. On the big day it is within the noise |

## What lost
- **A long timer slack for the monitor thread alone** (`fa22de28`). A thread naps for 3 µs before it steals a goroutine that has just been woken, and the slack makes that up to 1 ms. We expected a shorter wait without it.
  But the peak took 4.17, 4.01 and 3.87 cores against 3.55, 3.67 and 3.64, and its median rose by 0.7 to 4.3 ms. Presumably a thread that naps also keeps others from being woken.
- **Reading every ready client before parsing any, and encoding every answer before writing any** (`2fe6d982`), so that the kernel's code and ours would not evict each other. In one profile, calls cost about 5% less, which is 1% of the nodes.
- **An audit that reads markets from the feed** was not built. The audit's time is mostly the nodes', which read a whole entry, often a packed one, for each record of a small market. The feed would be far quicker, but only pages show that each region's index still leads to every record.

## What we got wrong
- **The first gate lost wake-ups,** as a test found under the race detector. Linux does not report an inner epoll again if it is still on the outer one's list, so the sleeper must look once more after it opens the gate. The figures above are from before that fix, which adds one system call to a sleep.
- **The poller had always missed an end of stream that came with the last bytes,** until something else woke it. A node's next tick hid that. The relay has no ticks.

Decide again if a node can vary its threads without harm to a failover. Two in place of four [saved an eighth](the-beat.md#what-failed-or-was-left-out) at the peak, which is more than anything here.
