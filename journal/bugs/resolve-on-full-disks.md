# A key stays in doubt once resolves have spent their part of a full disk

**A requirement.** While no majority has room, resolves that find no record may use a quarter of the reserve. After that they are refused, and their keys stay in doubt until there is room.

## How it showed
With the disks of both regions under their reserve, `resolve` got `resource_exhausted` for as long as that lasted. No answer was wrong.

## Cause
Such a resolve must write an aborted record. Every bet that is refused for want of disk is itself in doubt, so the keys to resolve have no bound.

## Fix
In part. Resolves may use the first quarter of the reserve's base (`storage/space`), which is 256 MiB on a disk of 10 GiB or more. At about 150 bytes each that is well over a million keys, far more than can be in flight
when the disks fill. A node's heartbeat says whether it has that room, and an owner takes resolves while it and a majority in two sites do. The rule goes by the room that is left, so no change of owner renews it,
and the room for [stopping the markets](many-markets-spend-the-reserve.md) lies beyond it. An owner cannot tell which keys were really in flight, so they are taken as they come.

No way was found to end the rest:

| Idea | Why not |
| --- | --- |
| Answer `aborted` with no record | A late copy of the bet would be accepted once there was room |
| One record that aborts every key without one | A request id says nothing of when it was drawn, so that would abort every later bet too |
| Answer with no record on a closed market | A late bet would get `rejected`, and a key would have two outcomes |

No other encoding can, either. An answer of `aborted` must outlast a power cut, so the disks alone must tell the keys that were aborted from those that may still be accepted.
Keys are the client's to choose, so that takes some bits for each, and a disk that is full has only so many. A filter of fixed size just moves the failure: as it fills, it aborts
more and more bets that nobody resolved, and for good, since it can never be cleared.

It takes keys that carry a time or a number that the cluster gave out, which the API does not have.

## Test
`TestEveryKeyIsResolvedOnFullDisks` is expected to fail. `TestAKeyIsResolvedOnFullDisks` and `TestResolvesHaveAPartOfTheReserveAndNoMore` pass.

## Cost
Resolves can take a witness a sixteenth of its `witness_budget` past [where the bets left it](bets-in-flight-spend-the-resolves-part.md). A heartbeat has a new value, in protocol 9, and until that is in force resolves are refused as before.
