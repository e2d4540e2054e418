# An attack on rebuilds and volumes

2027-01-08. A record, and no decision. A model that had written none of the product attacked it on real processes, with the source, from `e9c53f73` to `00ce43bb`.
It was being mended meanwhile, so no one commit has met every story.

**No run lost a bet that it had to keep, or answered one wrongly. Three stalls, two pieces of bad advice and two false promises were found.**

## What was played

Clients kept their own answers. Stories of rebuilds ended with a retry of every answered key in both regions, and a comparison of the answers with each region's ledger.
The random stories used a build with three smaller constants: it skips from 128 entries, frees after 2 s, and writes a run of the index 64 times as often.

| Stories | Runs | What they reached |
| --- | --- | --- |
| Random kills, pauses, cuts, wipes, rollbacks, rot, drains and backups around a rebuild, with one bad site. Then the audit, and `verify --heads` | 34 | 532 rebuilds, 70 freed replicas, 70296 answers |
| Random disasters, some during a rebuild, with a script that obeys `status --json` | 11 | 18 that took a salvage, up to three in one cluster |
| Some nodes lag, North is rebuilt, and then some stay dead | 12 | 52 rounds, of which 20 took the `recover` that `status` advised |
| A rebuilding replica has the longest log | 6 | It was elected 11 times. Two runs met the missing folder below |
| By hand, on the stock build | About 25 | A full disk; rot at the donor and at a stopped receiver; eight kinds of harm to a folder; a revocation and a halt meanwhile; `ccb1f64`'s disks packed through ten kills; earlier findings about salvages |

## Found

| What happened | In the fault model? | Since |
| --- | --- | --- |
| One replica had skipped past its lagging neighbour. South crashed, and one node of it returned. No owner was elected, and `status` advised waiting | Yes | A replica that is not vouched for gives its files. Replayed |
| A replica had every volume and lacked only the index when its donor died. The shard stayed stopped, and `salvage` refused | Yes, while the donor is only down | It replays the index. Replayed |
| A rebuild never ended if the shard's folder of runs had been removed | Yes | `TestEveryRunIsLackingIfTheShardsFolderIsGone` |
| That refusal of `salvage` suggested emptying the node with the only copy of another shard | No | Reworded. Not replayed |
| After a salvage that was cut short, the remedy was to bring back a node that was running | No | It names the node to empty. Replayed |
| A salvage deleted copied volumes beyond the log that it kept, and exported none of them | No: two bad sites | They are set aside. Not replayed |
| A rebuilding region and the witness met the definition of a safe majority, and take no bet | Yes | The definition was changed |

## Left as it is

- One wrong bit in a volume's footer makes all of its entries unreadable, though their blocks are sound. If no other copy is left, a rebuild stops at that volume. `status` raises an alarm. That takes two bad sites. The footer has since got [a spare](season.md#what-else-was-mended).
- Twice a rebuild fell to 40 to 80 KiB/s for some seconds, on a link that could carry far more. The machine was starved, which [would explain it](bugs/a-rebuild-crawls-beside-a-starved-node.md).

## Limits

All of it shared four cores, on a machine whose load was 60 to 110. No ledger passed about 10 MB, so no segment of the default size was freed. Kills leave the kernel's cache, so no power cut was played.
Only the stories that then lost a disk tested `durableIn`. The harness was wrong three times: it took a bet and its cancel for one key, it expected `kind` in answers of `ccb1f64`,
and it once broke the index folder of a replica that had just finished, which stopped that node.
