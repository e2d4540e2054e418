# An owner with a full disk would hand over to no slower node

**Mended.** With North's disks full, and South far from both North and the witness, every shard refused bets until North had room. South and the witness could have taken them. Nothing was lost.

## How it showed
In the simulator, with all that South sends 300 ms late, no bet was decided in the 50 s after North's disks filled. The tests of [long paths](no-handover-over-a-long-path.md) had the witness as far from one region as from the other.

## Cause
An heir had to be not much slower than the owner, even if the owner could take no bet at all. And one across a late path had to be sound for 9 s first, which left too little of the 10 s.

## Fix
An owner whose disk is full accepts a slower heir, if the round trip to it is under a third of the longest lease. It waits 3 s for that heir to be sound, as it does for a prompt one (`core/shard/handover.go`).

With no bound on the round trip, an heir 1.5 s away was given the shard every 6 s, and took no bet. The full owner is better than that, since it still takes suspensions and resolves.
So beyond about 670 ms [bets are still refused](a-region-change-waits-for-a-late-link.md) until there is room.

## Test
`TestAFullRegionHandsOverToOneThatIsFarFromBothOtherSites`. Bets go on after about 6 s.

## Cost
While its region's disks are full, a shard follows a flapping link back and forth, and takes bets whenever the link is up.
Over a link that swung between 250 and 900 ms every 4 s, it had up to eight elections in 50 s and still took no bet. Suspensions and resolves wait through each of those.
