# Protocol 12 leaves live clusters

2027-01-10. This stands. It ends the rolling upgrade from `2920495c`, as [one stop](one-stop.md) did for earlier builds.

- **Decision:** no node works beside one of protocol 12. Everything that such a node stored is still read, with the meaning that it had.
- **The number:** three known issues let bets past a stop or forked the ledger, and each needed a running program of `2920495c`, which no fix can reach.
- **Price:** a cluster on `2920495c` stops once, for as long as its indexes take to replay, or else goes node by node through `f1015449`.

## The problem

Protocol 13 kept each stop apart, held funds after a loss, and ordered boots. To run beside protocol 12, a node needed a second behaviour for each: an owner that kept one status,
a gateway that listed halts in place of looking them up, an SDK that read a market's records back to guess whose its suspension was, and a recovery that parsed an old node's error text.
Each had bugs of its own, such as [a freeze whose end lifted an exclusion](bugs/a-freezes-end-lifts-an-exclusion-in-an-upgrade.md).

## The options

| Option | Built | Verdict |
| --- | --- | --- |
| Keep the gates | It existed | The three issues stay, since the old program causes them |
| Raise `Oldest`, and nothing else | Yes | Wrong. `InForce` then says 13 at once, so nothing recorded 13, and `2920495c`'s `serve --check` passed disks that it cannot read |
| Record 13 when every member has spoken it for 3 s, as in a rolling upgrade | No | Nodes write 13 from their first moment, so one member that stayed down would leave it unrecorded |
| Record the oldest version as soon as the registry takes a write | Yes | Chosen. A newer one still waits for every member |

Between a node's start and that record, which needs an election, the old `serve --check` can still pass its disk.

## Tests of stored stops

Tests used to have today's owner write as protocol 12 did. They now replay batches that were recorded from that code before it went, in `internal/core/ledger/testdata`. So a change to today's rules cannot move them.

## Subcodes

A sweeper told two refusals from all others by their wording. They now have a `Subcode`. A node of protocol 13 fails on a code that it does not know, and reads only the wording.
So a subcode is set only once 14 is in force, and an answer without one is still judged by its words, in `shard/subcode.go`. That fallback goes when protocol 13 does.
To turn words into a subcode in the decoder looked tidier, but a relay would then have passed the subcode on to a node that cannot read it.

## What should make us decide again

An operator whose history is too long for the stop, and who cannot run `f1015449` on the way.
