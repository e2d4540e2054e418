# No shard was handed over across a long path

**Mended.** With the regions over 250 ms apart, `region empty` and `node add` never ended, `node restart --all` took minutes, and an owner with a full disk or a wrong clock kept its shards. Nothing was lost.

## How it showed
The outside check's seeds 3440024761, 3440024765 and 3440024767, with lasting round trips of 300 and 600 ms. `region empty north` had moved no shard after 138 s, the last 80 with no load.
In seed 3440024769, `status` said that an idle South, which had every entry, was behind.

## Cause
A link is late once its round trip is 100 ms over its best, and no best counts as over 150 ms. So a longer path is late for good. An heir had to be prompt, and across such a path none ever was.
`node add` waited with no limit for the new node to own its shards, and a shard that has failed over does not go home over a late link.

`status` called a region behind whenever a takeover would need over 2 s. That includes the lease, which is 2.4 s in a `dev` cluster with such a round trip.

## Fix
If no prompt replica will do, an owner that must go, or that an operator has told to, hands over to one that has been sound for 9 s on a path that is late but not narrow (`distantHeir`, in `core/shard/handover.go`).
It allows that heir a round trip more to get the log. A change of placement's first choice is the operator's wish, even if that node once lost the shard in a failover.

`node add` waits for ownership for 30 s, as `node restart` does. `status` calls a region behind only if it has over a second's worth to fetch, or would need more than the 10 s.

A shard that has failed over still stays away while the link is late. `node restart --all` waited out those 30 s for each node of its home, and now waits only for shards that were in the node's region before.
[`region empty` and `region return` could still wait](a-region-change-waits-for-a-late-link.md), and [so could `node restart`](a-distant-region-is-no-copy.md).

## Test
`TestARegionIsEmptiedAndReturnedOverALongPath`, `TestAnOwnerThatMustGoHandsOverAcrossALongPath`, `TestOverALongPathOnlyAnOperatorUndoesAFailover`,
`TestAnAddEndsAlthoughAShardStaysAwayFromTheNewNode`, `TestARestartDoesNotWaitForAShardThatWasInTheOtherRegionAlready` and `TestALongLeaseIsNotTakenForARegionThatIsBehind`.

## Cost
Such a handover stops its shard for about two round trips: 1.3 s at 600 ms, in the simulator. `node add` may succeed before the new node owns its shards.
