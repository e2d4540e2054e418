# A rival's lease let a frozen node use its own

**Mended.** A node that was [frozen with its clocks](stopped-clocks-keep-a-token.md), and woke among peers with [a rival registry](a-rival-registry-is-believed.md), could take `recover` or `node restart` from a token that they had revoked.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
A node cannot read the log, and all its peers have a rival copy. It reports that its tokens have been renewed, and still holds its own lease from before.

## Cause
To renew either lease was enough. The gateway asks the rival about a token only if the node's own lease has run out, and one that was frozen has not.

## Fix
If only the rival's lease is renewed, the node ends its own, and no older heartbeat brings it back.

## Test
`TestARenewalThatOnlyTheRivalGetsEndsTheNodesOwnLease`, in `internal/core/node`.

## Cost
After such a command, a node that has an unsettled rival takes no write until a beat has renewed its own lease.
