# A node whose add failed passes for a member

**Open.** `status` counts it, and `--json` lists it as not `heard`. Nothing is lost, and no bet waits.

## How it showed
In the outside check, as `recover-during-an-add` and seed 3881280556. A `node add` failed for want of the registry, and the spare ran on. A minute after the last fault, `status` still warned that its link was slow. `f1015449` does the same.

## Cause
The command has by then put the node in the operator's file. The node hears the members, and so learns their generation, but they do not talk to it.
The survey takes any node that has the generation for a member which an old list has forgotten, so that a salvage passes over no copy (`outsiders`, in `internal/survey`).

## Fix
In part. A node that the list lacks, and that has no replica, no longer counts in the state of any link. So the false warnings are gone.

It is still among the members. To leave it out would change whom `recover` and `salvage` ask, and a node that reports no replica may only have lost its registry. We left that alone.
The outside check waits for every listed node to be heard, so a plan fails whenever its add does, as did seed 3779302618 too.

## Test
`TestANodeWhoseAddFailedChangesNoLinksState`. `TestANodeWhoseAddFailedIsNoMember` is expected to fail.

## Cost
None.
