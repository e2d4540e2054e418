# Until protocol 13 was in force, a narrower reopen ended a wider suspension

**Mended.** Bets get in, as they did in `2920495c`. It ends with the upgrade of the last node.

## How it showed
An independent test of stops, under protocol 12, reopened some of a suspended match's markets by their prefix. A bet was accepted.

## Cause
Under protocol 12 a market has one status, which each suspension overwrites. A node of that protocol cannot read a record that keeps two apart.

## Fix
A list of markets shows no prefix before protocol 13, but their records do. `reopen --prefix` reads each market's back to where it was last open.
It reopens a market whose suspensions are all its own, and leaves one that has none of them. If a market has both kinds, or one that records no prefix, or cannot be read, it changes nothing.

## Test
`TestUnderProtocol12ANarrowerReopenLeavesAWiderSuspension`, `TestUnderProtocol12AReopenGoesByTheRecords`, and on real nodes `TestANarrowerReopenLeavesAWiderSuspensionOnTheLastReleasesNodes`.

## Cost
Until the upgrade ends, the reopen takes two more reads for each market, 64 at a time, and gives up after about 100,000 records of one.
Overlapping suspensions, and those of an older command, must be ended by each market's version or with `--blanket`.
