# Nodes that a salvage had given up heard of it, and went on taking bets

**Mended.** One key could be accepted in both generations, with two stakes.

## How it showed
An independent test froze North and the witness, salvaged South, and let them wake.

## Cause
A packet names its generation only by a hash. The old nodes could not tell a successor from a stranger, and dropped its packets.

## Fix
A node that hears one of its own ancestors answers with its plan. The peer checks the descent, abdicates, and takes no more part. That lasts until the sender is heard with another generation or none,
so an operator can still fall back on the old disks. It is not saved, since a restarted node cannot vote unaided.

Nodes that cannot hear the new generation at all still go on if they are a majority. No fix exists for that: to them it is the same as the death of South, which they must survive. The same holds for a cluster that was restored elsewhere, which has other certificates.

## Test
`TestNodesThatHearOfALaterGenerationTakeNoMoreBets`. To the protocol a stopped node is only a cut link, so no rule of the models changes.

## Cost
Up to ten plans a second to each such node. Bets may still be accepted during the first round trip after the link returns. A node of `2920495c` ignores the plan.
