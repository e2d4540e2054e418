# A node that cannot know of a revocation answers the token's local reads and feed

**Mended.** After `token revoke` had succeeded, a node that was still cut off, or that was frozen with both of its clocks, showed the token what its own replicas held, until it heard of the revocation.
One that was cut off did so through the feed too, and for ever. The token could change nothing.

## How it showed
We looked into what [the fix for writes](stopped-clocks-keep-a-token.md) had left. In the simulator a node is frozen with its clocks, a token is revoked, and a bet is placed.
Each of six nodes in turn heard of the revocation 11 to 87 ms after it woke. Two of them had caught up sooner, and showed the token that later bet.

## Cause
A local read waits for no message from another site. So a node must answer it by what it has heard, and in two cases that is the same whether or not the token was revoked:

- **A region is frozen with its clocks.** Take one run in which the token is revoked meanwhile, and one with no freeze and no revocation. Until a message from outside arrives, every node
  of the region has the same memory, disk and clocks in both. The second run must answer, so the first does. A clock that the machine's host keeps running through the freeze is enough, and the wall clock counts.
- **A region is cut off.** Take one run in which the token is revoked beyond the cut, and one in which it is not. The region hears nothing in either, and [must answer](../../docs/security.md#tokens) in the second.

A retry or a resolve whose key has a record there is answered too, by any node that has missed the revocation: a resolve that finds a record [always answers](../../docs/promises.md#always).
By the code, a feed that already had records when its node froze goes on until the node hears, and a node beside a rival registry reads by its own copy alone. Neither was reproduced.

## Fix
No node can be made to know better, so the command stops claiming that they do.

- **A revocation succeeds only once every node has saved it.** Until then `RevokeToken` is `unavailable`, names the rest, and says whether they can still write. Repeating it is no longer an
  error. The command used to ask each node itself and print a note with exit status 0, which no script reads. That code is gone.
- **A node uses its tokens for a minute after it last knew them to be current.** It is then in the state of a node that has just started, so there is no new rule about which
  calls go on: `status`, `recover` and the console do, and they show no bet. This bounds the leak at a node that nobody can reach to stop.

What we turned down:

- **Refuse every local read once the lease of 3 s has run out.** We built this. South then answered no retry or local read during the very seconds in which a failure leaves bets in doubt.
  A minute is six times the limit on doubt.
- **Renew the lease for each read.** That takes a majority, so each local read would wait for another site.
- **Succeed once the minute has passed.** A frozen node's minute has not.

## Test
`TestAFrozenNodeAnswersNoLocalReadForARevokedToken` and `TestANodeThatStaysCutOffStopsUsingItsTokensAfterAMinute`, in `internal/lab/sim`.
`TestRepeatingARevocationSaysWhetherItIsConfirmed` and `TestAStreamEndsOnceItsNodeCannotVouchForAnyToken`, in `internal/server/gateway`.

## Cost
`token revoke` fails while any member is dead, until that is back or removed. It takes the operator's word that a removed node has been stopped.
A region that has had no majority for a minute serves no reads, feed or export until it has one. A wall clock that leaps a minute ahead may end its node's streams once.
