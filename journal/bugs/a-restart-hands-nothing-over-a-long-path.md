# An owner that was restarted handed nothing over across a long path

**Mended.** Its shards stopped for seconds, as if it had died. Nothing was lost.

## How it showed
An independent test restarted an owner with round trips of 300 and 600 ms, and its shards stopped for 5 s. In the simulator they stopped for 2 to 3 s.

## Cause
A node that is stopping waited only for shards that had a prompt heir, although an owner [also hands over to a distant one](no-handover-over-a-long-path.md).
And after a handover it waited for one lease, which is less than such a round trip. So it was gone before the heir had asked for its vote.

## Fix
It waits for a distant heir too, and then for up to three of its longest late round trips more. The shards now stop for 0.6 to 1.3 s. We did not repeat the run on real processes.

## Test
`TestAnOwnerThatIsRestartedHandsOverAcrossALongPath`.

## Cost
Such a stop takes a few round trips longer, within the same bound as before.
