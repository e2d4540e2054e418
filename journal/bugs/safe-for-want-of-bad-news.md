# `status` said "safe" and "every copy" for want of bad news

**Mended.** An operator could have erased a disk, or let a snapshot expire, on its word.

## How it showed

A long run with stores saw `status` exit 0 for some seconds while a volume was in neither store. The simulator now holds its claims against the disks and stores four times a second.
It repeated that, and in seeds 109 and 214 found "every copy" beside a voter that had 11 of 89 entries. An independent review of monitoring found the hung loop by reading.

## Cause

Each claim stood unless some node contradicted it.

- An emptied region misses no volume, and a node that has just started has yet to miss any. Both counted as having it.
- A follower within 256 entries counted as up to date, however old those were.
- With two sites silent, bets were safe unless the advice happened to be a salvage or a restore.
- A node whose loop hung went on saying that it heard its peers, and that its shards took bets and had every copy.
- After bad news, `status` looked again for 0.8 s, and reported the first good moment. A shard that keeps losing its owner has such moments.
  That may be why the outside check once saw exit 0 with the sites 600 ms apart, but that run cannot be replayed.

## Fix

A replica reports how far it has evicted. Such an entry is safe only once some node has it on its disk, or has listed it in its store. A copy must have all that was committed 3 to 4 s ago.
A stopped shard is safe only if the planner of `recover` finds no risk in it. A hung node takes back all three claims. Good news after bad must still hold a lease later.

Two things stay out of sight, as [the promises](../../docs/promises.md) say. Rot changes nothing but the bytes, so only the scrub's next pass can show it. And a removed node that is off tells nobody what its disk holds.

## Test

The simulator's *what status says is true*, in every seed. It allows a round for a lost volume and a pass for rot, and counts a spoiled file in a store as there.
`TestTheStatusIsTrueWhileBothStoresFail`, `TestAnEmptyRegionDoesNotMakeUpForALostVolume`, `TestEvictedBetsAreNotCalledSafeUntilSomeNodeHasListedItsStore`, `TestOneSiteAloneCannotTellThatBetsAreSafe`,
`TestACopyMustHaveWhatWasCommittedSecondsAgo`, `TestANodeThatTakesNoTurnsHearsNoPeerAndTakesNoBets` and `TestStatusDoesNotPassOnOneGoodMoment`.

## Cost

`status` takes a lease and 0.5 s longer if it meets a change of owner. After every node has restarted, it fails until one has listed its store. `node restart` waits for a voter that stays over 3 s behind.
