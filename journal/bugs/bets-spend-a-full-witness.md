# Bets spent the reserve of a full witness

**Mended.** It was never released. Markets could not be suspended, or a power cut left every shard without an owner. Nothing was lost.

## How it showed
A tester who tried to break [the fix for one full witness of three](one-full-witness-of-three.md) found it with real nodes, in 2+2+3. North and one node of South were dead.
Four shards needed the full witness, and refused bets. The other two went on until it was exhausted. The four then lost their owners, and 14 of 24 markets could not be suspended.

## Cause
That fix let a shard take bets if it could do without the full witness, but the owner still sent them there. A disk's reserve is shared by all its shards.

## Fix
An owner holds back all entries from a full witness while the other voters, with another witness among them, are a majority (`room.spares`). To Raft that is a slow link.
The witness still votes, renews and trims. Once it is far behind, it is sent its backlog only if no majority would take entries without it, and not whenever another voter lags.

The power cut was [an older bug](an-exhausted-voter-blocks-the-election.md), which this one made easy to reach.

## Test
`TestAFullWitnessGetsNoBetsFromAShardThatCanDoWithoutIt` and `TestAFullWitnessGetsNoBetsWhileTheOthersStandInForALateRegion`. In the tester's case the witness's free space stays as it was, and 24 of 24 markets are suspended.

## Cost
A shard that went on without the witness, and then needs it, decides nothing until it has caught up. If the backlog does not fit, it exhausts the witness, which is then no better than a dead one.
That is [a known issue](a-spare-small-disk-is-overrun.md).
