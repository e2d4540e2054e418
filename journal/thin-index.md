# The thin index: what stays on a disk when its volumes have left

**This stands.** Once volumes are evicted, a merge drops their links from the index, but for those of resident markets and of deposits. Each other market leaves a pointer into the volumes' own tables of keys.
What settled it: a history of 5 million bets left 1.5 bytes a bet on each disk.
Its price: a request about an old market reads a store two or three times, even if its key is new, and is undecided while no store answers.

## The problem
[Evicting volumes](evicting-volumes.md) left 11 bytes a bet and 64 a market on each disk. That is 7 TB after five years, and a rebuilt replica copies it before it serves.
The goal was under 3 bytes a bet, with no volume read for a new market, a deposit or a bet on a live market. A key that is wrongly absent is a bet charged twice.

## Options
| Option | |
| --- | --- |
| A run in each volume, and a checkpoint at each boundary. The first plan; not built | [Volumes](volumes.md) came to have unsalted tables of their own, and boundaries that no ledger sees |
| Upload the old runs too. Not built | Each replica has its own salt, so a store would hold two or more indexes, and each would need its own repair |
| Drop links, and keep each market's row as its pointer. Not built | At 15 bets to a market, the rows alone are 4.3 bytes a bet |
| **A filter on an ordinary merge** | It needs no new step of recovery, and no agreement with volumes' boundaries. The pointers come in the same rename as the links go. A thin run can be copied, scrubbed and rebuilt as any other |

**What a thin run keeps depends only on the log up to its own end.** The first thought was to ask the ledger which markets are live now. But a boot may drop later runs, and replay.
The ledger would then have a live market whose links had gone.

**A market of up to 48 records loses its row,** and is added up again from them. A retry skips that, since it needs only its own record. A larger market's row costs under 2 bytes a record.

**Accounts have no pointers.** The plan gave them one for each volume. Three cheaper things do instead:

- Deposits, withdrawals and changes of status are linked in a range of tags of their own, which is never dropped.
- So are a statement's anchors: one for every 32nd entry, and one for its first of each day, which leads to the entry before. A page searches only days on which it has entries.
- The thin part's last state says how far each other shard had been credited, and had closed debits. A transfer that is later cannot be in it.

The last was nearly missed. Reconciling after a salvage asks for exactly the entries that are absent. Each question would have searched every volume, and outlasted its call, so that no old cluster could have reconciled.
The market now says where in its log the record lies.

## Traps
Each is a test in `storage/index/thin_test.go`.

| What would go wrong | What prevents it |
| --- | --- |
| A market's row has gone, and it is created again | A pointer is a row with the same hash, so the filters that answer `MayHaveRow` have it |
| A release finds its bet, but not an earlier release | Volumes file a release under its bet's key too. The search reads every match, and any failure refuses it |
| A closed market shares 24 bits of tag with a live one | Links are kept by the markets that stay |
| A bet is rejected before its market exists, and thinned. After a restart the market's filter lacks it | A market with a pointer starts with no filter, and its first search reads those records |
| A search begins, and its market closes and is thinned | It looks for pointers as it runs, and starts again if the thin part changed meanwhile |
| A credit that is out of order searches years of statement | The thin part's last state |

Two more have no test of their own. A thin run has another name than the run that it replaces, or a peer in the middle of copying would get pages of both, with good checksums.
And the newest run is never thinned, since a boot may need its links to prove that the chain is of this log.

## What is left
- **A damaged thin run is rebuilt from the stores,** and the oldest covers most of history. Erasing the node, so that it copies a peer's index, is far quicker. Nothing does that by itself.
- Recalling volumes does not bring their links back. Their tables serve as well from the disk.

Decide again if long-lived markets matter: each of their volumes is searched, so keep their links.
