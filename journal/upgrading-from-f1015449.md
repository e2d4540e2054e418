# Rehearsing the upgrade from `f1015449`, and a first day

2027-01-10. This stands. The runs were made and judged by a model that had written none of the changes.

- **The number:** in nine upgrades of a real `f1015449` cluster under a funded load, no record was lost and no answer was wrong. Every audit by the new build passed, and the books balanced.
- **Found:** [an old export outlived the migration of its schema](bugs/an-older-export-outlives-the-migration.md), a test checked less than it seemed to, and the changelog lacked four warnings.
- **Not shown:** any speed. Everything shared four cores of a busy machine, with no delay between the regions.

## What the tests leave out
[The rolling test](../test/integration/upgrade/rolling_test.go) sends the new build's load through its Go SDK, archives into folders, and uses no new feature afterwards. So this rehearsal used the old build for all that it could.

| | |
| --- | --- |
| Cluster | `f1015449`'s `init`, `serve` and `found`. 2+2+3 nodes, each with its own program and configuration. North's store was MinIO and South's a folder, with volumes of 256 KiB that were evicted after 5 s |
| From before | A token of each role and a revoked one, funded and plain bets, payouts, a half-paid file, stops, heads, a backup and a cursor |
| Throughout | The old `load --funded` at 1,000 bets a second, with transfers, cancels, payouts, suspensions and deadlines. The old Go, TypeScript and Java SDKs, each writing and following the feed. The old `export --follow` into JSON, CSV and PostgreSQL, and the old `backup` every 7 s |
| At protocol 14 | A node is wiped. Then the audit and `books check`, the same 90 calls by the old tokens, and a retry of every seventh write of the SDKs. Each reader is compared with a new export, as are three exports that had been killed before the upgrade |
| New on old | Limits, an `until`, reversals and a `resettle` on the old accounts and payouts, one leaving a debt. The half-paid file is finished, and the paid ones are run again |
| Last | Both stores and both backups are verified against heads from before and after. Three restores follow: the old backup, the one that both builds added to, and the stores. Each takes the old cursor, a limit, a reversal, an audited load and a backup |

## Every run
| Run | New build | The upgrade | Result |
| --- | --- | --- | --- |
| 1 | `afabfe13` | `node restart --all`, in 28 s | Held, with 93,701 records. The script named the wrong bet in TypeScript's cancels, and waited for a halted cluster to take bets, so it was stopped during its second restore |
| 2 | `afabfe13` | The command and a node are killed half way. With North new and South old, each region is killed and wiped. South is upgraded while dead, and North is killed as it returns | Held, with 179,915 records. Bets waited up to 12 s, since North died before South had caught up, and stayed away for 6 s. The script misread the protocol, as the test below did, and took one undecided `ListMarkets` for a changed right |
| 3 | `afabfe13` | All but one witness node, and then back to `f1015449`, and then all | Held. New features were refused meanwhile. The old build read the disks, the backup and the export that the new one had added to |
| 4 | `a1ce4cd9` | 2+2+1. For 90 s a node or a region is killed, stopped, paused or wiped, and returns with either build. Then one node is put back just before the protocol rises, and North is killed just after | Held. The longest of the SDKs' 13,195 writes took 0.65 s |
| 5 | `47b414d5` | 2+2+1 with TLS and no archive, at 4,000 bets a second, with 260,000 accounts. Every node is killed six times, and four times the mix of builds changes. Two machines go back to snapshots from before, old program and all | The audit passed, and the books balanced. Both machines were refused, and caught up once upgraded. This run had no readers or restores |
| 6 | `90fadcd9` | As run 1, in 53 s | Held, with 149,283 records. The SDKs' longest wait, 2.5 s, came before the upgrade began |
| 7 | `90fadcd9` | As run 2, but North is killed only once protocol 14 is in force | Held, with 238,875 records. The SDKs waited up to 3.9 s, and a wiped North took 27 s to have every copy |
| 8 | `90fadcd9` | As run 3 | Held, with 244,201 records. The SDKs waited up to 0.84 s |
| 9 | `90fadcd9` | As run 4, with another seed | Held, with 243,557 records. The SDKs waited up to 1.1 s |

Most runs shared their cores with one or two others. In runs 4 and 9 the old node came back before the protocol rose, so neither met the other side of that race.

| Smaller runs | Result |
| --- | --- |
| An idle cluster of both builds gains an old node, loses one, renews its certificates and is halted | All carried on. Without `plain_accounts`, plain bets were rejected from the moment of protocol 14, and earlier ones could be settled |
| `2920495c`, then `f1015449`, then this build, node by node under a funded load | Held, at the second attempt: the first script asked for no records. Both builds agreed about a market that the new one created suspended |
| That cluster's backup is restored by `f1015449`, and upgraded while its funds are on hold | The new `books resend` ended the hold |
| `2920495c` straight to this build, with one stop, funds and 195 stubs | Both regions gave its 46,179 records and 44,175 entries unchanged |
| The old command is killed an eighth of the way through 60,000 deposits | The new one finished the file, to the penny. The old export beside it showed the bug above |
| The recorded disks of `0ee9350`, `26e6541`, `73b537c`, `ccb1f64`, `2920495c` and `f1015449`, in [the tests](../test/e2e/upgrade_test.go) | All opened whole, and their backups were restored. `f1015449`'s gave 909 recorded answers again |

## What the old programs do at protocol 14
The changelog now warns of each.

| Program | Does |
| --- | --- |
| `audit` | Calls an excluded customer's rejected deposit a broken promise |
| `books check` | Exits 1 for a debt that a reversal left |
| `backup --verify` | Calls a backup damaged that was taken after the limits and reversals. The old `backup` still adds to it soundly |
| `export` | Writes new kinds as numbers, and without their new fields. The migration in PostgreSQL names the kinds and mends the sums, but cannot bring the fields back |
| The Java SDK | Throws when it makes a `Key` of a reversal. The other two passed the record on |

`status --json` has a `protocol` for the cluster, and one for each node, which is the newest that it speaks. The rolling test looked for the number anywhere, so its two checks of it could not fail. It now reads the cluster's.

## A first day
A new user without root, with an empty home and a fresh clone, ran the commands of the pages as they stand. Go, Node.js and the Java SDK's Debian packages were installed already. The git URL was `file://`.

At `ef189a56`, and again at `8b40c2fc`, all of these worked: `make demo`, in 88 and 89 s with its downloads; the first bet; `make release`; the first bet from the tarball, with no Go on the path; `go install` from git; and each SDK from git, up to its accepted bet.
It did not run `make test`, install the Debian package, or load the image.
