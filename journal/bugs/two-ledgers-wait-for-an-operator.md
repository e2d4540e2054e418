# Two ledgers wait for an operator

**Mended.** Two salvages that knew nothing of each other make two [generations](../one-history.md), which never take part in each other's elections. The status names the nodes to empty. The tests are `TestNodesOfTwoGenerationsExchangeOnlyThatFact`, and `losses.table`.

The rest of this page is from while it was open. A node that `recover` gave up may return with its disk. But if it holds a ledger from a recovery of its own, and no safe majority holds the other, its shards stay stopped until an operator empties one side. Nothing is lost.

## How it showed
In the scenario `histories` of [the outside check](../../test/promises/README.md), with `seed=434824370`. After three recoveries, each after a power cut, a fourth refused with "two ledgers".
Every node was up, and all four shards were still stopped 71 s later.

## Cause
It is the price of [not letting chance choose](chance-chose-between-two-ledgers.md), which lost bets. Eras are drawn at random, so neither log says which recovery came later.

## Fix
None yet. Only the operator knows which side was given up last, unless a log that remains records it. A grant could name the nodes that its recovery gave up, but when each names the other that decides nothing.

## Test
`TestShardsGoOnByThemselvesBesideALedgerThatWasGivenUp`, which is expected to fail.

## Cost
None.
