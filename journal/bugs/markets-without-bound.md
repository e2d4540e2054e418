# Markets, and their filters, had no bound

**Mended.** A `trading` token could fill every replica's memory with markets, across restarts too, and any `bets` token could slowly do so with bets on one market.

## How it showed

2.15 million markets took 3.1 GB in about 25 s. After a million, a node that was restarted held 918 MB. Revoking the token freed nothing. A loop with a bug would do as well as an attacker.

## Cause

A market that is open or suspended is never evicted, and every creation was admitted. Its filter grew by some 5 bytes for each record, even a rejected one, for as long as it stayed in memory.

## Fix

Each home region may have 1,000,000 markets that are open or suspended, in equal parts for its shards. Beyond that the owner refuses a creation with `resource_exhausted`, and says to close markets.
That is no record, so the same request succeeds later, and replicas apply what they did before.

A node's filters share 2 GiB. Equal parts for its 48 shards would have slowed one hot market from its six millionth bet on. A new layer may take half of what is left, so one flooded market leaves room for the others. A filter that may not grow takes its keys all the same.
It then has more false positives, each of which costs a search of the disk, and never a wrong answer. Dropping its old layers instead would have sent *every* new bet to the disk at once.

## Test

`TestAShardRefusesMarketsBeyondItsBound` in `internal/server/host`, and `TestAFloodedMarketsFilterStaysWithinItsBudget` in `internal/core/ledger`.

On real processes, one token created markets in both homes for 90 s, with every shard on the one node and the whole cluster on two cores. It got exactly 2,000,000, after 50 s. The node had grown by 2,956 MiB at most, and then stayed at 2,670 MiB.
No lease was lost, and a wallet's stream did not break. `suspend --all` then took 42 s, and `reopen --all` 56 s.

## Cost

A token that fills a shard with markets keeps others from creating any there, until those are closed. A node whose filters have spent their room, which takes some 400 million bets on markets that are still open, decides new bets more slowly. How much more was not measured.
