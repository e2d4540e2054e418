# In an upgrade, a lone new node that was cut off paged for shards that took bets

**Mended.** The page was false, and nothing was lost.

## How it showed
An independent test of the upgrade loaded the new alerts when only the witness had been upgraded, as the changelog allowed, and cut the witness off. `HomewardShardsStopped` paged after 22 s.

## Cause
The alerts believe the best-placed node that exports a diagnosis. Nodes of `2920495c` export none, so the witness was believed.

## Fix
The upgrade step was wrong. It now keeps the old alerts until every node is upgraded. The new nodes still export what those use. The rules are unchanged, so they still page falsely if they are loaded too soon.

## Test
None in the repository. The tester's case gave no false page with every node upgraded.

## Cost
The new alerts begin later.
