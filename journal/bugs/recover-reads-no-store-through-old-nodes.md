# `recover` compared no store through nodes of `2920495c`

**Mended.** It took old disks in two sites.

## How it showed
An independent test of recoveries ran the new command on such nodes, whose disks were older than both stores. It warned, exited 0, and lost ten answered bets.

## Cause
Those nodes cannot take the steps `list` and `fetch`. Their refusal passed for a store that is out of reach.

## Fix
The command asks them with their own step, `inspect`, and holds the answer to the same rule. To refuse instead would have kept shards stopped until the nodes were upgraded, and had made their indexes again.

## Test
`TestARecoveryComparesTheStoresThroughNodesOfTheLastRelease`.

## Cost
Such a node tells of a later generation only in the words of an error, which the command matches. It gives no time for a receipt. The step can go when protocol 12 does.
