# A resolve with a record waits at an owner that cannot release

**Open.** With `stand_in_after = "never"` and the other region dead, thousands of keys in doubt keep out their token's resolves of keys that have records. Those wait up to 3 s, or are refused. No answer is wrong.

## How it showed
An independent test of [an earlier fix](the-line-takes-waiting-for-work.md) killed South, and kept resolving 20,000 keys that had no record. Resolves of earlier bets were then left undecided, although `GetBet` found their records on the same node.
A resolve that finds a record is promised an answer.

## Cause
That fix lifts a shard's window only while it has no owner: see `gate.stopped` in `internal/core/line`. This shard keeps its owner, which can release nothing.
So each resolve that must write holds its place for 2 s, and the rest wait in the line, where no replica sees them.

## Fix
None was tried, since it would move the simulator's timings, and the matrix would have to be played again.
To try: have an owner that has long lacked the region that it needs set its unreleased writes aside, as one does that waits for a store. It must then bound them itself, and a slow link must not count, or a flood would pour in.
Or let a resolve look in its own node's replica before it joins the line. That would hold whatever has stopped the shard.

## Test
`TestAResolveFindsItsRecordAtAnOwnerThatCannotRelease`, which is expected to fail. Beside 10,000 new keys in doubt a second, 100 of its 150 resolves are refused.

## Cost
The key stays in doubt until its resolve gets a place, or the region returns. `GetBet` does not join the line, and shows the record meanwhile.
