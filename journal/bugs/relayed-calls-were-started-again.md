# Copies of relayed calls filled a hot shard's queue

**Mended.** Behind a backlog of funded bets, a shard could spend its time on copies, and its node lose its leases. No answer was wrong.

## How it showed
In [a funded day on separate machines](../the-funded-day-on-separate-machines.md), as a wiped region came back, decisions fell from 120,000 a second to 58,000. Up to 273,000 relayed calls a second were sent again.

## Cause
A relay repeats a call after 500 ms, in case it was lost. The line allows a funded bet longer than that while the witness stands in. The relay holds back only while a queue answers in order, which funded bets do not.
Each copy was then queued, and asked for its debit, like a new call.

## Fix
A node remembers which relayed calls it has yet to answer, and drops their copies. One that comes after the answer is still started, since that answer may have been lost.

## Test
`TestACopyOfARelayedCallIsStartedOnlyOnceTheCallHasBeenAnswered`.

## Cost
A map is changed twice for each relayed call. Copies still cross the link.
