# The thin index: what stays on a disk when its volumes have left

**This stands.** Once volumes are evicted, a merge drops their links from the index, but for those of resident markets and of deposits. Each other market leaves a pointer into the volumes' own tables of keys.
What settled it: at 15 bets to a market the index grows by 1.4 bytes a bet, where it grew by 15.
Its price: a request about an old market reads a store several times, even if its key is new, and is undecided while no store answers.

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

## How it was checked
Of 1,000 fresh seeds, 416 thinned an index, 12 lost power in the middle of that, and none had a violation. So a test of the index also cuts the power at every step.
Seeds caught seven of nine planted bugs, by seed 131. Two survived 1,200 seeds, and have tests instead: a filter that lacks thinned keys, and a release that is not filed under its bet.

On real processes, first answers were kept and 1,200 were asked for again after each fault: kills as a thin run was being written, a wiped node, a wiped region, rot in a thin run, a salvage and a restore.
All were the same. With both stores away, hung, swapped or with flipped bits, each was the same or undecided, and new bets, deposits and markets went on.

**A damaged thin run was at first treated as any other.** But its rebuild reads the archive, for hours, or not at all while no store answers. The owner kept its shards and refused what met the bad page,
and a restart deleted the run and so the whole index. Now the node steps aside, and the run outlives a restart.

## Five years
`homeward drill season --scale 0.05 --nodes 2 --shards 1 --duration 14s`, once at each size, on three cores of a busy machine:

| `--history` | 5 million | 20 million |
| --- | --- | --- |
| Bytes a bet that stayed, with the runs that were not yet thin | 1.52 | 0.87 |
| The largest node after the first tenth, and the last | 251, 286 MB | 407, 444 MB |
| A retry from a folder, p50 of about 100 | 19 ms | 26 ms |

Memory is level within each run. The larger has volumes of four times the size, which may be why it starts higher.

`go test ./internal/storage/index -bench Years -benchtime 1x` thins each night, with 1,000 markets a day and 15 bets on each:

| Days | 183 | 1,826 |
| --- | --- | --- |
| Bytes a bet | 1.37 | 1.36 |
| Most runs | 7 | 10 |
| Times that each thin byte was written | 7.2 | 9.6 |
| Reads for a new market, with no cache | 14 | 27 |
| Reads for a boot | 378 | 685 |
| Of 100,000 new markets, those that searched a volume | 0 | 0 |

With 10,700 stubs of 4 KiB volumes, a node answered 0.2 s after its start, was a copy after 10 s, and after a wipe in 38 s. The rest is arithmetic:

- 31 billion markets at 20 bytes are 0.62 TB. A volume ends at 256 MiB and each day, which makes 75 stubs a day.
- Each thin run covers over twice the log of all that are newer, when it is left alone. So 1,826 days have about 10, beside at most 18 that are whole.
- A new market needs a store only if its 64-bit hash is an old one's. With 2.6 billion in a shard, that is about one market a year in the whole cluster. A new bet or deposit has no such false hit in a pointer.
  A deposit's tag has 56 bits, so a few dozen a year read one old entry in vain.
- Two entries a bet on statements added 1.04 bytes, with each account used daily. A market that is still unpaid where a thinning ends keeps its row, which could add 1.4 more. So **funded bets may miss the 3 bytes.**

`FuzzThinning` then found two wrong answers, each within 800 inputs. Both inputs are kept. A credit with the serial 0, which no shard sends, was taken for absent.
And if two markets shared all 64 bits of their hash, one's pointer could fit the first records of the other, which then seemed never to have been created. The longest fit now wins.

A third took 30,000 inputs, and needs no collision. A search that met a thinning missed its market's row, but found its key. Its second try then returned at once, and the ledger took the market for one with no records.
Such a search now answers for its key alone.

## What is left
- **A market that was bet on before it was created, with a thinning in between, needs a store once after each restart.** Until then its new bets are undecided.
  Keeping the links of markets that were never created would end that, but anybody could then grow the index for ever with misspelt names.
- **A damaged thin run is rebuilt from the stores,** and the oldest covers most of history. Rot in its state or footer still costs a replay of everything at the next boot.
  Erasing the node, so that it copies a peer's index, is far quicker. Nothing does that by itself.
- Recalling volumes does not bring their links back. Their tables serve as well from the disk.

Decide again if long-lived markets matter. Each of their volumes is searched, side by side, so it may be better to keep their links.
