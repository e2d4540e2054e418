# `/readyz` says 200 at a node that can get no bet answered

**Mended.** It did so for as long as that lasted.

## How it showed

An independent test of monitoring killed North, and let the witness spend its budget. It was the same with `stand_in_after = "never"`.

## Cause

`reachesEnough` counts each shard whose owner is heard, even if that owner refuses every bet.

## Fix

An owner's heartbeat says if it refuses bets for want of room or of the other region. A node is not ready if every owner that it reaches says so.
A backlog does not count, since it passes by itself. The flag is a spare value of the role, which protocol 12 reads as an owner, so it needs no gate.

An independent test of that found two callers that had relied on some node being ready. HAProxy fell back on nodes that merely accept a connection, so without TLS half of all suspensions hung in a frozen region. It now keeps a node that gives this reason.
And `token revoke` always called the first node, though that was cut off. It now prefers one that hears the owners.
A later test found a third: a stock gRPC client with the shipped settings sent nothing, since no node was `SERVING`. Health now stays `SERVING` for this reason, also at a node whose own disk is full.

## Test

`TestANodeThatCanGetNoBetAnsweredIsNotReady` and `TestNoNodeIsReadyWhileOwnersWaitForARegion`. For the callers, `TestAGRPCLibraryCanStillSuspendWhileEveryOwnerRefusesBets`, `TestNoCallGoesToAFrozenRegionWhileTheOwnersRefuseBets` and `TestARevocationGoesToANodeThatHearsTheOwnersWhileNoneIsReady`.

## Cost

No node is ready then, although reads and suspensions may still work. A client must call an unready node for those, as the shipped HAProxy does.
