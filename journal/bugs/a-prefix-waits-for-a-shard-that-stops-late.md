# A shard that stopped after its list held up a change by prefix

**Mended.** `suspend --prefix` left the markets of sound shards taking bets while it tried one stopped shard again and again.

## How it showed
An independent test of the trading desk stopped a shard between the list and the changes. Shards that had missed the list, and had since
come back, accepted bets 17 s later. The command failed at its time-out and named no shard. In Go, with no deadline, the call ignored `Patience`.

## Cause
There were two loops, one inside the other. The outer one listed, kept the deadline and named shards. The inner one sent changes until
each was decided, and knew of nothing but the context. `close --prefix` used both, and every reopen of many markets the inner one.

## Fix
One loop, `findAndChange`, replaces both. Each pass lists what is still unlisted and sends each waiting change once. With no deadline it
gives up once nothing has been decided for `Patience`, so a large job that is getting on is not cut short. The error names the shards
that are unlisted or have a change undecided. The TypeScript and Java SDKs have no such loop.

## Test
`TestAShardThatStopsAfterItsListHoldsUpNoneThatHasComeBack` and `TestAChangeByPrefixGivesUpOnAShardThatStopsAfterItsListAndNamesIt`.

## Cost
A pass still waits for a node to give up on the silent shard, so one that has come back is changed a pass later.
A reopen still changes nothing unless every shard can be listed, since it must see all the suspensions to tell whose they are.
