# Behind HAProxy, a client that read slowly stopped other clients' bets

**Mended.** Bets got no answer, with every node well. It took no token. No record was lost or wrong. The fix below has been [replaced by a simpler one](calls-of-a-kind-wait-behind-the-proxy.md), which also keeps calls of one kind apart.

## How it showed
A tester of the clients found it, with 48 streams of `PlaceBets` and 16 callers of `PlaceBet` behind the shipped configuration.

| Beside them | Before | Now |
| --- | --- | --- |
| 100 unread `GET /metrics`, with no token | All 48 streams were silent until the run ended | No bet waits for a second |
| One feed reader that had stopped | 3 streams were silent for 55 s | No bet waits for a second |
| 60 unread pages of `ReadMarket` | 87 of 289 single bets took over 0.9 s, and 15 failed | None is late |

With everything on four cores of a busy machine, the burst of pages sometimes had nodes marked down, which cuts their streams. It did so with either file.
A stranger's flood of streams did so in one run of nine with the new file, and in none of eleven with the old.

## Cause
`http-reuse always` put every client on the same few connections to a node, and HAProxy 2.6 stops reading a whole connection while one answer on it has filled its buffer.
The node cuts off such an answer after 10 s, but that did not help. Probes have other connections, so no node was marked down.

## Fix
In `deploy/haproxy.cfg` alone. Backends share no connection, so each kind of call has its own: single bets and suspensions, whose answers always fit the buffer; pages of `ReadMarket`; other writes; other reads;
and the rest, which is where any unknown path goes. The last resort has two. Five streams or lists a second get a connection of their own. More would give a stranger [too many handshakes](strangers-close-shared-connections.md).

## Test
`TestAnUnreadAnswerHoldsUpNoOtherClient` and `TestAnUnreadAnswerHoldsUpNoOtherClientOfLastResort` (`test/integration/haproxy`).
`TestAStrangerGetsFewConnectionsOfItsOwn` checks the bound.

## Cost
Ten backends where there were four, and as many more connections to the nodes. A stream or a list that is alone waits two round trips for its connection, and costs its node a handshake.
So does a rare call that finds no open connection of its kind: at 44 ms from the nodes, a tester's median `SetMarketStatuses` went from 112 to 226 ms.
A stranger's flood of reflection costs the nodes up to twice the handshakes, since they now close its connections whole.
After a failover, pages have a `maxconn` of their own, beside that of bets. We did not measure a failover at the peak again.
