# A replaced machine that its supervisor starts again stops its replacement

**Mended.** Neither machine exits. The one that has the address runs the node.

## How it showed
An independent test of replacements gave an old witness its address back, and it [stopped as it should](a-replaced-machine-comes-back.md).
The test started it a second later, as `deploy/homeward@.service` would. The replacement exited once it had the address again, in both of two runs.

## Cause
A process that is told to stop left no sign of that on its disk. Its next boot began after the replacement fell silent,
which is just how a disk looks that an operator has put back on purpose. So that boot took over.

## Fix
Nothing can tell those two apart, so no process exits for it any more. One that is refused [stands aside](../an-order-of-boots.md) while the later one is in touch,
and starts again by itself once that has been silent for 3 s. A supervisor has nothing to restart.

## Test
`TestAReplacementOutlastsAnOldMachineThatIsStartedAgain`, which now plays both machines, and ends with a bet that needs the replacement's vote. `TestTwoMachinesInReachDoNotTakeTurns`.

## Cost
An old machine that has the address does run the node meanwhile. It counts as an old disk, and must be vouched for.
