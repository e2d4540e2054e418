# Until protocol 13 is in force, a narrower reopen ends a wider suspension

**Open.** Bets get in, as they did in `2920495c`. It ends with the upgrade of the last node.

## How it showed
An independent test of stops, under protocol 12, reopened some of a suspended match's markets by their prefix. A bet was accepted.

## Cause
Under protocol 12 a market has one status, which each suspension overwrites. A node of that protocol cannot read a record that keeps two apart.

## Fix
None but protocol 13. A list of markets shows no prefix before then, so the command would have to refuse every `reopen --prefix` until the upgrade ends.
That would keep shut the markets of each program that follows the last release's manual, and leave it `--blanket`, which ends still more.

## Test
`TestUnderProtocol12ANarrowerReopenLeavesAWiderSuspension`, which is expected to fail.

## Cost
Let no suspensions overlap until every node is upgraded.
