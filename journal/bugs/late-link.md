# No owner was elected over a late link

**Mended.** If the only majority lay across a link that was 600 ms late, no bet was taken for as long as that lasted.

## How it showed
In the simulator, with the witness dead. Real processes took 18 s at a round trip of 830 ms.

## Cause
Head starts and campaigns had fixed lengths, shorter than the round trip. Rivals stood before they had heard of each other, and votes came after their campaign had ended. An owner stepped down before a longer lease could be confirmed.

## Fix
Each wait of an election grows by the measured round trip to a majority, beyond 150 ms (`election.distance`). These are time-outs, which the models leave free.

An owner may now wait over 4 s for its lease, and calls stood in its queue for as long, unanswered. One seed in 20,000 showed that. They now expire there after 2 s, as anywhere else.

`TestEachLimitCanBeMissed` had made a cell miss 400 ms with a round trip of 400 ms. That missed only because of this stall, so it now uses 800.

## Test
`TestAnOwnerIsElectedOverALateLink`. The longest stall in it is under 8 s. `TestCallsExpireInAQueueThatStandsStill`.

## Cost
Over such a link, a campaign that cannot win takes longer to end.
