# A path counted as narrow for as long as its node had run

**Mended.** A shard could stay away from home, with its appends throttled, long after every fault had ended.

## How it showed
In seed 7106037037 of `792b22b`, a shard was not home ten seconds after its faults. Its owner took three idle paths to be narrow for two more minutes.

## Cause
A path stays narrow for 5 s, not counting the time for which the node has a shard without an owner. Each tick adds the time since the last one. A peer's first frame of
a boot set that last tick to zero. If the path was found narrow before the next, the whole reading of the node's clock was added. On a server that is the time since it started.

## Fix
The count begins at that first frame (`core/peers/view.go`).

## Test
`TestAPathThatIsFoundNarrowAsItsPeerRestartsIsSoonWideAgain`, and the story in `TestAPathIsNotNarrowForAsLongAsItsNodeHasRun`.

## Cost
None.
