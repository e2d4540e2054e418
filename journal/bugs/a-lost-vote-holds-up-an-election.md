# One lost request for a vote held up an election for 9 s

**Mended.** The candidate now gives up once it knows that a vote which it needs will not come.

## How it showed

Seed 77000020669, in an independent search. A shard had no owner until 6 s after the last fault, and was still on its way home at 10 s.

## Cause

The election needed every voter, and south-2 never took the request. The candidate's disk had just stalled, and its earlier campaigns had failed, so it allowed this one 9.2 s. Nobody else stands meanwhile.

## Fix

A voter holds a request for less than the promise that it asks for, and says that it is promised while it saves its vote. So a voter that reports itself free after that long, over a path that is not late, will never vote. If the campaign cannot do without it, the campaign ends.

## Test

`TestACampaignEndsOnceAVoteThatItNeedsIsKnownToBeLost`.

## Cost

None.
