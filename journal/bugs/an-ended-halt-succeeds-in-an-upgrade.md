# During the upgrade, a halt that had been ended succeeded

**Mended.** `suspend --all --halt ID` exited 0 while bets were accepted. The fix and its test have since gone, [with protocol 12](../protocol-12-leaves.md).

## How it showed
An independent test of stops upgraded all but the witness, cut North off, ended a halt, and used its id again.

## Cause
[The first fix](an-ended-halt-succeeds.md) asks each owner for the halt's end. Protocol 12 has no such lookup, so the gateway skipped it, and believed a replica that lagged.

## Fix
Under protocol 12 the gateway asks each owner for the halts in force, which `2920495c` answers too. A shard whose owner does not answer is undecided. The halt is sent first, so a new one is not held up.

## Test
`TestUnderProtocol12AHaltSucceedsOnlyIfEveryOwnerHasItInForce`.

## Cost
A list has no priority over bets, so until the upgrade has ended an overload can delay a halt's answer.
