# A second new operator

**Stands.** It follows [the first such trial](a-new-operator.md).

- **Decision:** mend each stumble in the program, and change a page only where the page was wrong.
- **What settled it:** every task in the manual could be finished, but two slips gave a wrong result and exit code 0.
- **Price:** integer flags no longer take `0x10` or `1_000`, and a backup's folder whose name ends in a colon needs `./` before it.

## The trial

A model that had read none of the source used `37712227`, with only the README, `docs/` and `--help`. The nodes were separate processes on loopback, on two cores, and loads were 300 bets a second.

It bet with curl, the commands, Python's gRPC and the three SDKs, and funded and paid out accounts. On a cluster from `init` it lost a region under load, replaced a disk, added a node,
turned on an archive in a folder and in MinIO until volumes left the disks, and renewed the certificates. It followed `status` through a recovery and a salvage, restored from a backup and from the stores,
and upgraded a `ccb1f64` cluster under load. Files with a byte-order mark, CRLF or UTF-16 worked wherever they were tried. It did not try the package, systemd, containers, Prometheus or a second machine.

## What went wrong

| The slip | What happened | Now |
| --- | --- | --- |
| `bet place --price 0250 --stake 0100` | **It bet 64 at 1.68.** pflag reads Go's syntax, and so octal. Four newer flags had their own guard | One pass over the commands makes every integer flag decimal |
| `backup s3://…`, since `verify` and `restore` take that | **It reported success,** from a local folder called `s3:` | Refused, as are `file://` and scp's `HOST:/PATH` |
| One node upgraded by itself | `status` said that South and the witness were lost, and spoke of empty disks and a restore | One alarm: finish the upgrade |
| Other programs filled the disk | "Full in 21 min" stood above "All is well", and the console's advice was "Nothing". The source showed that a nearly full disk was no trouble either | The banner speaks of a disk that will not last the day. A nearly full one is a warning |
| The README's first bet, pasted whole | Its second line ran before `dev` was ready. Its test added the wait by itself | The page has the wait |
| A command inside `homeward-cluster/` | "No cluster in .homeward is running" | It works |
| `market create` before `found` | It ended in doubt, and spoke of tokens | It names `found` too |
| A backup of a cluster with no owners | The same five lines, twice a second | Each once a minute |
| `backup`, `verify`, `restore` and `books check` | Nothing until the end, and after Ctrl-C only "context canceled" | A line a second at a terminal, and "interrupted" |
| Waiting for volumes to leave the disks | Only the `.stub` files showed that they had | The node logs each |
| Ctrl-C in `found` | It blamed nodes that were up | It does not |
| `certificate renew` with `ca.key` locked away, as advised | It said to run it elsewhere | It asks for the key |
| `archive.north` at the end of `homeward.toml` | "Unknown key: correct its spelling" | It says where the line belongs |
| `restore --dir`, `homeward version` | Unknown | They work |
| `--price 2.5`, a wrong flag or verb, a space after a comma | Go's own error, or "unknown command" | The command's example, or its verbs |
| `token create --help` | It did not say that `funds` can deposit | It does |
| The Python example on `homeward dev` | `KeyError: 'ca'` | The page says `--tls` |

The pages on security and the feed each served two readers. [Limits on callers](../docs/caller-limits.md) and [the export](../docs/export.md) now have their own.

## Options that were not taken

- **A warning for any short forecast.** Under the same load it read 38 min, and then 21. When idle it read 118, and 42 a few seconds later. A level that moves like that would be ignored.
- **Commands that wait for a starting `dev`.** In a paste its folder may not exist yet, so every command in a wrong folder would have to wait too.
- **Taking any `cluster.json` in the current folder.** A client's copy may lie anywhere, and name the real cluster. So `homeward.toml` must be beside it.
- **Progress in unattended runs.** It would fill the mail from cron.

## What remains

- No metric, and nothing in `status`, says how much has left the disks.
- `account deposit`, `account withdraw` and `market payout` draw a request id if they get none, so repeating such a line pays twice. Their help says so, but the SDKs are stricter.
- `init` cannot give loopback TLS, so a rehearsal does not exercise clients' certificates.

Repeat the trial whenever the manual gains a task, and next time on separate machines.
