# `node remove` misled its operator in two ways

**Mended.** It could say "Stop it, and erase its folder" of a member, and beside a second dead node it waited for ever without saying what to do.

## How it showed

The first was found by reading. In the second, North was dead for good, two nodes had been added, and `node remove north-1` stayed at 7 of 8 shards.

## Cause

If a node was added between the command's survey and its call, the refusal "has not been drained" was taken for "is not a member".
And placement deals replicas to every active node, dead or not.

## Fix

Only the refusal of an unknown name counts as that, and otherwise the node is drained and removed. A drain that waits beside a silent node names it,
and gives the command that ends the wait. It still waits: whether that node is gone for good is for the operator to say.

## Test

`TestANodeThatWasAddedAfterTheSurveyIsNotTakenForAStranger`, `TestADrainThatWaitsForADeadNeighbourSaysWhatEndsThat`.

## Cost

None.
