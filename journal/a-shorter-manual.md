# A shorter manual

It stands, and it misses its goal.

- **Decision:** say each fact once, and stop cutting where the next cut would lose one.
- **The number:** 61,200 words became 42,300, and 42,600 with the newest figures and known issues. The goal was 40,000.
- **Price:** more facts are a link or a `--help` away, and the runbooks lean on other pages.

## The count

It is `cat README.md $(ls docs/*.md | grep -v api-reference) | wc -w`. That counts each `|` and `-` of the markup as a word, so the last column leaves out whatever has no letter or digit.

| | `wc -w` | Without markup |
| --- | ---: | ---: |
| `afabfe13` | 61,200 | 55,700 |
| After each page was rewritten | 45,100 | 41,500 |
| After one reader cut across all of them | 42,300 | 39,000 |

The goal was set by the first measure, so the second does not meet it.

## Where things went

| What | Is now in |
| --- | --- |
| Caveats about salvages and restores | [After a loss](../docs/after-a-loss.md) |
| The rules for files of payments | [Paying from files](../docs/files.md) |
| Caveats about old protocols and folders | [The changelog](../CHANGELOG.md#ledgers-from-earlier-builds) |
| Lists of fixes | [What earlier builds got wrong](earlier-builds.md) |
| The definitions of methods, fields, flags and metrics | The API reference, `--help` and `/metrics`, which already had them |
| Which alerts page | `alerts.yml`. The runbooks' table of them lacked several |
| The core's finer rules, and the fields of a drill's report | Comments in the code, to which the pages link |
| Most figures of earlier builds, and reasons | This journal. Each miss stays on its page |
| How to add a kind of record or a reason | [CONTRIBUTING.md](../CONTRIBUTING.md) |
| A term of one topic | Its page, and no longer the glossary too |

Some samples of output were dropped, and a few small tables became sentences. Promises that share a condition now share a row, and each keeps its tests.

## What the comparison found

A model that had written none of the new pages read each beside its old version. It checked what had gone against `--help`, the reference and the metrics' help, but did not look up every finer rule in the code.
The roles, the limits, the formats and the conditions on promises had all survived. These had not, and were put back:

- **Wrong:** an exclusion's `until` was said to fail every reopen, and not only one that names it. `status` seemed to tell of only "the last two" salvages.
- **Lost:** what `--total` is the sum of. That an older `cluster.json` still works, and what moves its key. That an upgrade does not even out owners. That an operator's token can read the ledger through a salvage. That a build speaks the protocol before its own. That a payout to an account which was never opened is rejected.
- **Weaker:** that another token's surge no longer leaves yours its rate. That the old export is to be kept after a loss. That an export which loses its machine is ended too. That pings are too slow for a failover.

The glossary also named a file that no longer exists. Its paths are now links, which `test/pages` follows.

*Credit*, *release*, *grant* and *place* each have one meaning in the prose. The programs still say `credits` for a stream's allowance, *released* for durable, and *release* for a build, and the glossary says so.

## What was not done

- Turning the large tables into lists, or moving the contributors' pages out of `docs/`, would lower the count and shorten nothing.
- Cutting sentence by sentence has run out: a last pass over 25 pages gained under 2%, and about twenty of the cuts blurred a fact and were undone.

To go lower, the product needs fewer rules. Merged suspensions, respelt files and the cases of a salvage are where we would look first.
