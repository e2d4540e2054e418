# A revoked token could make an heir, or place a bet

**Mended.** After `token revoke` had succeeded, a revoked admin token could still get a new admin token, and a revoked `bets` token could place a bet.

## How it showed
With no fault, the token sent a call's headers before the revocation, and chose the body up to 10 s after it. Or it sent the call to a node that was cut off or paused, which passed it on when it was back.
A stream took bets for up to 200 ms more.

## Cause
A token was judged once, on the headers, by the registry that the node happened to have. Nothing bounded how old that was.

## Fix
- A token is judged again when its request has arrived whole, and for each batch on a stream.
- A change to the registry is refused unless its token is in the very registry that it is written on top of.
- A node holds its tokens under a lease of 3 s (`core/node/revocation.go`). Without it a write gets the record that its key already has at that node, or `unavailable`.
  Heartbeats from a majority of any shard renew the lease, as of the frame that they confirm. So does a read from the registry's owner.
  A revocation succeeds once every node has it, or else 3.4 s after every shard's majority includes a node that has it.

A lease from the registry's owner alone would be simpler, but every shard would then stop with that one. A check at each shard's owner is not enough by itself, since the owner too can be behind.

The first version counted majorities only of those who *should* keep each shard, and took every node to keep a lease. That was wrong in three ways:

- Three nodes were cut off, and one of them was drained. They were then no majority on paper, so the revocation succeeded while they ran a shard and took the token.
  It now also asks, of each shard that is not in place, that it has an owner, and that the owner and all whom it hears have the revocation.
- In the middle of a move, the voters could be alive while those nodes were not. Heartbeats then renewed no lease, and bets depended on the registry's shard. A majority of a shard's voters now renews it too.
- In the middle of an upgrade, it succeeded while a node of the release before was cut off. Until protocol version 8 is in force, every node must confirm.

A `token revoke` that had failed could not be confirmed: a second one said only that there was no such token. It still fails, since the registry keeps no names of the revoked and a slip of the finger must not succeed.
But it first waits as a revocation does, and says whether any node may still take the token. See `TestRepeatingARevocationSaysWhetherItIsConfirmed`.

[`recover` needs the lease too](revoked-admin-permits-a-recovery.md).
A node's two clocks [may stand still together](stopped-clocks-keep-a-token.md), so owners now judge each token again. That also covers another case: a replica that never learnt that it was moved out counts the voters that it last knew,
so if most of those are cut off with it, they renew its lease. They can commit nothing, but it could pass on a write that it took just before the cut ended. That was not reproduced.

## Test
`TestARevokedTokenChangesNothingThroughANodeThatMissedIt` (`test/e2e`), those in `revocation_test.go` of `internal/core/node` and `internal/lab/sim`, and `TestATokenIsJudgedAgainOnceItsRequestHasArrived` and its neighbours in `internal/server/gateway`.

## Cost
`token revoke` takes about 3.5 s while any node is away. It reports a failure while some shard has lost its majority, although the nodes in reach have the revocation.
A node that has had no majority for 3 s refuses new writes at once, where it held them for 2 s, and it refuses `node restart`. Nothing that nodes send or store has changed.
