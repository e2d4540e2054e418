# A backlog takes as long as its bottleneck needs

**A requirement.** A replica that every majority needs must first take all that it lacks. Through a thin link, or into a starved node, that can take minutes. Nothing is lost.

## How it showed
In the cells of [the matrix](../matrix.md) that miss with `catch-up`. A first fault starves a full replica or thins its links for 10 s, and after a second fault every majority needs it.
And with the witness dead, when bursts of 4,000 bets came as the link between the regions fell to 2 Mbit/s: a suspension waited 19 s behind them. [The figures for both](pairs-miss-the-limits.md).

## Cause
A log has no gaps, so nothing commits until the backlog has crossed. A starved node of the matrix needs at least 23 s for its backlog, and a thin uplink at least 105 s. The limit is 10 s.

Not all of the wait is arithmetic. Those cells take 35 to 37 s, and from 136 s to over 300. The rest is frames that were already queued, and entries that are sent twice across an election.
But none could meet the limit without it.

## Fix
None within this design. A full replica that could skip entries, as the witness does, would meet the limit while another replica has the whole ledger. Where the laggard has the only ledger left, nothing could.
An owner could take less of a burst, but it would then refuse bets on paths where nothing is wrong.

## Test
Each `catch-up` in [.ci/known-misses](../../.ci/known-misses), the first case of `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard`, and `TestASuspensionDoesNotWaitForALargeBurstAsALinkTurnsThin`. All are expected to fail.

## Cost
None.
