# A node that was given up finishes its merge as it returns

**Open.** A node that dies in the middle of a `recover` [keeps the copies of the registry that it was to merge](a-restart-loses-a-merge.md). If another recovery gives it up, and it returns with its disk, it merges them into that one's log.

## How it showed
In the simulator, South goes on without North, and adds witness-2. It dies just after a second `recover`. North then goes on without South. When south-1 returns, every node has witness-2 as a member.
A merge writes the copy's removals, revocations and protocol in the same way. It creates no token.

## Cause
A node cannot tell whether the recovery that stands is the one for which it set its copies aside. The log does not say which nodes a recovery gave up.

## Fix
None yet. Wipe a node that was given up before it returns, if it may have been sent a `recover` just before it died.

To save no copies would bring back revoked tokens. The log would have to record whom each recovery gave up, so that those nodes drop their copies.

## Test
`TestANodeThatWasGivenUpMergesNothingAsItReturns`, in `internal/lab/sim`, is expected to fail.

## Cost
None.
