# `status` blamed the links where a node only lacked an address

**Mended.** It went on saying "Mend the links now", and never came to the salvage that was needed. No bet was lost.

## How it showed
`homeward sim --seed 17995835340230` failed at `afabfe13` with *doing as status says brings every shard back*.
north-2 was removed, and witness-4 was then given a file without it. A salvage undid the removal. Later witness-4 lost its disk, and no shard had an owner.

## Cause
A node on an empty disk takes the founders for the members, so witness-4 named north-2, but it had no address at which to call it. Only an owner could have given it one.
`status` blamed the network for any link that was down between two nodes that named each other.

## Fix
Each must have the other's address. The nodes already said so, by giving such a member no URL.

## Test
`TestStatusBlamesNoLinkForAMissingAddress`. It also cuts real links, and requires that those are still blamed.

## Cost
None.
