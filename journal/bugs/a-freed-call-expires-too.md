# A call that a hung disk had freed was answered again

**Mended.** It stopped the node with a panic. No release had it.

## How it showed
The simulator's seed 1821, at `f78f06c1`: an owner whose disk had stalled held a call that had already waited for another shard.

## Cause
A replica whose disk hangs had just been taught to answer its waiting calls at once. That left their numbers in the list of calls that expire early, which then answered an empty slot.

## Fix
That list passes over a number that has left the queue.

## Test
`TestALateCallThatWasFreedDoesNotExpireToo`.

## Cost
None.
