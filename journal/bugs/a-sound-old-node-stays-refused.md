# A node of the last release stays refused after a spare has run

**Open.** No answer is wrong. It is possible only until every node is upgraded, and a cluster that is all `2920495c` goes on taking bets.

## How it showed
An independent test of upgrades left the witness of 2+2+1 on `2920495c`. A spare witness ran for 2 s, with the new release, an empty disk and no address. Every node still refused the sound witness 20 s later.
`status` exited 0, and advised mending its links and restarting nothing. After North's loss, a bet stayed undecided for the 20 s that it was tried.

## Cause
`isStray` is false for an empty disk, so the spare's boot becomes the newest. The sound boot has [had its place](a-replaced-machine-of-the-last-release.md), and is refused from then on.
Protocol 12 cannot tell it to start again, and `status` knows nothing of refusals.

## Fix
None yet. To try: let no boot become the newest until it hears somebody, as for [its sibling](a-deaf-machine-stops-every-shard.md). `status` should also name a refused node, and advise its restart.

## Test
`TestANodeOfProtocol12IsTakenAgainOnceADeafSpareHasGone`, which is expected to fail.

## Cost
The cluster lacks a voter until that node is restarted.
