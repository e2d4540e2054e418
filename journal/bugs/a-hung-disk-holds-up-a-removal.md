# A hung disk kept the removal of a node in another site from ending

**Mended.** Bets went on, and nothing was lost. The command ended as soon as the hung node was killed.

## How it showed
A tester of the operator's tools found it with real nodes.

## Cause
There were two. The command always asked the first node that answered. If that was the hung one, it could not save the drain, and so refused the removal for ever.
And an owner waited until every voter that answered knew the new members, which one that is sent no more entries never does.

## Fix
The command asks the nodes that are ready first. An owner waits for a voter whose disk takes no entries no more than for a silent one. A majority must know the members, as before.

## Test
`TestAChangeGoesFirstToANodeThatIsReady` and `TestANodeIsRemovedBesideAVoterWhoseDiskHasHung`.

## Cost
None.
