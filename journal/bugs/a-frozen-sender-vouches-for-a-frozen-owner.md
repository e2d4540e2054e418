# A sender that was frozen with its owner got a late bet in

**Mended.** A bet that was first sent after its `notAfter` could be accepted.

## How it showed
It follows from [the rule for `sentAt`](../deadlines-at-one-trip.md). The simulator shows it: an owner is frozen for 20 s, and on waking takes a bet whose sender's clock is as slow.

## Cause
Both clocks that the owner can read at once are wrong by the same amount.

## Fix
Every bet that looks timely waits for new readings of the peers' clocks. `sentAt` no longer reaches the core, and the promise that a deadline adds no wait is gone.

No rule keeps both promises. Take two runs: in one the bet is timely, and in the other its owner and its sender have just woken together. Until a peer's reply arrives, a round trip later, the owner has seen the same in both.
To answer the first run then, it must already have logged the acceptance and sent it. So it has done that in the second too. A follower there knows the time, and could refuse the entry.
But let that follower's region die before anybody hears from it, and before the witness gets the entry. In the first run the follower may have taken the entry and answered a retry, so the entry must be kept.
If the first run's owner then freezes for as long, nothing that survives tells the two runs apart, so the late bet is kept as well. This is an argument, and no model has checked it.

Refusal by followers would still narrow the bug to that second fault. It changes which entries a log may hold, and has not been built.
A check of each entry's time at the follower is not enough. A follower that catches up also gets bets long after their deadlines, and the rest of a majority may have answered them.
To refuse those would stop its log, and with a region lost, the shard. It would have to hold the entry without counting towards it, and an election would have to drop an entry that a majority holds so.

## Test
`TestAnOwnerThatWasFrozenAcceptsNoBetSentAfterItsDeadline`. With the sender's clock set to the frozen owner's, it failed until the waiver was deleted. The gateway's tests show that `sentAt` changes no request.

## Cost
In the simulator, at an idle owner, a bet with a deadline waits 80 ms, where a plain one waits 37.
