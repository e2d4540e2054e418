# History, side by side

**Stands.** `verify`, `restore` and `books check` read a backup's shards side by side, with two goroutines for each. `backup` compresses them so, and `export` shares its JSON among the cores.
On 4 million records the first three are six to seven times as fast. `backup` gains a third and `export` doubles, since a node gives its readers only so much. [An idle node gives more](#an-idle-node).
The price is twice the memory, and up to two thirds more CPU.

## The figures

Seconds on 32 idle cores, as the median and range of three alternating runs. The ledgers are from `load --funded --rate 100000 --accounts 40000 --markets 2000`, on `dev --nodes 1 --copies 1`, which has 12 shards.
Both builds gave the same counts of records, the same books, and exports of the same length.

| | 0.4 million records: `f1015449` | `b76fdbdc` | 4 million: `f1015449` | `b76fdbdc` | Peak MiB at 4 million |
| --- | --- | --- | --- | --- | --- |
| `verify` | 0.49 (0.47 to 0.51) | 0.15 (0.15 to 0.16) | 4.8 (4.8 to 5.4) | 0.77 (0.76 to 0.78) | 186, then 331 |
| `books check FOLDER` | 0.85 (0.84 to 0.85) | 0.19 (0.19 to 0.25) | 8.9 (8.6 to 9.8) | 1.28 (1.20 to 1.35) | 170, then 393 |
| `restore` | 0.80 (0.77 to 0.83) | 0.28 (0.26 to 0.31) | 7.6 (7.4 to 8.3) | 1.27 (1.27 to 1.30) | 178, then 339 |
| First `backup` | 0.53 (0.52 to 0.63) | 0.35 (0.35 to 0.38) | 6.9 (6.6 to 7.3) | 5.2 (5.1 to 5.6) | 158, then 168 |
| `export` to a file | 2.1 (2.0 to 2.5) | 1.06 (1.05 to 1.09) | 21.8 (19.6 to 22.3) | 10.3 (10.2 to 10.3) | 428, then 105 |

The aim was five times, for all five and at both sizes. Three reach it at the larger size, and none at the smaller.

## How

A profile of `verify` gave half to decompressing and half to checking, so each shard has a stage for each. Everything that a check keeps was already a shard's own: its markets, its accounts and its keys.
Tasks wait for 128 MiB of room, and the error that is reported is the first in the backup, whichever lane met it. Accounts are kept by a hash of 128 bits, so that they hold no pointer.
Half of an export's CPU was reflection over the entries of statements, which now have a plain writer as records do.

## What bounds them now

- **`export`** runs at the 400,000 records a second that a node allows all of its readers while they catch up. That protects bets, and was left alone.
- **`backup`** kept only one and a half cores busy. A node rests three times as long as it reads, for the same reason, and that is the likely bound. It was not profiled.
- **One hot shard** gets two cores, however many there are.
- **Stores, and several copies together,** are still read one shard after another. Each shard would hold a volume of 256 MiB.

## An idle node

A node whose logs have stood still for a second now reads its shards side by side and does not rest, and its readers get eight times the rate. `export` also compresses its announcement on several cores, and syncs its files together.
These were timed only together, in the same way as above.

| | 0.4 million records: `f1015449` | Now | 4 million: `f1015449` | Now |
| --- | --- | --- | --- | --- |
| First `backup` | 0.63 (0.59 to 0.64) | 0.39 (0.37 to 0.41) | 9.3 (5.2 to 10.4) | 1.70 (1.69 to 1.77) |
| `export` to a file | 2.5 (2.5 to 2.6) | 0.82 (0.82 to 0.84) | 19.7 (19.5 to 21.6) | 4.7 (4.7 to 5.0) |

So at the larger size `export` is 4.2 times as fast, and `backup` 3 to 5.5 times, as the old build's time varies. A cluster that takes bets gains next to nothing.
One goroutine in the node encodes a feed, one in the command decodes it, and one writes it, each for about a microsecond a record.

## When to decide again

If a first backup or export of years must be quicker while bets go on. A reader could then draw on several nodes at once.
