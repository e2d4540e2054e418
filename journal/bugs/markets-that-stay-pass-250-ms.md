# Markets that stay passed 250 ms in the second of a region's loss

**Mended.** In the second after a region died at the peak, markets that did not move had a p99 of 254 ms.

## How it showed
In the scenario `peak` of [the check from outside](../../test/promises), with the machine to itself: 254, 245 and 253 ms in three runs. Its other seconds had at most 166 ms. With the SDK, `drill region-loss` gave [178 to 183 ms](../what-the-fixes-cost.md).

## Cause
The difference was not the client. One bet in twenty of that load has a `notAfter`, and such a bet [waits for readings of the peers' clocks](frozen-owner-judges-deadlines.md).
Those came only with heartbeats, and so took up to 75 ms more than a round trip. With 120 ms at the dead region, and a second round trip to the witness for its copy, the bet took up to 300 ms.

## Fix
A node whose bets wait for such readings asks its peers for the time, at most once in 10 ms, and they answer at once (`core/node/clocks.go`). It asks nobody over a late or congested path.
The rule is as it was: a majority must agree by readings that were taken after the bet arrived. Heartbeats still bring those if a question is lost.

Three runs then had 238, 242 and 241 ms. That is near what the distances allow such a bet: 120 ms and two round trips of 50.

## Test
`TestBetsWithADeadlineOnMarketsThatStayDoNotWaitForARegionsDeath` fails without the fix. `TestOnlyANewAnswerToThisBootIsAReadingOfAClock` and `TestAnswersFromBeforeAFreezeVouchForNoLaterBet` hold the answers to the rule.

## Cost
Two new items in frames, sent only once protocol 9 is in force. While bets with a `notAfter` keep coming, a node exchanges up to 100 more small frames a second with each peer, the witness included.
