# Settings that a node accepted broke the 10 s

**Mended.** After a region's death, bets waited for 15 s with `lease = "15s"`, and for 20 s with `stand_in_after = "20s"`.

## How it showed
A tester of the core found it with real nodes. With a lease of 8 s, bets went on in time, so each setting was first limited to that.

A tester of distant regions then cut every link into North, and none out of it. With a lease of 8 s, bets waited for 11.3 s.

## Cause
A lease could be a minute, and `stand_in_after` an hour. Only `"never"` is documented as giving that promise up.

A death is the quickest failure. A deaf owner goes on renewing for a while, one with a stuck disk may wait for two leases, and the wait for the stand-in may begin only after the election.

## Fix
`stand_in_after` may be at most 2 s. A `lease` may be 8 s, but a node takes no more than 2 s of it. No owner ever relied on more.

Having a deaf owner stop renewing at once was tried. It mended that case, but with South 600 ms away a stuck disk still cost 16 s.

## Test
Three cases of `TestEachMistakeIsNamed`, and `TestALongerLeaseThanAnOwnerReliesOnIsNotAskedFor`. The deaf owner's case took a bet after 5 s.
In the simulator, with both at 2 s and South up to 600 ms away, North's death, deafness or stuck disks stopped a shard for at most 8.8 s.

## Cost
A node whose file has more does not start. `node restart` finds that out before it stops anything. An owner that pauses for over 2 s loses its shards, whatever the setting.
