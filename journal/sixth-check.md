# A sixth check from outside

The checker had written none of the changes since `f1015449`. It listed what the pages now promise, in [PROMISES.md](../test/promises/PROMISES.md), and taught [the outside check](../test/promises) the new promises. It read the source only to trace failures.

**No answer was wrong, and no acknowledged record was lost.** The machine was shared and very busy, and most runs had two to four cores. So every time here is rough.

## Every run

| Build | Plans | Runs | Passed | Missed | Starved | The check was wrong |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `afabfe13` | Every scenario but three, 28 fresh seeds, and repeats | 161 | 139 | 6 | 1 | 15 |
| `a02df9ad` | Two of those three, 12 fresh seeds, three plans that had failed, and 36 runs of funds and limits | 53 | 46 | 4 | 0 | 3 |
| `90fadcd9` | `-scenarios short`, 12 fresh seeds, and six more runs | 73 | 69 | 3 | 1 | 0 |

The third scenario is `peak`, which needs twelve cores. The table leaves out planted errors, and 27 runs that compared builds on a thin link.

| Build | Seeds |
| --- | --- |
| `afabfe13` | 781280554 to 59, 2781280554 to 56, 3881280554 to 56; 600968339 to 46, 2600968339 to 42, 3700968339 to 42 |
| `a02df9ad` | 679302618 to 23, 2679302618 to 20, 3779302618 to 20 |
| `90fadcd9` | 885466104 to 09, 2885466104 to 06, 3985466104 to 06 |

[The results](../test/promises/PROMISES.md#the-results) name each run that missed or was starved. On `90fadcd9` CI was running on the same cores.

In `the-line` on `90fadcd9`, with four cores, the flood's slowest answers took 2.6 and 2.9 s. Stops took at most 316 ms, and another token's bets 292. With two cores the client could not fill the line, so that run shows little.

## What is new in the check

| Plan | Tries |
| --- | --- |
| `limits`, `limits-and-lost-power`, `limits-salvaged` | Limits, cuts and rises, exclusions with an end, reversals and debts, racing through both regions while nodes fail. Also a cluster that takes only funded bets, and `shard move` |
| `limits-in-bursts` | The same, with 20,000 funded bets at once in each episode of faults |
| `limits-at-midnight` | The ends of days, weeks and months, while a region dies, is cut off or is frozen |
| `the-line` | A burst, and a flood of three times the measured rate, on nodes that share one core |
| `resettle`, `shard-moves`, `rolling-upgrade`, `tokens` | The new commands and roles, and an upgrade from `f1015449` node by node |

## Where the check was wrong

CI plays only three of its plans, so nothing had shown these.

| Plan | What failed | Why, and what replaced it |
| --- | --- | --- |
| Three seeds with `suspend-all` | `nothing-invented`, `right-decision` | Its model had one suspension a market. After a halt, the trader's reopen is rejected, and its next suspension stands beside the first. The model now keeps each, and holds every reopen's outcome and status to that. The three kept histories pass under it |
| `later-lives` | `right-decision` | The same, for a market that was created suspended and then amended |
| `tokens`, `rival-operators` | They could not finish | The revocation of an operator's token now exits 1 while the nodes have its hash. They expect that, and that the token is gone |
| `thin-index`, three times | `restart-needs-no-store` | It went by the exit of `status`, which fails while no store is in reach. It now has every market accept a bet |
| `upgrade` | It could not start | It gave `f1015449` a flag that only later builds have |
| `limits-salvaged`, three times | `shortfalls-are-named` | It took the rebuilt entry of a reversal that had survived for an undone request, which `books check` must name. It now leaves out just those |
| `the-line`, three times, as it was being written | `the-line-keeps-order` | See below |

Our first model of suspensions let a reopen name a version from during a halt, as `docs/api.md` seemed to allow. The node rejects that, as `docs/trading.md` says. The first page now does too.

**The order of the line** was first held to be that of the ledger. But behind the line, bets of one message pass each other by tens of milliseconds, and a stream promises no order.
The second rule compared the times of sending of neighbours in the ledger, and took a run of refused bets for an overtaking of 679 ms: the two bets were decided in one batch. The rule is now that no bet is decided 400 ms after one that was sent later.

`-plant` caught 143 of 144 planted errors, with those of every new rule. It misses `recover-claims-only-what-it-has`, in four runs of four: `recover` now notices the old disks of `claims`, and refuses. So nothing here tries that promise.

One more run, of `health`, could not finish because we had given it a copy of the pages without `deploy/`.

## What it found

- **[A node whose add failed passes for a member](bugs/a-failed-add-passes-for-a-member.md).** The false warnings are mended. Four plans failed for the rest, in six runs.
- **With every site 600 ms from the others,** seed 3700968341 [kept a key in doubt for 12 s](bugs/a-region-change-waits-for-a-late-link.md), and `status` was not well a minute later, in two runs of two.
- **Seed 600968345 stopped for about 75 s** after two power cuts, until its client gave up. Its 13 nodes, client and relay had two cores, which four more clusters were using too. The relay answered up to 2 s late, and reset the nodes' connections. No node exited.
  The ledgers were not read, so that run's answers are unchecked. We did not trace it further. It passed three more times, twice on four cores and once on two.

### A thin link and 48 shards

`thin-link-and-48-shards` kills North, and leaves South 3 Mbit/s to the witnesses. Its limit is 10 s. These are the longest stalls of a shard, in seconds:

| Build | Runs |
| --- | --- |
| `f1015449` | 1.5, 2.8, 2.9, 3.4, 3.5, 4.7, 8.6 |
| `295484b6` | 1.0, 1.3, 4.3, 5.2 |
| `b418422d` | 1.7, 3.1, 7.9, **10.6** |
| `062a8725` | 3.0, 3.5, 5.6, 9.1 |
| `c01147c1` | 1.4, 2.5, 7.2, 7.5 |
| `afabfe13` | 2.4, 4.8, 5.8, 9.7, 9.7, **10.8**, **11.5**, **12.3** |

It looks worse than it was, but so few runs with such a spread name no commit. In the run that we read, the stalled shards were those that two of South's nodes had taken over. One's owner stepped down after 6 s without a majority, and needed 5 s more to serve again.
It is listed with [the other slow majorities](bugs/pairs-miss-the-limits.md).

## Once more, at `f012627a`
`test/promises/run -scenarios short -fresh 6 -jobs 4 -previous OLD` ran on eight busy cores. No answer was wrong. 65 runs passed, and two failed:

- **`lost-volumes`:** `status` told of no lost volume. North's node had fetched that one back a moment before, and evicted it again only after its restart. Both stores then verified, so we take the plan to have raced, and `status` to be right.
- **`disasters-in-a-swap`:** the cluster was not whole by `status --json` after a minute, while `status` said that all was well. A `node add` had been cut short, so this may be [the failed add](bugs/a-failed-add-passes-for-a-member.md). Not traced.
