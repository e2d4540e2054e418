# Twelve lessons from three hundred bugs

Each of [the bugs](bugs/README.md) has its own page. These are the causes that they share, with the costliest first.

## 1. When each fix shows the next case, remove the mechanism

`recover --accept-loss` let a history fork under one name, and we added guards to tell the forks apart. [One](bugs/ledgers-of-the-same-epochs.md) led to [another](bugs/uncommitted-entries-pass-the-landmarks.md), and [another](bugs/the-guard-has-blind-spots.md).
Meanwhile the known issues went from 17 to 34. [Giving each history a name](one-history.md) ended the whole family. The emergency stop went the same way: [marks upon marks](bugs/a-reopen-loses-its-mark.md), until it became [one record in each log](a-halt.md).

## 2. Silence proves nothing

A node that does not answer [may be taking bets](bugs/silent-voters-may-be-running.md), or [hold the last copy](bugs/no-bet-lost-with-every-copy-gone.md), or [be refusing everything](bugs/status-speaks-for-a-mute-owner.md).
`status` and `recover` took what they could see for all that there was, and operators act on what they say. They now say what was verified, and through what time. They never say that nothing was lost.

## 3. A request must name the state that it was meant for

Any request can arrive late. A reopen [ended a later suspension](bugs/reopen-reads-its-version-late.md), an attempt in a paused node [brought back a removed member](bugs/a-paused-attempt-undoes-a-later-command.md), and an operator's consent [covered a loss that came after it](bugs/recover-widens-accept-loss.md).
So a reopen names a version, the end of a halt names the halt, and a salvage applies the plan that it showed. Such names must [never be used twice](bugs/restore-reuses-versions.md).

## 4. An error describes one attempt, and not the request

A proxy's retry [got `unauthenticated`](bugs/a-proxys-retry-is-refused.md) for a bet that its first attempt had placed, and the wallet freed the money. Libraries [retry without saying so](bugs/a-library-repeats-what-a-proxy-lost.md).
Once an attempt may have got in, only a record is final. [Every write](bugs/a-creation-is-never-in-doubt.md) needs a third result, doubt, which cannot be mistaken for failure.

## 5. Slow is harder than dead

A dead node trips every time-out. An owner whose [log synced while its reads hung](bugs/a-stuck-owner-keeps-its-shard.md) tripped none. Fixed time-outs also made [slow disks](bugs/slow-disks-elect-for-ever.md) and [long links](bugs/late-link.md) fatal.
Measure the progress that a client needs, compare it with what another node could do, and let time-outs follow it. [The matrix](matrix.md) plays each slow fault, alone and in pairs.

## 6. A cache must never say "absent" when it means "I do not know"

One bad bit in an index [charged a bet twice](bugs/retry-charged-twice.md), since a search covered less than it seemed to. An index [from another history](bugs/an-index-that-differs-in-a-hole.md) could do the same.
Exactly-once rests on the negative answer. Whatever cannot be read, on a disk or in a store, now leaves its call undecided.

## 7. The repair will be interrupted too

Recoveries run when things are failing. One that was [cut short won later](bugs/a-cut-short-recovery-wins-later.md), a killed restore [could not go on](bugs/a-killed-restore-cannot-go-on.md), and half a copy [ruined the good one](bugs/interrupted-copy-ruins-offsite-backup.md).
A node that had to stop [could not write that down](bugs/a-hold-needs-room.md). Save the plan before acting on it, keep the old until the new is synced, and test a crash at every step.

## 8. A frozen machine does not know that time has passed

Its monotonic clock stops too. One woke and [accepted a bet 15 s late](bugs/frozen-owner-judges-deadlines.md), and another [honoured a revoked token](bugs/stopped-clocks-keep-a-token.md).
A lease is good for deciding when to move on. A final answer needs evidence from another machine, which is newer than the request.

## 9. Overload outlasts its cause

A disk that could find 4,000 keys a second, and was asked for 6,000, [answered none](bugs/old-key-lookups-collapse.md). A limit that had been cut [never rose again](bugs/surge-never-ends.md). Waiting bets [flooded the link](bugs/a-crowd-follows-a-change-of-path.md) that a catch-up needed.
Refuse work where it enters, by [what is really being finished](credits.md), and test the minute after the surge.

## 10. Keep room for the cure

A token [blocked its own revocation](bugs/a-token-blocks-its-revocation.md). Retried bets [starved a suspension](bugs/retry-budget-starves-suspensions.md). Changes that changed nothing [spent the disk's reserve](bugs/trading-spends-the-reserve.md).
Whatever ends a trouble needs a queue, a budget and disk space that the trouble cannot use up.

## 11. Bound what grows, and measure the bound

[Markets](bugs/markets-without-bound.md) and [the record of actions](bugs/a-long-record-stops-every-change.md) grew until something stopped. Where we had a budget, it counted only what we knew of: [connections that hung up](bugs/hang-ups-stay-in-memory.md) held 3 GiB outside it.
Each bound now has a stated outcome, and [a guard](real-memory.md) holds the accounts against the real heap.

## 12. Tests share their author's beliefs

Simulated rot was repaired, and [a real bad sector was not](bugs/a-real-bad-sector-is-never-mended.md). A real [connection pool](bugs/export-through-a-pool.md) and a real [gRPC library](bugs/grpc-never-retries.md) each broke what our own clients had passed.
Some checks [could not fail](bugs/checks-that-failed-by-chance.md), and one bug was [in the manual](bugs/double-click-charged-twice.md). So run the real thing, run the pages' commands, [plant bugs](simulation.md), and have the promises [checked without the source](independent-check.md).
