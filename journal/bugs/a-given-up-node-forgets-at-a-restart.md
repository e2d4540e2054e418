# A node forgets at a restart that a salvage gave it up

**Open.** No bet was seen to be lost, but the log is promised to stay untouched.

## How it showed
An independent test restarted such a node five times. Each time it deleted its newest segment, of under 1 KiB, and wrote another. Its other segment and its volumes stayed the same.

## Cause
What it has heard of later generations is only in memory, and the log is opened before any peer can tell it again. By the code, it also packs and evicts until one does.

## Fix
None has been tried. The node must save what it heard, and then open its log without writing. It must still go on if the later generation is erased.

## Test
`TestAGivenUpNodeStillLeavesItsDiskAloneAfterARestart`, which is expected to fail. It shows the forgetting, and not the segment.

## Cost
That disk may be the only copy of the bets that the salvage lost, so copy it first.
