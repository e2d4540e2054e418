# Nodes that a salvage gave up go on if they never hear of it

**A limit.** No rule of the nodes can mend it. The operator must stop them, as the salvage says before it asks.

## How it showed
It was left when [nodes that do hear](given-up-nodes-go-on.md) were made to stop.

## Cause
To a majority that is cut off, a salvage of the other side looks just like its death, which they are promised to survive. The same holds for the old cluster after a restore.

## Fix
None exists: `model/check.sh unheard NO_FENCING`. A salvage could refuse unless the nodes that it gives up are too few to elect, but it is needed just when they are not.

## Test
`TestNodesThatNeverHearOfASalvageTakeNoMoreBets`, which is expected to fail.

## Cost
A key can be accepted on both sides. A client with a new token is never answered by the old side.
