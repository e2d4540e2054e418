# `status` did not name the owners that kept an empty node from joining

**Mended.** No release had it.

## How it showed
In seed 10026132, at `2554c520`, the side that a salvage had given up ran on, and moved its shards to new nodes. The operator emptied the nodes that `status` named. Those stayed "catching up" for ever.

## Cause
An empty node that hears the owners of two generations joins neither. `status` lists only the present generation's members, and the new nodes had never been among them.

## Fix
Such a node lists those owners among its peers, with their generations. `status` raises an alarm, and says to stop them.

## Test
`TestAnEmptyNodeNamesTheOwnerThatNoMemberKnowsOf`.

## Cost
None. It names one owner of each generation at a time.
