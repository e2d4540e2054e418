# What became of the bugs that were known at `2920495c`

A record, and no decision. It is for whoever tests next, so that no time goes on what is known. The numbers are those of the list of 121 bugs that was drawn up at that release.

## The list

| State | Bugs |
| --- | --- |
| Mended | K2 to K10 (recovery, salvage, reconciling), K14 (respelt files), K16, K21, K23, K26, K27, K30, K36, K43, K51, K67, K70, K98, K107, K111, K113 |
| Should follow from another fix, untested | K17 (refunds near the largest balance) |
| Narrowed, and a known issue with its test | K11 (every disk in reach is old), K32 (a sound disk is called old), K35 (an empty node obeys a revoked operator) |
| Narrowed, with no test of what is left | K12 (given-up nodes that never hear of it), K13 and K94 (commits that no disk has saved), K18 (text added to an export after a kill), K29 (an owner's own fast clock), K34 (h2spec passes against the package, and misses up to 5 cases against a node), K48, K96, K108, K109, K115 |
| Not attempted, and a known issue with its test | K1, K33, K47, K54 to K59, K61 to K63, K74, K78 |
| Not attempted | K15, K19, K20, K22, K24, K25, K28, K31, K37 to K39, K41, K42, K44 to K46, K49, K50, K52, K53, K60, K64 to K66, K69, K71 to K73, K76, K79, K88 to K93, K95, K97, K99 to K106, K110, K112, K114, K116 to K121 |
| Speed or features, and left | K40, K68, K75, K77, K80 to K87 |

Two got worse. An entry that has rotted in every copy (K1) should now also stop the replay that an upgrade makes, which we have only read. Behind nginx (K102), more calls wait for a dead region.

## What independent tests have found since

Each was shown on real processes, with a control. About half were found by reading a fix and trying to break it.

| Area | Mended | Open |
| --- | --- | --- |
| Reads | `books check` killed the owners of 512 shards. A local read stated a later epoch. Removed selections burst a message | |
| The index | The upgrade stopped a shard that had lost a volume. A market that had been opened twice still lost bets | An old index that is kept makes later starts need a store |
| Stores | `mend` saw only four lost volumes. A busy or read-only store hid a rollback. `node restart` went ahead beside a dead store, a wrong URL or a bad endpoint | `serve --check` passes a `data_dir` that is a file, a dangling link or another program's |
| Restores | An upgrade forgot an earlier restore. A restore preferred an abandoned salvage, or revived a given-up history. `found` took an unmounted store for new. A salvage's names kept changing, and a second one only finished the first | An older store that lacks the first file after a salvage |
| Members | An emptied region was never ready. A replaced machine was believed by a node that had been rolled back, or that had heard an older list of boots | A list of boots that shares none with a node's own still replaces it, and the ledger can fork. A replaced machine that rebooted out of touch makes its sound replacement exit. `recover` misses a copy made while idle. With `stand_in_after = "never"`, a lost region cannot be replaced elsewhere |
| Stops | An eased freeze lifted a self-exclusion. Stops burst a message. Nine suspensions of a prefix left markets shut | Ending a freeze from before protocol 13 lifts the exclusion beneath it. An older `reopen --prefix` says that a market is open while another stop holds |
| Tokens | Two rotten registries vouched for each other. A returning node revived an operator. `roll switch` went on after a failed `roll add`. An old `cluster.json` replaced a new operator's token | A peer that missed a revocation ends the doubt of a node whose registry has rotted. A newer `operator_token` in `cluster.json` is dropped |
| Proxies | | nginx drops a call that has `Proxy-Connection`, and keeps calling a dead region |
| SDKs | TypeScript called a cut answer invalid, and sent nulls, dates and misspelt fields. Go's close by prefix was never in doubt, and `SendAll` dropped a request | Go learns no other node from one that is listed with its site |
| Files | An export that was split after a full disk repeated records. `books resend` paid a plain account twice, ended a halt with no hold, had accepted requests rejected, and took a cut file. Rounded ids were paid twice, and ordinary dated ones refused | Without `--total`, a file that is cut between lines or in its last field is paid as it stands. `books resend` sends a lost line under a rounded id or a respelt account |

## Leads

None of these has been reproduced.

- A bad index erases those of all of a node's shards. With an older run damaged, a key that `2920495c` decided twice may get its second record, as it does while that is still in memory. The PostgreSQL export stops at such a market's repeated position.
- With 1,024 shards, a cursor and an end together should pass the limit on a request.
- Before the nodes have noticed lost volumes, `mend` exits 0 and changes nothing. `node restart` stays refused once a volume is lost for good.
- A stale token may disable a restore's guard against a used folder. The planner may misjudge a cluster that was restored before protocol 12. A fork that lies only in old pieces, with no receipt, goes unseen.
- After a restore, a stop's listed version was once rejected after another stop had ended.
- `books check`, paused for 35 s, called a healthy node silent. A CSV export that is carried across the upgrade spells an id such as `-x` in two ways.
- An interrupted `node restart --all`, run again at once, restarted both regions together in one run of six.

## Tests that an independent check found weaker

| Test | How |
| --- | --- |
| The simulator's referee of salvages | It never requires that copied volumes are kept, and takes every refusal as leave to give up |
| `namedHole`, `checkDropped` | They excuse a stall on any shard, and the frames of any dead boot |
| `TestWhatASalvageKeeps` | Its rows for stores use a planner that never refuses |
| `TestASalvageSetsAsideTheVolumeThatItCutsThrough` | It no longer has a volume that is cut through |
| `FuzzAgainstTheLibrary` | It is stricter for each frame, but compares only 53% of steps |
| The outside check of funds | It trusts `beginsStop`, and ends the halt itself after `books resend` |
| The end-to-end test of the books | It excuses every rebuilt refund |
| `TestAStoreThatHangsCostsFewReadsItsTimeOut` | It no longer plays one probe at a time |
| `reconcile.pml` | Any negative escrow passes after a loss |
| The test of a lost registry | It takes any newer copy from a peer |
| `members.pml` | It lacks the rule for added nodes that never ran |
