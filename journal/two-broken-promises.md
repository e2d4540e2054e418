# Two broken promises

**Partly replaced.** The lease across a swap stands. `--accept-loss` gave way to [generations and salvage](one-history.md).

2027-01-05. This stands.

- **Decision.** An owner recounts its lease when a swap begins. An owner believes a witness's acknowledgement only if the witness's base lies on its own log.
- **The number.** Ownership moved while the old lease had 178 ms left, and `durableIn` named a dead region. Both were found by a review of `26e6541`, and neither lost a bet.
- **Price.** A swap can pause a shard for one round of renewals. An acknowledgement is one number longer.

Both are one mistake: a fact that was true when it was counted was still relied on after its grounds had changed.

## A lease across a swap
A lease is safe because any later majority includes a voter that promised. A swap changes what a majority is. If only the owner and the leaver had accepted the
latest renewals, the newcomer and the witness could elect at once (`lease-survives-a-swap`).

| Option | |
| --- | --- |
| Wait a lease before each step of a swap | Reasoned. It makes every move slower, to cover a case that is rare |
| Recount at every change of members | Reasoned. A new owner's lease rests on votes and not yet on renewals, so it would lapse for nothing on any step |
| **Recount as the joint step commits** | Built. A joint majority includes one of each side, so no later step makes a majority that misses it |

[swap.pml](../model/swap.pml) finds the old bug without the recount, and none with it.

## A witness that was given up
A healthy witness skips entries, and acknowledges up to its base without comparing anything. After `recover --accept-loss` those entries may no longer exist. The
owner credited it with 103 entries of a log of 4, and took the skip as proof that both regions held them (`given-up-witness-returns`).

We check at both ends, since either alone leaves a gap. The witness knows one thing about what it skipped: none of it is of a later epoch than its base. So it notices the
new grant, and starts again from nothing. But an append with no new entry shows it nothing, so the owner also ignores an acknowledgement whose base it does not hold.

Our first script for this passed without the fix. Its second shard had skipped nothing, noticed the divergence in the ordinary way, and wiped the node first.

## Resolves and the reserve
A resolve was exempt from every refusal, so that doubt could always end. But any bettor can send one for a key that was never used, and each writes a record. A million of
them spent a full disk's reserve, and then no suspension worked. Now only what an operator needs to stop a flood is exempt: a change of status, or of the registry. A resolve that
finds a record, even one in flight, still answers. The 10 s hold at the bound on lag because a region that dies stops counting towards it within 200 ms.

## What should make us decide again
A second kind of change of members, or any other acknowledgement that is given without comparing entries.
