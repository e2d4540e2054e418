# Checking the books without reading the history

2027-01-08. It stands.

- **Decision:** each owner sums up its shard at a place in its log. The check then reads the feed from those places, until the halves that stand alone there close every gap between two shards' flows.
- **The number:** with 3 million accounts it takes 0.1 s at rest, and 1.3 to 2.1 s beside 60,000 bets a second. It reads none of the history.
- **Price:** it names the pair of shards that disagree, and not the transfer. An export to PostgreSQL names that.

## The problem
`26e2da2` checked the books by reading every log from its beginning, and sorting the halves on disk. That grows with the history, most of which may be in a store.
Each ledger now keeps flows: a count, a sum and a hash of its halves of the transfers with each other shard. At rest they mirror each other. Under load they never do, because no two shards can be read at one moment.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| Halt, and compare at rest | A check must not stop the betting |
| Read the sender, the receiver and the sender again, and require the middle sum to lie between the others | The slack is what moves in two round trips: about 4,000 bets at the peak. A lost bet hides in it |
| A snapshot by markers, as Chandy and Lamport's | It needs a new entry in every log, and channels that keep their order. Transfers are retried calls, which keep none |
| Send each owner's open transfers with its sums | They say what had not been settled, and not what had not arrived. Transfers that began and ended between two readings are in neither list |
| **Sums at a cursor, and the feed after it** | Built |

The sums ride on the feed's `fromNow`, which already asks each owner for a confirmed place. So there is no new method, role or way to an owner.

Our first version counted every receipt that stood alone. Its verdicts were right, since only an exact match of hashes proves a route. But its test showed a planted penny reported as 82: the last pass had
receipts whose sendings were not yet read. A receipt now counts only once a later pass has ended.
On real processes it then raised false alarms, because it skipped the records in the message that has the sums.

A gap that stays is a loss only [once its sender has closed what it had open](bugs/books-check-takes-a-wait-for-a-loss.md).

A debt fails the check, although the signed sums still balance. It is money that was spent and no longer deposited, and a deposit clears it.

## A backup's cut
A backup keeps all that it read, and the cut is found when it is read back, from the stamps that second halves carry. To trim while writing would need each shard's count of money records in the manifest,
and would read the trimmed entries from the cluster again. The price is a second reading in `verify` and `restore`, only if something was trimmed.

A need is met by a count that reaches it, or by a later epoch. The second is no proof that the record survived. It says only that waiting would not bring it, and without it one salvage would trim every later backup.
Whether it survived is for the flows to say.

A store is checked at its closed cut too, since its ragged end would fail every check under load. It is restored whole.

## Statements in the feed
Entries come only to a reader that sets `entries`. Under `allKinds`, every matcher would be sent a debit for each bet, which doubles what it decodes and tells it nothing.
A filter goes by the account, so that a statement is never split over two readers.

## Measured
All on real processes, on a machine that other work shared, so the times are rough. These are single runs unless they list more.

| Run | Result |
| --- | --- |
| `load --funded`, on 16 cores: the deposits of 3 million accounts | 14.9 s |
| `books check` beside that load, which overloaded those cores. About 11,000 transfers were open | Balanced, in 1.3, 2.1 and 1.6 s. At rest, 0.1 s |
| Eleven checks around a region's death and return, at 4,800 bets a second on 3 cores | All balanced. With the first node dead each took 10 s, since every pass tries it first |
| A store in which one shard was 15 s behind the rest, restored | 8,244 records and 3,932 entries were rebuilt. The cluster and its next backup showed the same totals, and the same one debt |

A check that began while that cluster was reconciling named eight gaps which had closed by the time that it printed them. It now waits for reconciling to end.

## Decide again if
- Operators need the transfer behind a gap, and have no export. A search of two shards' logs would find it.
- Funded bets pass 200,000 a second. One reader could then not keep up with the feed, and the check would have to read it in parts.
