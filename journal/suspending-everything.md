# Suspending every market is a list and ordinary changes

2027-01-05. [A halt](a-halt.md) has replaced it. Blanket suspensions remain, for one sport or one match.

- **Decision:** a client lists the markets, and sends each an ordinary suspension with a mark, `blanket`. A restore writes the same records. `reopen --all` reopens the markets whose newest change has the mark.
- **The number:** beside the peak, 200,000 markets are listed in 1.3 s and suspended in 2.2 s. The goal for each was 10 s.
- **Price:** a record for each market, each way. It is not atomic: markets that have not been reached take bets for those seconds, and it does not stop new ones from being created.

## The problem
A review that used Homeward as a new customer would found no way to see which markets were open, and none to stop them all, short of keeping a list
elsewhere and making 200,000 calls. And a market that was suspended after a backup came back open, to take bets on a result that was known.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| One switch in each shard's log | Instant, and 48 records. But a market's status would no longer follow from its own records, on which the feed, the export, the audit and `marketVersion` all rest |
| One call, which the server carries out | A delayed or hedged "reopen all" would list the markets when it arrived, and end a later suspension: [the stale reopen](stale-reopen.md) again, 200,000 times |
| A reserved request id as the mark | No new format, but `suspend-all-1` is just what a trader's own script would use |
| A file of what the command suspended | It is lost with the laptop, and a second operator cannot use it |
| **A mark on the record, and a client that lists and changes** | |

## The rules that make it exact
- A blanket suspension of a market that is suspended already is rejected, unless it names the version of another blanket one. So it never takes a trader's over, even in a race. Naming the
  listed version would do that too, but a market that flaps in play could then dodge every try.
- A market that is suspended already [gets another suspension of its kind](bugs/late-reopen-undoes-suspend-all.md). At first it was passed over, which let a late reopen in.
- Any other accepted change clears the mark. A trader who suspends a market again has made it theirs.
- A reopen names the listed version, as any reopen must.
- The two commands [leave marks](bugs/running-reopen-undoes-suspend-all.md), so that the older knows of the newer. Since then `suspend --all` exits after 3.5 s at the soonest. The figures below are from before.

## Listing
Each ledger keeps its live markets in a B-tree by id (`github.com/google/btree`), which only a creation or a close touches. A page then costs its own length, where
a scan of the hash table would cost all of a shard's markets in one turn. The gateway asks each shard of one home for a little over its share, and cuts the
merged page where the first full answer ends. The cursor is just the last id, so any node can go on from it.

A list that must be complete would let one stopped shard keep all the others open, in the very emergency that the command is for. So a page may leave shards out and name
them, and the command goes round again, [through the other region](bugs/suspend-all-asks-one-region.md).

## A restore
It adds the suspensions to the logs before any node starts, so there is no moment at which a bet could get in. They take a new epoch: in the last
epoch of the backup, one would share its market, position and epoch with a lost record of the old cluster. For the same reason [their versions leap](bugs/restore-reuses-versions.md).

## Figures
`homeward drill suspend-all --duration 30s`, alternately with `peak`, three times each on a quiet machine of 32 cores, at `62125a2`. Every run passed its audit, with no handover.

| | List, s | Suspend, s | Reopen, s | p99.9 of all bets, ms | p99.9 of the worst second, ms |
| --- | --- | --- | --- | --- | --- |
| `peak` | | | | 61, 62, 67 | 67, 69, 77 |
| `suspend-all` | 1.3 to 1.4 | 2.1 to 2.3 | 2.1 | 66, 66, 74 | 76, 84, 92 |

On a machine with five runnable threads to a core, one run took 8.7 s to suspend, and the bets' p99.9 was 922 ms. Seconds with no sweep were at about 200 there. The command
does not slow down for bets: changes go ahead of them, up to 6,000 at a time. With North killed one second in, and no bets, it suspended all 200,000 in 4.8 s.

## Who asked
The mark and the token's name are a record's *cause*: a word of flags, and the fields that they announce. A decoder refuses a flag that it does not know, so the name
could be [the first feature behind a version](../CONTRIBUTING.md) with no other change of format. A batch with no cause has the bytes that it had before, and bets have none.
The name is not a term of the request, or a retry that came through a colleague's token would be a conflict.

## Decide again if
Seconds are too long. A switch in each shard that *refuses* bets, as undecided, could cover the sweep without touching any market's records.
