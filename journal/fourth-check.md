# A fourth independent check

2027-01-08. A record, and no decision. A model that had written none of the product ported [the outside check](../test/promises) to generations, from the documents alone,
and played it while the redesign was still being mended, from `cb794784` to `f30736fd`. So no one commit has met every plan.

**No run lost or doubled a bet that it had to keep, or answered one wrongly. Three faults were found and mended. Three promises were still missed at the end.**

All 71 scenarios but `peak`, which needs twelve cores, were played, and 24 fresh seeds: 801072639 to 801072650, 2801072639 to 2801072644, and 3901072639 to 3901072644.
With replays that was 118 runs: 102 passed and 16 failed. Six of those failures are still open, five were mended, and five were the check's own. Three more runs were stopped part way, to free cores.
Most had three cores, which they shared, on a machine of 32 whose load was between 50 and 200. None ended as starved.

## Still missed

| Promise | Plan | What happened | Is it the machine? |
| --- | --- | --- | --- |
| P65: an export ends | Seed 3901072639, twice | With the sites 600 ms apart and the cluster whole, every node fails a feed without `follow` after 3 s: an owner `did not answer in time`. At 300 ms it works. These two runs' answers could not be held against the ledger | No. An idle `dev --rtt 600ms --witness-rtt 600ms` shows it with `homeward export`, and so does `ccb1f64` |
| P40: bets go on behind a thin link | `thinner-link-completes-the-majority` | A shard stalled for 15.0 s. In turns with `ccb1f64`, the longest stalls were then 8.6, 10.2 and 8.7 s, against its 2.9, 9.4 and 7.3 s | Not for the 10.2 s, when no gauge was over 11 ms. The hash in each entry may be the cause, but three runs do not show that |
| P48: 1% loss leaves no region behind | `packet-loss` | The witness stood in for up to 60% of answers, against a limit of 5%. On six cores, in turns: 10.2% and 3.0% at worst, against 5.3% and 3.5% for `ccb1f64` | Probably the 60%, when nodes ran 125 ms late. Both builds miss without that |

The first is mended since: a fetch had 1 s for two round trips, and now has that beyond them (`TestAnEndIsFetchedOverALongPath`).

The later runs were made to learn the cause, and do not cancel the first.

## Found and mended

| Plan | What happened | Passed at |
| --- | --- | --- |
| `witness-replaced-during-a-cut` | A region that had missed the return of a removed name refused that node. With the other region dead, bets stopped for 15 s, until that one was back. The first fix did not work under `dev` | `613dc83a` |
| `disasters-in-a-swap` | After a `node add` was killed under `dev`, `status` could never ask the new member. It exited 1, and blamed overload or a firewall | `1cc178cb`, with the same seed |
| `claims` | A second salvage said that shards were verified through the time of the first, although earlier bets were gone. The first fix left one shard so | `f30736fd` |

## Where the check itself was wrong

- Two runs failed because it looked for only one wording of `backup --verify`: first the old one, and then, in the upgrade, the new one.
- Three failed by a first draft of `status-never-denies-a-loss`, which forbade "No node knows of a lost bet" after a salvage. The changelog gives that very sentence.
  The rule now allows it only in a line that also says "Since the salvage" and "may be gone".
- One planted error was missed, because its sentence was joined to the word before. Once that was put right, it was caught.

## What was ported

| Case | Its story now | Strictness |
| --- | --- | --- |
| `recover-with-loss`, `blind-recoveries`, `disasters`, `crash-points` | `salvage` where loss was accepted. The region that was given up returns with its disk, is refused, and is then emptied | Every old condition on a loss stays. An answer that named the remaining region may now never go |
| `rival-registries` | The returning side is sent three tokens: one from before both salvages, one of its own, and one that was revoked | It audits all the last generation's answers, and not just the latest |
| `histories` | A witness of another generation must make `recover` refuse, and is then emptied. The following export is restarted after each salvage, for the new token | The export is judged after every turn, and an earlier loss no longer excuses its quitting |
| `restores`, `generations` | A cursor or backup folder that the restore covers must carry on, and one that is ahead of it must be refused | It used to be enough to refuse both |
| `tokens`, `rival-operators` | The operator's token is revoked before the last admin's, and its role is tried | `tokens` had come to revoke no name at all, and so could not fail there |
| `revocations`, `hibernations` | `token revoke` must fail while a node is away | Added to the old rules |
| Adding a node | No first disk is erased to help it | The same, with no help |
| `upgrade` | One stop from `ccb1f64`, and then `node restart --all` | **Less:** two programs no longer run side by side, since no earlier one has protocol 12 |

`founding`, `floors`, `long-cut` and `claims` are new, and so are P77 to P90. Salvages are played beside some hundreds of bets a second, and not the full load.
Nothing here checks the file of entries that a salvage cuts off, or a salvage with wrong clocks or rot.
