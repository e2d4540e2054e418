# A replaced machine that its supervisor starts again stops its replacement

**Open.** Disable the old machine's service, or erase its disk, before it is back on the network.

## How it showed
An independent test of replacements gave an old witness its address back, and it [stopped as it should](a-replaced-machine-comes-back.md).
The test started it a second later, as `deploy/homeward@.service` would. The replacement exited once it had the address again, in both of two runs.

## Cause
A process that is told to stop leaves no sign of that on its disk. Its next boot begins after the replacement fell silent,
which is just how a disk looks that an operator has put back on purpose. So that boot takes over.

## Fix
None yet. A mark on the disk would keep it down, but would also keep down a replacement that was stopped by mistake.

## Test
`TestAReplacementOutlastsAnOldMachineThatIsStartedAgain`, which is expected to fail. It plays only a peer's side, so a fix on the old machine needs another test.

## Cost
The replacement exits, and its node runs on an old disk that must be vouched for again.
