# A closed cut, and the proof that the books balance

2027-01-05. This stands.

- **Decision:** a restore keeps the largest prefixes of the logs in which no record lacks what it follows from. `books check` reads the same cut, and
  matches the halves of every transfer by key, on disk.
- **The number:** a backup taken at 50,000 funded bets a second had 39,930 half transfers. Trimmed, it had none, and all that had been acknowledged before it began ([the run](runs/funds-on-separate-machines.md)).
- **Price:** one more reading of the backup. Checking a running cluster copies its whole ledger to a temporary folder first.

## The problem

A backup is a prefix of each shard's log, and each is read at its own moment. That was a consistent ledger while shards shared nothing. Now a bet is
a debit in one shard and a record in another, and a backup can hold five kinds of half:

| It holds | Without | Restored as it is |
| --- | --- | --- |
| An accepted bet | Its debit | Money is made |
| A credit | Its payout | Money is made |
| A refund | The bet's rejection | A retry could be accepted on the refunded debit |
| A debit's settlement | The accepted bet | Money is lost, since no owner sweeps a settled debit |
| A payout's settlement | Its credit | Money is lost, likewise |

The other halves, a debit or a payout alone, are just open, and the new owners finish them as after any failover.

## The cut

| Option | Built | Why not |
| --- | --- | --- |
| Stop the money while the ends are read | No | A backup would show in the bettors' wait, and one stopped shard would stop them all |
| A marker through every shard, as Chandy and Lamport do | No | A new message in the core, for a reader that today costs the loop nothing |
| Cut every shard at one time | No | It needs clocks to agree within a round trip, and money must not depend on a clock |
| Repair after the restore, by making the missing half | No | The account may since have spent what the missing debit would take |
| **Each record names the mark that it follows from. Trim until all are met** | Yes | |

The marks were there already, for [debiting a key only once](funds.md). A record follows only from what was released before it was decided. So all
that was released before one moment is closed, and since a backup has all that was released before it began, the largest closed cut has too.

**The folder is not trimmed, only what is read from it.** The next run adds the missing halves, and the same batches then count. So the format
and the cursor did not change, and neither did old backups.

**Trimming cascades,** as in the domino effect of uncoordinated checkpoints: a batch that goes may be what another shard's needed. Remembering every
batch's needs would take memory by the length of the history, and reading the backup again for each round would take a pass a round. So each shard keeps its last 16,384
needs that were further than any before, and of the older ones only the furthest in each shard. If the cascade reaches those, the backup is read again. A test
holds that against the plain definition, with room for 1, 4 and 1,000 needs.

Our first test of real processes passed with the trimming taken out, three times in three: four small shards end too close together. It now
reads the southern ones late, and without the trimming finds 68 halves.

**A recovery leaves needs that can never be met.** After `recover --accept-loss` a bet may name a debit that is gone. Waiting for it would trim that
market's shard back to the recovery, in every later backup, and then the others after it. A need is therefore met once the other log has gone on to a later epoch.
As first stated, the rule took the epoch of the last batch that is kept. That is wrong for a shard which has decided nothing since, or whose first new batch is itself
trimmed. It is now the epoch of what comes *next*: the first batch that is trimmed, or else the cursor's.

## Withdrawals after the backup

They are paid, and the restore puts the money back. Freezing every account would mirror the suspension of every market. We did not build it:
it is millions of entries, then millions to reopen, with self-exclusions to be told from the rest. And it would guard a door that is shut, since no old token
works in a restored cluster. What the operator needs is to be told, at that moment, to send the recent requests again. Their keys make that safe to overdo.

## The proof

| Option | Built | |
| --- | --- | --- |
| Sum `ReadAccount` and `ReadMarket` | No | Nothing lists the accounts, it holds only at rest, and it names nothing |
| Match in memory, forgetting each pair | No | Shards are read at equal rates in bytes, so a hot one falls behind by most of the history |
| A sum of hashes in each of many buckets, and a second pass over those that are not zero | No | No temporary files, but it cannot see a key that was accepted twice |
| **Write each half to a file chosen by its key's hash, and match one file at a time** | Yes | Exact, in one pass |

It checks about 320,000 records a second, mostly on one core. From 10 to 23 million records of the same 2.2 million accounts, its memory went from 658 to 681 MiB.

It reads the logs and not the feed, for the settlements. A debit without a bet is in transit if it is open, and lost if it was settled. Without them the
only test would be its age, which after a power cut or a restore says nothing.

A record is never undone, so after a loss the books never balance again, even once the customers have been paid. A check that always fails is soon
not run. So `--known` takes an earlier report, and passes over exactly its findings.

## The feed

Entries go only to a reader that asks, since a debit has a bet's key and terms and would be taken for a second bet. Payouts stay among the records, because
leaving them out would put gaps in a market's positions. That left one way to lose money unseen: an old export passes over a deposit, is upgraded, and
carries on. Its cursor therefore remembers that it passed an entry, and is refused to a reader that asks for them.

## When to decide again

- If checking from the beginning takes too long. A report could carry its balances, open transfers and cursor, and the next start there.
- If anything but a transfer comes to depend on another shard. It must then name a mark.
