# `status` advised `recover` for ever, beside a node that a lost generation had given up

**Mended.** Shards stayed stopped until somebody thought of a restart. Nothing was lost.

## How it showed
`homeward sim --seed 88200007053` fails at `88e2db18` with *doing as status says brings every shard back*. One node begins a salvage's generation, tells south-1 of it, and then loses its disk.

## Cause
A node that hears of a later generation takes no part until that peer shows that it has lost it. This peer had been removed, and was never heard again. One that is destroyed does the same.
Only south-1's refusals and its log said why it took no part. To `status` it was a running node whose replicas were silent.

## Fix
A node's status names those peers, in `givenUpBy`. `status` says to find the later generation, which may be taking bets, and to restart the node only if all of those disks are gone.
The node could instead forget after some silence. But silence does not show that a generation has gone, and two ledgers would then take bets.

## Test
`TestStatusFreesANodeThatALostGenerationGaveUp`. The seed's run is the same until `status` first speaks.

## Cost
One field. A node of an earlier build does not set it.
