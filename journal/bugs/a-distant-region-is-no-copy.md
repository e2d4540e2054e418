# No shard had every copy while the other region was far away

**Mended.** While the witness stood in, `status` never said that a shard had every copy, although every voter might be up to date. `node restart` then waited until the link was mended. Bets went on, and nothing was lost.

## How it showed
The outside check's seed 3440024769. The regions were 600 ms apart and the witness 150 ms from each, so their frames went by way of the witness. A minute after the last other fault, with no load, no shard had every copy.
With a direct path of over 120 ms the same held for as long as bets kept coming.

## Cause
An owner reported every copy only while the witness did not stand in (`core/shard/describe.go`). It stands in whenever the other region is 120 ms late, or is heard only by way of the witness.
A path that is merely long does that for good.

## Fix
The condition could not simply go, because operators read every copy as leave to stop a node or erase a disk. So a stand-in is overlooked only if distance accounts for it (`lateOnlyByDistance`):

- The direct link to each voter of the other region is *far*. For 2 s its round trip has been between 100 ms and 1 s, and it has not been cut, lossy or narrow (`judgeDistance`, in `core/peers/link.go`).
- That region has every entry that is older than its round trip, `stand_in_after` and 100 ms.

The newest bets may then be in one region and at the witness. That is two sites, and a disk that is erased is vouched for only once it has them again.

A link that has been gone round is idle, so nothing shows that it could take the load. `status` therefore still says not to stop the node that carries its traffic, and `node restart` waits if that node is one of those named.
Over a cut link, or one of more than 1 s, no shard has every copy, as before. With South 1.5 s from both other sites, no bet is taken without North.

## Test
`TestAShardHasEveryCopyOverALongPath` and `TestEveryCopyOverALongPathLetsOneSiteAfterAnotherLoseItsDisk`.
`TestALongPathHidesNoOtherReasonToStandIn` and `TestARestartSparesTheNodeThatCarriesALateRegionsTraffic` hold its limits.

## Cost
Nothing that is sent or stored has changed. Every copy no longer implies that the witness does not stand in, so `HomewardShortOfACopy` is quiet over a long path, where `HomewardWitnessStandingIn` still fires.
In the simulator, with the regions up to 900 ms apart, the sudden loss of any one node then stopped a shard for at most 5.2 s.
A restart [could stop it for good](a-restarted-voter-hides-the-distance.md), which is mended too.
