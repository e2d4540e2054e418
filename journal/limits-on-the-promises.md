# Why the promises of time have conditions

This stands.

- **Decision:** [the promises](../docs/promises.md) keep the six conditions below.
- **What settled it:** each could go only at the price of a wrong answer or of another promise, or is arithmetic.
- **Price:** outside them a shard waits, at times for an operator. No answer is wrong.

These are arguments, except where a figure or a search is named. [What exactly-once cannot cover](limits-of-exactly-once.md) does the same for safety.

## The 10 s need a safe majority

With one witness, a restart during an outage needs an operator. So does a bad disk that meets a power cut. Take two runs of 1+1+1, which both end with North silent:

1. South was cut off, and North and the witness answered a bet. The witness then restarted, on a disk from before that bet.
2. No bet came, and the witness merely restarted.

South and the witness have the same disks and messages in both. To go on in the second is to lose the bet in the first, which has only one bad site and so is covered.
With an empty disk in place of the old one, the runs differ in whether the witness had helped to replace voters, and to go on starts [a second ledger](a-second-ledger.md).
Spin finds two owners under `NO_UNANIMITY`. Only knowledge from outside parts the runs: the operator's, or that of two more witnesses.

## One replica must have its history

A rebuilding region and the witness are a majority, and take no bet. Both have skipped the entries up to some point. A key may have a record there or not, and all that they hold of that is a hash.
To decide the key may decide it twice, and to abort it may deny an accepted bet. A new market is no exception, since a bet from before its creation has a record too.

We could restore the old wording by letting no rebuilding replica vote. The same shards would stop, and more besides. The history was lost with one region's disks, and its other copy is out of reach.

## Syncs must take well under a second

A vote must be on the disk before it is sent, or a power cut lets it be cast twice. A bet must be there before it is answered, and can be written only after the election.
So every failover has at least two syncs in a row, after the old lease has run out, and at 5 s a sync no design meets 10 s. Ours has three or four, so the threshold could be moved, but not removed.
[The figures and the test](bugs/syncs-of-seconds-miss-the-limit.md).

## A replica that is needed must not be far behind

If the only ledger that is left lacks a backlog, it cannot know whether a key is new until that has crossed. The matrix's backlogs need 23 s and 105 s at their bottlenecks.
To keep every replica within 10 s, an owner would have to slow down to the slowest, and one starved node would then stop a healthy cluster's bets.

Where another replica has the ledger, a laggard could skip, as [a full witness does](bugs/a-full-witness-is-needed-again.md). That would narrow the condition, and is not built:
it would give up its log, which may be its region's only copy. [The figures and the tests](bugs/a-backlog-needs-its-bandwidth.md).

## A key is resolved only while there is room

An answer of `aborted` must outlast a power cut, and must not spread to keys that nobody resolved. Clients choose their keys, so each takes some bits, and a full disk has only so many.
We built the most that room can give, on disks of 64 MiB with ids of 60 bytes:

| Resolves may use | Keys resolved | One more | A suspension after them |
| --- | --: | --- | --- |
| A quarter of the reserve's base, as now | 11,500 | In doubt | Decided |
| All of the reserve that takes entries | 29,250 | In doubt | Undecided |

That only moves the bound, and costs the suspensions. [Three ways without a record](bugs/resolve-on-full-disks.md) each give a key two outcomes, or abort later bets.

## Leases need clocks that run within 10%

A silent owner can send no sign that it has let go, so the others can only wait. For any wait there is a clock so slow that the owner's lease has not run out by it.
A wider margin moves the 10% and lengthens each failover, and none covers a clock that stops. Spin finds two leases under `NO_MARGIN`.
No record rests on this. Only one epoch commits, which [release.pml](../model/release.pml) checks with no clock at all.

The old region's vote can replace the witness's because every majority shares a voter with the one that gave the lease, and that voter waits it out.
To insist on the witness would prove nothing more. It would stop a safe majority whenever the witness is dead, and the home region can vote but not own.

## When to decide again

If request ids come to carry a time, one record could abort all earlier keys. If machines offer a counter that no snapshot puts back, a restarted voter could vouch for itself.
