# Attacking the refusals

Two changes came late: a refused write is asked back after up to 2 s, and bets go to a starved node in rounds while a rival keeps its head start.
We wrote neither, and tried to break both on real processes. No answer was wrong, and nothing was lost. The one collapse that we found is in the load's own client.

The machine had 60 to 250 runnable threads on 32 cores, and all the nodes of a cluster usually shared one core. So times mean something only beside `afabfe13`, called old here, in the same minutes.
Until the second change landed, the new build also had a third, for thin links, which was dropped.

## A longer wait for the refused
`room()` is at least 1, and `askBack` clamps its result on both sides, so the index into the table is in range whatever the clock does.

**Does anybody inherit the wait?** No. Beside 45,000 funded bets a second on one market, no suspension, and no bet of another token or market, was refused. Their slowest took 0.5, 1.0 and 1.0 s, and on the old build 0.4, 0.7 and 0.7 s.
Where a token's quiet markets were overloaded too, its bets there were asked back after up to 2 s, and another token's never were.

**A wrong guess: more aborts.** A debit is swept after 3 s, and a retry that is kept away for 2 s should lose that race more often. In the first run of `bench/sdks` through a region's loss, 235 of Go's bets and 1,106 of TypeScript's failed its check, against 0 and 28.
That check calls an aborted bet a wrong answer. We printed Go's in two more runs, and all 563 were aborts. No SDK left a bet in doubt. Pairs of `drill region-loss --funded --nodes 1 --shards 3 --cores 1`, for 9 s, showed the opposite of the guess:

| Bets a second | Aborted, new | Old | Longest wait, new | Old |
| --- | ---: | ---: | ---: | ---: |
| 32,000 on streams | 0 | 0 | **7.2 s** | 2.1 s |
| 32,000 single calls | 160 | 631 | 13.0 s | 24.5 s |
| 40,000 on streams | 426 | 2,364 | 12.1 s | 17.0 s |
| The same | 19 | 1,415 | 7.8 s | 9.2 s |
| The same | 72 | 213 | **10.2 s** | 9.2 s |

Each wait of over 10 s failed its drill. The load was more than the core could carry.

## Rounds, and the head start
We feared that rounds would throttle a cluster that is merely short of CPU, for a minute after an outage. We killed North, and then cut off the witness for 7 s or starved South for 9 s. Both builds worked the backlog off at about the same rate.
The longest waits were 11.3, 12.3 and 11.3 s, against 10.8, 10.7 and 12.0 s. To kill the witness instead stopped both builds until North was back, as the promises say.

Both builds passed `region-starve`, `node-starve`, `region-thin`, `loss-after-cut`, `region-wipe` and `region-pause`, funded and with limits and deadlines, and missed limits on time in each. The new one also passed `overload` and a minute of `chaos`.

## Money, all at once
Eight runs had an overload, and some of kills, pauses, cuts, thin links, starving, wipes, a rollback and damage. Meanwhile:

- bets and deposits raced through both regions for the last of stake, loss and deposit limits;
- two copies of one `market resettle` were killed and run again, while the wrong winners withdrew, bet and deposited;
- shards were moved, by commands that were often killed, and the markets came from `market name`.

Afterwards each of those requests was sent again, and got the same record. Every balance, debt and count of a limit was what the answers added up to, and the books balanced.
In two runs the load gave up with 5,147 and 32,449 bets unanswered. `audit --resolve` ended them all, and passed.

In one of those, a `books check` under load said that the books did not balance in 4 places, while shards had no owner and bets waited for 25 s. It reports a transfer that is open for 15 s in that way.
We kept only the end of its output, so that is unconfirmed, and a second run did not show it.

## A client that hears nothing more
We offered 70,000 funded single calls a second for 8 s. From the eighth second the load got **no answer at all,** on either build, while the nodes went on deciding and served other clients. Four cores in place of one did not end that.

The load keeps up to 200,000 calls open, and a connection carries 8,192. The rest wait in order, and their 3 s run meanwhile. So each gets its stream just before its deadline, is cancelled, and joins the queue again.

| The deadline starts | The nodes' cores | Result |
| --- | --- | --- |
| When the call is made | 1, in two runs | No answers; over 500,000 left |
| The same | 1, and 4 from the twelfth second | The same |
| When it is sent | 1 | The same: one core cannot answer even 8,192 a node in 3 s |
| The same | 1, and then 4, in two runs | Answers return within 4 s. One run ended with none left, and the other with 32,873 |

With two cores and 50,000 a second, neither build collapsed. A library whose deadline covers the wait for a stream should do the same, so [the advice](../docs/stock-clients.md) now says to bound the calls that are open.
The cure for the load is three lines, which we did not keep: `admit`, in `internal/lab/lean/conn.go`, would start a call's deadline when it gets its stream. It makes the drills' client kinder than such a library, so it wants a check of its own.
Half of the big day is single calls, so this may be part of why [a funded one never caught up](a-machine-for-each-node.md). We did not try that.
