# The line took waiting for work

**Mended.** Writes that waited for a stopped shard or a slow store kept their places in a window, and so kept out their token's other writes. No answer was wrong. `f1015449` had no line, and did not have this.

## How it showed
An independent test of a bet's path found it three ways, and a check of histories a fourth.

- With a third of the shards stopped and 4,000 funded bets a second, 71 to 79% of the bets that needed none of those shards waited over a second.
- With both stores answering in 1.2 s, 3,000 retries a second of evicted bets did the same to new bets.
- Behind 20,000 keys in doubt, the resolve of a bet that had a record was refused before any replica had looked.
- A bet for a shard with no owner waited 3 s in the line, and then 2 s at a replica. The pages said 2 s.

Payouts, their resolves, and bets that wait for their account's refunds did the same.

## Cause
A window is meant to bound the work that queues for a shard. It counted every unanswered write as such work. An undecided answer earns no place, so 8,192 writes that waited filled it for good.

## Fix
- **A write that waits for something else is set aside.** Its replica sends a notice ahead of the answer, by the way that the answer will take, and the line frees its place and its stream's credit.
  That is for a store, an account's shard with no owner, an account's refunds, and a debit that waits for any of those. Between nodes the notice needs protocol 15.
- **A shard that has had no owner for 400 ms has no window.** Its replicas answer the keys that they have, and hold the rest for 2 s. A failover is over by then, so a flood still does not pile up for the next owner.
- A write that finds a store's queue full is asked back after as long as that queue has stood, and not after 50 ms. A release or a payout that is refused while its account's shard is stopped is asked back after 2 s. A funded bet for a market with no owner is asked back after a tenth of the outage so far, up to 1 s. At 50 ms, a test's client was swamped by its own retries.

| Not built | Why |
| --- | --- |
| Free a place after a fixed time | The line cannot tell that from an owner that has stalled, and a flood would pour in |
| Free a write that later ones have overtaken | It holds its place until then. Retries can outnumber sound writes tenfold, and a rare sound write may have none before it |
| A queue for each pair of a market's and an account's shard | It knows nothing of stores, and makes slabs smaller |
| Refuse such writes at once | A failover would cost every caller a retry, and those would come back every 50 ms |

## Test
`TestWritesThatWaitForAStoppedShardHoldUpNoOthers`, `TestNoNoticeCrossesALinkBeforeItsProtocol`, `TestARetryThatWaitsForAStoreIsSetAside` and `TestWritesThatAreSetAsideUseNoPlaceAndNoCredit`.
The fix at first stopped a node that had no ledger when a notice came. The simulator found that at seed 772000, and `TestAReplicaWithNoLedgerIgnoresANotice` shows it.

## Cost
A funded bet's account is hashed once more. After an outage of over 400 ms, the new owner gets the last 2 s of writes at once, up to 262,144 from each replica.
A write that was already waiting when its account's shard lost its owner keeps its place, for up to 2 s. So does one whose account's shard has an owner, but is slow: that is work.
A shard whose owner can release nothing [still has the bug](a-resolve-waits-at-an-owner-that-cannot-release.md).
