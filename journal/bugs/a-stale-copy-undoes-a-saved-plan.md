# A node that a repair emptied forgets the plan that it has saved since

**Mended.** No loss was seen.

## How it showed
Seeds 91000001657, 92000020068 and 92000041409 at `f1015449`, as "generations never mix" and "every node saves a plan before any applies it". In each, a repair had taken a node's log back to nothing, and the node then signed a salvage.

## Cause
A node keeps [a copy of its plan](a-repair-forgets-a-salvage.md) in `homeward.peers`, and takes it again if its log is from just before that plan. An empty node does not rewrite that file, so the copy stayed.
"No generation, and a plan saved" is also what a log says just before a founding. So at its next start the node dropped the salvage's plan, and ran in the founded generation, no longer stopped.
A node that joined the parent of its copy's plan could likewise be taken into the salvaged generation, with entries that the plan never saw.

## Fix
Each state that a node saves beside a copy which it could not use names that copy, in `PassedOver`. The name is in the same write as the state, so nothing depends on when the file is replaced. `f1015449` ignores the field.

| Not built | Why |
| --- | --- |
| Delete the copy at the start | That write can fail on a full disk, and the node must start all the same |
| Recall no founding's plan unless the log has saved it | It leaves the node that joins the parent |
| Recall the plan for an empty log too | A salvage would count such a node as having a ledger |

## Test
`TestANodeThatARepairEmptiedKeepsThePlanThatItHasSavedSince`, `TestACopyThatABootPassedOverUndoesNoLaterStep`, and `model/plan.pml` with `REPAIRS`.

## Cost
None.
