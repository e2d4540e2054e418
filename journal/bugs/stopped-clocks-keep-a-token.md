# A node whose clocks both stopped kept a revoked token

**Mended.** A node that was paused with both of its clocks, across a `token revoke`, took the token's bets from when it woke until it was sent the registry. It took `recover` and `node restart` too.

## How it showed
In the simulator, a node is paused and both of its clocks stand still, as a virtual machine's may. The revocation succeeds without it, and the node's lease on its tokens has not run out.

## Cause
[The lease](revoked-admin-makes-an-heir.md) is measured by the node's own clocks. A shard's lease can rely on them, because the other voters refuse a deposed owner. Nobody else checked a token.

## Fix
- Each write names its token, by an id of 64 bits, and the shard's owner refuses one that its registry has revoked. To send the registry's stamp instead would refuse honest bets at each revocation.
- The frozen node may be the owner. So while any node lacks a revocation, that succeeds only once every shard is served by a node that has it. The old owner can then commit nothing.
- The frozen node may be elected as it wakes. So a vote goes in one frame with the voter's registry, if the candidate may lack that. Who may vote, and for whom, has not changed.
- No owner judges `recover` or `node restart`. A node takes those only once its lease has been renewed after they arrived.

## Test
`TestANodeWhoseClocksBothStopPlacesNoBetForARevokedToken` and the three after it, in `internal/lab/sim`. `TestAVoteBringsItsCandidateTheVotersRevocations`, in `internal/core/node`.
`TestEachWriteNamesItsBearerOnceEveryNodeCanReadThat`, in `internal/server/gateway`.

## Cost
A write is 8 bytes longer in memory and between nodes, which needs protocol version 9. Its record has not changed. No bet waits for anything more.
`token revoke` also fails, with the revocation recorded, if a node is away while some shard has no owner. `recover` and `node restart` take one more round trip,
so where that takes over half a second, `recover` needs a longer `--timeout`.

An owner also refuses [a token that it may have forgotten](an-owner-forgets-a-revoked-token.md). A node that was frozen before version 9 came into force names no token. Reads are now [judged again too](a-revoked-token-reads-through-a-frozen-node.md), but [not those that the node answers itself](a-revoked-token-still-reads.md).
