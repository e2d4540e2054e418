# The SDK sends bets to a node that is cut off

**Mended.** Up to 40% of bets had no answer in 30 s, while every shard took bets.

## How it showed
South was dead, and north-2 was cut off from the other nodes but not from clients.

## Cause
A node that hears nobody names itself as the entrance of each shard that it keeps. The SDK asks a region's nodes for routes in turn, and believed each.
It also kept an entrance that no node named any longer, and fell back on any node that answered `/healthz`.

## Fix
The SDK ignores a route with no owner from a node that is not ready. It forgets an entrance when a route with an owner names none in that region, and then prefers a node that is ready.

## Test
`TestBetsAvoidANodeThatIsCutOff`, and on real processes `TestTheSDKsBetsGoRoundANodeThatIsCutOff`.

## Cost
None. A node stays ready for 2 s after it is cut off, and is believed for that long.
