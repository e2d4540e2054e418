# A retry was charged twice after one bad bit in an index

**Mended.** After a bet that came before its market was created, and one damaged page in an index, a retry became a second bet, a cap was passed, or an aborted key was accepted.

## How it showed

A follower evicted a market that had only a rejected early bet, and then applied its creation. That left it a live, *partial* book, which only a call at that replica completes.
The node booted with one bad page in the shard's index, and later became the owner. A retry was then accepted at a new position, and the escrow doubled. `status` showed every copy throughout.

## Cause

After a boot with a bad page the markets have no filters, and a search takes their place. For a partial book the search loaded the market's rows, and looked only in the entries that they cover.
But a live market's last row is that of its creation. So every later key was absent. The filter was then refilled from the same short span, and went on denying those keys and their accounts' holdings.

The tests missed it because they called every replica, which completes its books, and created every market before its first bet.

## Fix

A market's rows say where its keys end only if the market has left memory (`Search.storedSpan`). The other users of a partial book were read again: pages, holdings, checkpoints and rebuilt runs. None trusts the rows' end.

## Test

`TestARetryIsFoundAfterABootWithOneBadIndexPage`, `TestMaxLiabilityHoldsAfterABootWithOneBadIndexPage` and `TestThreeReplicasWithRottingIndexesMatchAModel` in `internal/storage/index`.
`TestARetryIsChargedOnceAfterOneBadBitInAnIndex` does it to real processes.

One seed in twelve of the simulator now has markets that are bet on before they are created and after they close, a client that seeks the owner, and boots with rotten indexes (`fixtures.go`).
At the end every replica is asked for each market's newest bet. Without the fix, 7 of the first 1,500 seeds failed, and the first of them was seed 152. The referee also holds each rejection against its market's status and cap.

## Cost

None. The search now reads the span that it would for any other market without a filter.
