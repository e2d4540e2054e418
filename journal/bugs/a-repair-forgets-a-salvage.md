# A repair that goes back to before a salvage leaves its node in the old generation

**Open.** The node does not rebuild itself. Its peers refuse it until an operator empties it, as `status` says.

## How it showed

The outside check rotted a survivor's disk soon after a salvage (`crash-points`, seed 95045402). Bets went on, and that node stayed "of another generation".

## Cause

The plan is saved in the log. A repair that cannot pin its damage down takes the whole log back to before it, and the plan goes too. The node cannot then be told from one that was given up.
Damage in the very first writes can likewise leave a node in the midst of its founding, and `status` then asks for `found` again.

## Fix

None yet. The repair could carry the newest plan over, with every replica marked as having lost its data. That needs Spin first, since the replicas' logs would then end before the plan's.

## Test

`TestARepairKeepsItsNodeInItsGeneration`, which is expected to fail.

## Cost

The shards are a copy short until the node is emptied. If it has the only ledger it must not be emptied, and `status` says so.
