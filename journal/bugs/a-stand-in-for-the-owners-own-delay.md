# The witness stood in for a starved owner's own delay

**Mended.** A few bets were answered as durable at the owner and the witness, although the other region was not late. They were in two sites, and `durableIn` was true.

## How it showed
In seed 710062 of `792b22b`, a starved node won an election, and its grant left it 80 ms later. The witness stood in after 40 ms more, when the other region's round trip was 70.

## Cause
The 120 ms ran from when an entry was appended in memory. A starved node may not get round to writing or sending it for several turns.

## Fix
They run from the turn in which the entry goes to the owner's disk (`core/shard/lag.go`). On a node that keeps up, that is the same turn.

## Test
`TestARegionIsNotLateWithAnEntryThatItsOwnerHasKept`, and the seed's story in `TestTheWitnessDoesNotStandInForAnOwnersOwnDelay`.

## Cost
If the other region is late as well, a starved owner's bets wait for the witness that much longer.
