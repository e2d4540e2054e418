# An idle path to a starved node passed for wide

**Mended.** With the witness out of reach and North starved, a shard took no bets for 10 to 17 s in about one timing of five. Nothing was lost.

## How it showed
In [the matrix](../matrix.md), once [a change to boots](../an-order-of-boots.md#what-it-did-to-the-matrix) had dealt every cell new dice. `f1015449` misses about as often.

## Cause and fix
| Cause | Fix |
| --- | --- |
| A new owner knew that its path to one starved node was narrow, and had never loaded that to its neighbour. The second seemed to complete a majority, so the waiting bets went into one entry, which took 22 s to arrive | While an epoch opens, a node that is short of CPU is presumed narrow if bets to such a node of its site go in rounds |
| A short queue on the way to a starved node passed for a lost packet. As soon as it had gone, the owner refused a whole crowd in one frame, and the next append waited 10 s behind that | Any queue on the way to a node that is short of CPU marks the path as narrow |

The timings, of the first 24, in which a shard stalled for 10 s or more:

| Cell | `f1015449` | Before | First rule alone | Both |
| --- | ---: | ---: | ---: | ---: |
| `2+2+1/dead@witness-1/starved@north` | 4 | 6 | 0 | 0 |
| `2+2+1/uplink-cut@witness-1/starved@north` | 4 | 5 | 0 | 0 |
| `2+2+3/dead@witness/starved@north` | 1 | 0 | 1 | 0 |

The last cell still stalls for over 5 s in 2 timings of 24, as it does in `f1015449`. So `TestANarrowPathThatEveryMajorityNeedsIsNotFlooded`, which allows it 5 s, can fail after any change of timing.

## What failed
- To presume every path to a starved node narrow as an epoch opens. The last cell then missed in 4 timings, and in 1 with the second rule. The owner refuses its crowd at once, and nothing rations refusals on a path that has never queued.
- To presume a path narrow as an epoch opens whenever bets go over it in rounds, starved or not. That mended one of the two timings in which `2+2+1/thin@north:south/uplink-cut@witness-1` misses.
  But a slow start over a link that is 800 ms late then took 11 s, and `TestAnOwnerIsElectedOverALateLink` failed.

## Test
`TestAnIdlePathToAStarvedRegionIsNotGivenACrowd`.

## Cost
After one queue of 400 ms, bets and their answers go to a node that is short of CPU in rounds, for up to a minute. That used to take a longer queue. It has not been measured on real processes.
