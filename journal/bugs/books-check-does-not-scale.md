# `books check` never ended with 512 shards, and was quadratic in debts

**Mended.** Both came from asking for the books in pieces that were sized for the worst case.

## How it showed
An independent test of the limits ran it on an idle cluster with 768 shards a home: every node was left as silent. After two million reversals into debt, it had printed nothing in two minutes.

## Cause
- A stream asked for as many shards at a time as would fit a frame if each had traded with all the others. That made 171 rounds with 1,024 shards, and it sent nothing meanwhile. Its reader leaves after 3 s.
- A page had 8,192 debts for the whole cluster. For each page, every shard put all of its debts into maps, in the node's loop, and then sorted them.

## Fix
- A stream asks for 24 shards, and then goes by the size of the books that came, at most doubling. It sends what it has every half second.
- A ledger keeps its debts in a tree, of which a copy costs nothing. The census no longer collects them. Its pages are cut beside the loop. A fetch has 768 KiB of debts, and each page after the first takes eight fetches.

The first attempt gave each shard 512 KiB, and asked for 24 at once. An independent test of that fix put one region on 10 Mbit/s, where every such fetch timed out and the check never ended.

With 768 shards it now takes 2 s, on three busy cores. On 32 idle ones, two million debts took 7.5 to 8.4 s with that first attempt, and 30.4 to 31.0 s with 512 KiB a fetch, in turn. With 768 KiB, one run on ten shared cores took 24.4 s. Most of that is a round trip and a new count for each fetch, and half of the fetches are for a home that has no debts left.

## Test
`TestTheBooksOfTheMostShardsTakeFewFetchesAndNoLongSilence`, `TestNoFetchHasMoreDebtsThanAThinLinkCarriesInTime`, `TestDebtsComeInFullPagesWithAllElseThatALossHasLeft` and `TestBooksThatTakeManyStepsAreRightAsOfTheLast`.

## Cost
About 50 bytes for each debt, in each replica. Every page still has the shards count their accounts again.
