# Rebuilds that do not wait for history

## The problem
At `ccb1f64` an empty replica replayed the whole log through Raft before it could vote: 1.8 s with 3 million bets, and 12.8 s with 30 million. That would be two days after five years. With one witness,
a region's loss stops its shards for all of that time. Owners sent everything, so half of the bytes crossed between the regions.

## Options
| Option | Verdict |
| --- | --- |
| Copy files first, and vote last | Needs no change to the protocol, but the vote still waits for history. Reasoned only |
| Copy the live state, and vote with a ledger whose old parts are holes | Every read of the ledger must then tell "not yet here" from "absent", and a mistake charges a bet twice. It could serve before it has the volumes. Reasoned only |
| **Vote with no ledger, as the witness does** | Chosen. Every rule for a log that starts late existed already, and had been through the simulator. They now ask whether the replica has a ledger, and not where it is |

The price is that a region which is all rebuilding cannot serve until it has the volumes as well as the index.

## Where to skip to
The first idea was the commit index. Spin shows why not (`NO_SKIP_POINT`): the replica's acknowledgement would release, as held in both regions, entries that the witness had stood in for.
The second was the last entry that both regions had. But a replica that led from there might lack entries that a laggard needs, and that only the witness has.

So it skips to the trim point, or to the witness's own base if the loss has stopped the trimming. It is then no worse than the witness in any majority.
What the witness has kept is replayed, so the time to vote follows the outage, and not the history. A region that returns empty after 21 days replays those days, as it would with its disks.

## What else was decided
- **No restart at the end.** It would have been the simplest way to load the copied index. But a boot is suspect, and with the other region dead nobody could vouch for it.
- **The index is copied, with its salt.** Replaying five years would take days of CPU.
- **A file is checked by its checksums and its footer's hashes,** and not by computing the chain again. The donor did that when it wrote the file, and the scrub goes on reading.
- **Chunks travel in ordinary frames,** so the simulator loses, repeats and delays them. A stream of their own would copy less.
- **The pace goes by delay.** A fixed rate is too slow for a neighbour, or too fast for a thin link.

## What the simulator found
| Seeds | What went wrong |
| --- | --- |
| 50 of 600 | A replica that had skipped took the skip point for its last change of members. As an owner it waited for ever for the others to know of that. The trim point now names the entry |
| 2 of 1,000 | After a salvage the owner kept the empty replicas waiting for a skip point, while it needed them for its lease. It now waits only if it can do without them |
| 3 of 4,000 | A replica that had just been rebuilt would not offer its last file, which reached beyond what its log relied on. So its neighbour never finished |
| 1 of 5,000 | Only packing started the scrub, so rot in a copied file was never examined, and never mended |
| 1 of 9,000 | A replica that had skipped, the witness and a laggard were a majority that could commit nothing. They elected one another for ever, and the restarted voters that had the ledger were never vouched for. Such a laggard no longer makes up a majority. That only withholds an election, so the models are unchanged |
| 1 of 6,000 | A hundred tiny volumes took a round trip each, and over 10 s. A transfer now asks ahead, across files |

None lost a record or gave a wrong answer.

A tester on real processes found one more stall: a region that had every volume, and lacked only the index, waited for a donor that had died. After 5 s with no donor it now replays.
Another: the only whole log in reach was on a replica that had restarted, and that nobody could vouch for. A donor is not trusted, so such a one now gives its files too.

## Freeing a replica that has moved
The obvious way is to erase it. But its boot would then have forgotten its acknowledgements, and everything that makes an erased disk safe assumes a new boot.
So it forgets as the witness does, and ends in the state of a replica that has skipped. The witness's way of asking served for both.

That made a log able to lose its start within one boot. The owner had taken "whole" to be for good, and now goes by the message with the longest log.
The simulator found one stall, in 3 of 1,500 seeds: a newcomer waited for a neighbour to copy first, which was leaving and never would.

## What 56,012 fresh seeds found afterwards
None lost data or answered wrongly. Each of these showed once.

- An owner that was elected while it was rebuilding never counted itself as a copy again, on an idle shard. It learned what each log holds from reports and acknowledgements, and sends itself neither.
- A repair took a log back to before its graft, and then let volumes stand in for its later entries. A log with both a base and packed entries could neither use its files nor replace them. It now gives up those entries, as any other would.
- [A former seat keeps its tail](bugs/a-former-seat-keeps-its-tail.md).
- With `stand_in_after = "never"`, `status` advised a needless `recover` for an empty region, while the other waited out a lease. It had not counted on the new owner's vouching.
- The referee took a node that had just been added, and held no entry, for one with a ledger.
