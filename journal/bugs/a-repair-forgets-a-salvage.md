# A repair that goes back to before a salvage leaves its node in the old generation

**Mended.** The node enters its generation again, and rebuilds itself. [Going back past two salvages](a-repair-forgets-two-salvages.md) is open.

## How it showed

The outside check rotted a survivor's disk soon after a salvage (`crash-points`, seed 95045402). Bets went on, and that node stayed "of another generation".

## Cause

The plan is saved in the log. A repair that cannot pin its damage down takes the whole log back to before it, and the plan goes too. The node cannot then be told from one that was given up.
Damage in the very first writes can likewise leave a node in the midst of its founding, and `status` then asks for `found` again.

## Fix

A node keeps a copy of the plan that it applied in `homeward.peers`. If its log is of that plan's parent, or has the plan only as saved, it applies it again.
The repair has changed its incarnation, so its replicas count as having lost data. A file of its own was not built: it would need its own care on a full disk.

## Test

`TestARepairKeepsItsNodeInItsGeneration`, `TestOnlyALogFromJustBeforeAPlanTakesItAgain`, and `model/opening.pml` with `REPAIRS`. Without the loss of data, Spin finds two owners of one epoch.

## Cost

That file, which a busy node replaces every 5 s, grows by twice the size of the plan. If it is damaged too, the node must still be emptied.
