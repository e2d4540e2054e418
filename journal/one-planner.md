# One planner for every copy

**This stands.** Restore, verify, salvage and mend ask [one package](../internal/storage/copies/doc.go) what some copies can supply between them. Anything else that may hold bets stops them until `--give-up` names it.
Twelve independent scripts had each lost bets, with exit 0, by one of three sets of rules. The price is that a salvage reads stores through the operator's machine, and that scripts stop where they once went on.

## The problem
One store was read back from its receipt. A second store had rules of its own, and a salvage a third set, inside a node. All ended logs only at receipts, joined files only end to start,
and took what they could not read for absent. The losses are in [restore's page](bugs/a-restore-drops-what-the-stores-hold.md) and [salvage's](bugs/a-salvage-passes-over-copies.md).

## The decision
- **Files decide, and receipts only testify.** Nodes upload only released entries, so a file that continues the chain is good with no receipt. A receipt names the generation, dates the log, and shows that something is missing.
- **Plan by names, and read at the joints.** A name has the hash at both ends. Only where one file begins inside another is a block read. A file that fails is struck out and the plan is made again, so a restore still reads the ledger twice.
- **Epochs tell whose a branch is.** A store keeps the history that a salvage gave up, and files do not name their generation. But each generation leaps over a million epochs. A branch far below the kept epoch was given up already. Any other is a doubt.
- **A doubt's name says what goes.** `north/0:41-` is that shard from entry 41. If another file fails in the next run the name changes, so an old flag gives up nothing new.
- **Nodes only list and fetch.** Each request has its own time limit, and backups join stores in one place.

## Options that were not built
| | Why not |
| --- | --- |
| A refusal for each case | It keeps three sets of rules, and refuses where the copies have everything |
| Join the stores in a node | The operator's backups are not there, and no one node need see both stores |
| Check every file before planning | A third reading, of what takes days |
| Have `status` run the planner | Every survey would list both stores. It needs no figure: a salvage keeps all that a restore from the same copies would |
| Ask for `--give-up` for a witness's entries beyond a gap | Those are what a salvage is for. The plan lists them, and `cut-off/` keeps them |

## What went wrong on the way
The property test found two faults that the scripts on real processes had all passed.

- Seed 102: a route read its first file to the end, although the next began inside it. The rest of that file was the history that a salvage had given up.
- Seed 318: after a failure, the new plan reached the entries already read by way of a file that could not be read, and then doubted a receipt there. A log now remembers the files that it came from.

After those, 60,000 seeds passed, each in six orders. Six old faults were then put back, one at a time, and each failed it: joining only end to start,
taking the first source's generation, stopping at a file that cannot be read, and saying nothing of a gap, of a failed listing, or of a receipt that is not reached.

## When to decide again
A restore lists only the newest folders of pieces, unless it finds a gap. A fork that lies wholly in older ones, and has no receipt and no volume, goes unseen. Nodes now keep such receipts, so that takes a store written by `2920495c`.
If files ever name their generation, the rule of epochs can go.
