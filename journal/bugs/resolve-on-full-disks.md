# A key stays in doubt while the disks are full

**Open.** While no majority has room, a resolve that finds no record is refused, so its key stays in doubt until there is room.

## How it showed
With the disks of both regions under their reserve, `resolve` gets `resource_exhausted` for as long as that lasts. No answer is wrong.
Such a resolve is refused too while the other region is alive but [4 s behind](resolves-are-refused.md), which has no marked test.

## Cause
Such a resolve must write an aborted record, and the reserve is kept for suspensions and repairs.

## Fix
None. A share of the reserve would only put it off: every bet that is refused for want of disk is itself in doubt, so the keys to resolve have no bound, and each needs a record.
Ending it takes a final refusal that needs no record, which the protocol does not have.

## Test
`TestAKeyIsResolvedOnFullDisks`, which is expected to fail.

## Cost
None yet.
