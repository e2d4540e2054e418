# A second independent check

[The first check](independent-check.md) came before the feed, backups, tokens and changes to a running cluster. This one took
those on, at commit e8e685a, again with the binary and the documents but no source, and with a JSON client of its own.

**22 judged runs: 1,130,791 requests, 120,319 probes with tokens, 62.7 million streamed records, 505 backups, and 90,742
retries on restored clusters.** No run lost, repeated or changed a bet. One promise was broken. The checker caught all 14
errors that were planted in its histories.

The faults were kills and pauses of nodes and regions, slow links, total and one-way cuts, and disks wiped, rolled back or
damaged. They fell while nodes were added, drained, removed and restarted, and in some runs under 60,000 bets a second.

| Promise | Result |
| --- | --- |
| Exactly once, the same answer in either region, nothing lost, escrow, reads, suspensions, resolves | Held |
| The feed has no gap or repeat; an export or a backup survives SIGKILL; a backup holds what it says | Held, but see 3 |
| A restored cluster gives the same answers, and refuses old cursors and tokens | Held |
| Roles; revocation | Held, but for 4 |
| A good token is never refused for good | **Broken**: 1 |
| Add, drain, remove, restart, empty and return | Held, but for 5 |
| Readiness; SIGTERM; "every copy" | Held, but see 2 |
| Resolves within 10 s of losing a region | Held in the judged runs |

## What it found

**1. A new token got the final answer `unauthenticated`,** 23 times, from nodes that were just resumed, cut off, healed or
slow. A node refused for good whenever it heard the registry's owner, but a pulse may have waited out a pause, and hearing an
owner is not having its changes. Now the node proves it, by an owner read of the registry begun after the request arrived
(`internal/node/confirm.go`), and otherwise says `unavailable`. Strangers can cause such reads, so there is one at a time,
shared by at most 1,024 requests that wait 750 ms each. The bounds are chosen, not measured. `status`, `recover` and the console
wait for the read too, but call the token wrong if it fails, since a stopped cluster has no owner to ask.

**2. With the regions cut apart, all six regional nodes failed `/readyz`,** although every shard took bets. A load balancer
would have dropped them all. A node still needs every shard's owner to become ready, and now needs only one to stay so.
Drills and tests still ask for every owner.

**3. Under that cut, or a one-way cut, `backup` and `export` hung.** No regional node could read every shard. The witness
could, and any node serves the feed, so readers now try it after both regions. `backup` says why it leaves a node, and both
give up after 30 s without progress. **Not mended:** under `south>north`, `token create` may choose a node that hears the
registry's owner and cannot reach it. It fails after 11 s, and says so.

**4. A node that had confirmed a revocation took the token again,** for four local reads. It had been rolled back to an older
disk, and heard only a peer that was cut off and had missed the revocation. **Not mended:** it ends with the cut, and to close it
a node would need the registry's owner at every boot before it served a local read.

**5. Minor.** `region empty` exited if its node died; it now tries another. `export` ignored SIGTERM while its pipe was blocked; it
now gives up after 2 s. Right after a drain, `status` could still count replicas on the drained node; we did not look at that again.

## The same scenarios afterwards

The scenarios were unchanged. A wrapper passed the checker's `--region` to `export` and `backup` as `--via`, its name by then.
A first try without the wrapper failed on that flag.

| Scenario | Before | After |
| --- | --- | --- |
| `tokens` | 2 and 7 good tokens refused | Passed, with 6,188 probes |
| `new-token` | 11 refused in one run, none in another | Passed twice, with 5,401 and 5,478 probes |
| `tokens` at the peak | 3 refused | Passed, with 9,441 probes. An earlier run was stopped by its time limit before it was judged |
| `split` | Both commands hung; one node of seven was ready | Passed; they took 10 s; all seven were ready |
| `split` at the peak | Not run | Passed; they took 9 and 14 s; all seven were ready |
| `one-way` | Both commands hung | Passed; they took 8 s |
| `empty` | The command failed in one run of two | Passed |
| `stale-peer` | A revoked token taken 4 times | **Failed**: taken once |

`stale-peer` was mended afterwards. Asking that the peer be under a lease failed twice more, since a lease outlasts a cut by a
moment. A node now asks the registry's owner when it starts, and the unchanged scenario then passed three times of three.

The first finding is a race, so a run that passes shows little. The argument above and its tests count for more.

## What it does not show

- **Two runs at once, on cores with a load average near 200 and up to 368, lost all their owners,** did not regain every copy in 45 s, and
  failed their backups. Safety held, and they served again in the end. We put it down to starvation, and have not proved that.
- An earlier batch of four at once was stopped unjudged. It logged one market unresolved 10 s after North was killed. One run at the peak ran out of time.
- The cores were saturated, so no latency was judged. Background bets at the peak were checked only for order, and for being the same to every reader.
- It did not check PostgreSQL, TLS, `recover`, gRPC, clock faults or full disks. Tokens were probed with reads, not with bets.
- The checker corrected four faults of its own along the way, and nobody reviewed those corrections.
