# Bets spent the reserve of a full witness

**Mended.** It was never released. Markets could not be suspended, or a power cut left every shard without an owner. Nothing was lost.

## How it showed
A tester who tried to break [the fix for one full witness of three](one-full-witness-of-three.md) found it with real nodes, in 2+2+3. North and one node of South were dead.
Four shards needed the full witness, and refused bets. The other two went on until it was exhausted. The four then lost their owners, and 14 of 24 markets could not be suspended.

## Cause
That fix let a shard take bets if it could do without the full witness, but the owner still sent them there. A disk's reserve is shared by all its shards.

## Fix
That fix was undone. [The one that stands](one-full-witness-of-three.md) sends a full witness no bets.

The power cut was [an older bug](an-exhausted-voter-blocks-the-election.md), which this one made easy to reach.

## Test
`TestAFullWitnessGetsNoBets`. In the tester's case 24 of 24 markets are suspended.

## Cost
The first bug was open again, until that fix.
