# A shard went home to a node that could not reach the other region

**Mended.** During two cuts, a shard moved to a node that could send South no log.

## How it showed
In seven cells of the matrix, as one move too many.

## Cause
An owner chose its heir by its own links, and not by the heir's.

## Fix
No shard goes home to a node whose links are relayed or were lately cut. That is the rule of [the wait to go home](the-wait-to-go-home.md), and this case needed nothing more.

## Test
`TestNoShardGoesHomeToANodeThatCannotReachTheOtherRegion`.

## Cost
The shard stays away from home until the links have healed.
