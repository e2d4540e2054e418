# The last defence dropped the innocent, and raised its allowance without limit

**Mended.** A `bets` token could have the wallet's connections dropped every 3 s and take no blame, and memory that no dropping freed was allowed to grow for ever.
The door and the charge for trailers have since gone, with the library that needed them: [the cost of a call](../cost-of-a-call.md).

## How it showed
The token showed itself once on a connection, and then sent requests with no token, each with 900 trailers. The guard dropped every `read` token and the wallet before it reached the culprit, and did so again each time.
Under [hang-ups](hang-ups-stay-in-memory.md) it dropped every token in vain, and allowed 88, 496, 776, 1,185 and 1,787 MiB in turn.

## Cause
Nothing charged for trailers. A suspect was weighed without the anonymous requests on its connections, a barred token could still take connections, and the guard remembered no verdict. Whatever was left after the last suspect was added to the allowance.

## Fix
- Trailers are charged, so this attack no longer reaches the guard.
- A suspect's weight includes the anonymous requests on its connections. A barred token's new connections stay anonymous, and the last culprit is tried before any other token.
- The log says whose dropping freed the memory.
- At most 256 MiB is written off. If enough connections have closed without a token to explain the excess, it is written off with no token dropped.
- After a write-off, and for as long as the bound is passed, each connection that closes without a token holds the next one up for 100 ms (`door.go`).

The runtime still cannot say whose memory it is. So a token that finds a new way to hold uncharged memory can have heavier tokens dropped once, before it is known.
And the door only slows a leak that no dropping frees: beyond the bound, every client is dropped again for each 32 MiB more.

## Test
`TestTheGuardChargesATokenForTheStrangersOnItsConnections`, `TestTheGuardTriesAnEarlierCulpritFirst`, `TestStrangersLeaveNothingBehindForWhichTheGuardWouldDropAToken` and `TestTheGuardWritesOffOnlySoMuch`, in `internal/server/gateway`.

## Cost
While the door is narrow, a flood of strangers delays honest new connections and health checks too. Connections that are open go on.
