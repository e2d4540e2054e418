# A region is cut off twice

**Mended.** For two seconds after each return of a region that was cut off, markets that stayed had a p99 of up to 1.8 s. Once that was mended, bets that tried that region first could still pass 250 ms.

## How it showed
North was cut off for 3 s, and 3 s later for 8, at 60,000 bets a second. Two runs of two.

The 1.8 s has not shown since [the rule for load was mended](slow-answers-shut-the-window.md). What was left was 220 to 290 ms, in the second after the first return.

## Cause
We traced the bets that took over 215 ms, by the way that they had gone. All had tried North first, and there were three reasons, all in the SDK.

- **It put off their hedges.** A region that is catching up answers late, and the SDK took that for an overload. Some bets are lost as the nodes dial each other again, and those then waited for 520 ms.
- **It tried North first throughout the cut,** since North answered its probes. So half of all bets had already spent 120 ms when the return held their owners up.
- **A return does hold them up.** Owners begin to wait for the region again, and when it falters, the witness stands in only after 120 ms.

The simulator never showed it. Its client puts off no hedge, and it has no connections to dial again.

## Fix
- A hedge is put off only if the shard is not known to be quick through the other region. To be slow there for less than three times `HedgeAfter` is a hiccup (`client/window.go`).
- A bet with no `Via` tries a region second while none of its nodes is both ready and hears an owner, if the other region has such a node. A node must say so twice before it counts again, which takes about a second (`client/endpoint.go`).

| At the peak, on 16 quiet cores | Markets that stay, p99 in the worst second, in ms |
| --- | --- |
| Before | 220 |
| Hedges go by the other region, where one slow bet is an overload | 272 |
| And a region with no ready node comes second. A node stays ready for 2 s, so that came too late | 274, 204, 216 |
| And hiccups, and a region that hears no owner | 191, 260, 188 |
| **And a node must say so twice** | 191, 187, 191 |

That 190 ms is the hedge in the first second of a cut. In the second after the first return, the p99 of all bets was about 120 ms. While the cut lasts it is now 70 ms, and was 190.
In the run with 260 ms, about 130 bets that had entered in South also took over 250 ms, at the node that owned the hot shard. That was not traced.

The last three rows hold only for bets with no `Via`. They were measured while the drills' load [left its `via`](load-leaves-its-via.md) too.
Now that it does not, four runs had 349, 402, 296 and 240 ms. Those were on cores that were not quite quiet, where p99 was 60 to 100 ms before the first cut, and not 55. There the load that left its `via` had 208 and 202.

Two earlier attempts did not help: to keep calls from a replica until it is within 16 entries of its owner, and a `stand_in_after` of 60 ms.

### Bets with a `Via`
We traced those too, with the nodes' turns and syncs beside them. The bets that missed had been sent to North just before the cut healed. North held them, as it would for a failover, so they reached South after 120 ms.
With 65 ms for a commit, they had 65 to spare. And as a cut heals, North acknowledges all the appends that were held up, and South's owners spent 15 to 85 ms of one turn on those acknowledgements.
By reading, Raft builds an append of the whole backlog for each, which the throttle drops.

- A replica with no owner, whose node has heard no other site for a second, now refuses a new bet at once (`core/shard/service.go`: `cutOff`). No election can be won there. The bet reaches South after 60 ms.
- A node skips an acknowledgement if the next in the same frame says as much (`core/shard/message.go`: `Supersedes`). To the owner it is a lost message. In two traced runs, no turn in South then spent 10 ms on them.
- A bet that South had refused went on to North, and its hedge back was put off, for 610 ms in all. No hedge [out of a region that is not ready](slow-region.md) is put off now.

| At the peak, on 16 cores of a machine whose disk had other work | Markets that stay, p99 in the worst second, in ms |
| --- | --- |
| Before | 262, 207 |
| With a part of the SDK's fix alone | 397, 218, and 204 with the data in memory |
| With the SDK's fix and the refusal | 238, 222, 226, 249.7, 241, 210, 253, 206 |
| And refusing for a second after the return too. That did not help, and was not kept | 219, 210, and with the skipping 248, 231 |
| **The SDK's fix, the refusal and the skipping** | 212, 219, 210 |

From the second second of a cut, p99 is now 130 ms, and was 190. The run with 397 ms missed in the first second of the cut, when every node's syncs took 100 ms or more on the one disk that they shared. Nothing here would help that. The one with 248 ms met syncs of 60 ms at the start of the second cut, and the one with 253 ms a turn of 85 ms on acknowledgements.
The margin is still small in the first second of a cut, and while North catches up: a bet that waits for a hedge and then for a stand-in takes up to 256 ms. Up to about one in a hundred took over 235 ms.

## Test
`TestABetIsHedgedInTimeUnlessBothRegionsAreLate`, `TestBetsTryARegionThatCannotAnswerThemSecond` and `TestABetThatWasSentOnToARegionThatIsCutOffIsHedgedInTime` fail without the fixes in the SDK.
`TestMarketsThatStayDoNotWaitForARegionsReturn` fails without the refusal. It runs in the simulator, where a pause of South stands for the owners' long turn. `TestABetWaitsForAnOwnerUnlessItsSiteIsCutOff` has the rule's edges.
`TestAnAcknowledgementIsSupersededOnlyByOneThatSaysAsMuch` has those of the skipping. `TestAFrameOfAcknowledgementsCostsAnOwnerNoMoreThanItsLast` fails without it.
`TestARegionIsCutOffTwiceAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
A client that uses both regions hedges for up to 240 ms longer at the start of an overload. One that uses only one knows nothing of the other, and puts its hedges off as before.
For about a second after its region returns, a client's bets still go to the other.
A node that is cut off refuses bets after 1 s, where it took 3. A client that can reach no other must send them again, where a short cut used to be waited out.
