# A node of the last release stayed refused after a spare has run

**Mended.** No answer was wrong. It took a node of `2920495c` beside upgraded ones.

## How it showed
An independent test of upgrades left the witness of 2+2+1 on `2920495c`. A spare witness ran for 2 s, with the new release, an empty disk and no address. Every node still refused the sound witness 20 s later.
`status` exited 0, and advised mending its links and restarting nothing. After North's loss, a bet stayed undecided for the 20 s that it was tried.

## Cause
`isStray` is false for an empty disk, so the spare's boot becomes the newest. The sound boot has [had its place](a-replaced-machine-of-the-last-release.md), and is refused from then on.
Protocol 12 cannot tell it to start again, and `status` knows nothing of refusals.

## Fix
No node of protocol 12 runs in a cluster any more, and [a deaf spare supersedes nobody](a-deaf-machine-stops-every-shard.md).

## Test
`TestNoDeafMachineStopsAShardInAnOutage`. This bug's own test went with the boots that have no order.

## Cost
The upgrade from `2920495c` takes a stop.
