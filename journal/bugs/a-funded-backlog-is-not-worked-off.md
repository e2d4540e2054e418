# A funded burst beyond capacity makes bets wait over 10 s

**Open.** It is much smaller than it was. No answer is wrong, and no money is lost.

## How it showed
`homeward drill big-day --funded --accounts 16000000` had longest waits of 87, 85 and 123 s at `88e2db18` on one machine of 32 cores, and 126 s on separate ones. After the first bursts it never caught up. [The tables, then and now](../where-the-time-goes.md).

## Causes
| Cause | |
| --- | --- |
| Half of a backlog was too late, or its market had closed. Each such bet was still debited, rejected and refunded | [Fixed](../doomed-bets.md) |
| The sweeper asked about every debit that was merely in a queue, and a quarter of bets were sent twice to save a trip | [Fixed](../the-funded-fast-path.md) |
| Copies of relayed calls were started beside their originals. With one region, the hot owner also did all of its entrance's work. During a rebuild, a narrowed window never grew again | [Fixed](../the-funded-day-on-separate-machines.md) |
| A burst needs more CPU than this machine has, and one market's loop cannot use a second core | Open |
| When every shard is slow, [the busiest bears it](the-busiest-shard-bears-an-overload.md): in a burst the hot market gets less than in the calm | Open |
| A refused single call loses its place, so it waits about 5 s longer than a stream's bet | Open |
| Behind a backlog of over a million, single calls stopped altogether for half a minute or more, even once the load had ended. Each sender had 200,000 open. They seem to run out of their 3 s before a node reads them, and are sent again | Open, and not traced. It may be the load's own queue |
| A bet that becomes late on its way to its account is still debited. That was 1% of the bets in one overloaded run | Open. It needs a second judge of deadlines |

## Test
`doomed_test.go`, `sweeper_crowd_test.go` and `one_trip_test.go` in `core/service` count the work for each bet. `TestABetThatBecomesLateOnItsWayToItsAccountIsNotDebited` is expected to fail.
The backlog itself takes a large machine and seven minutes, so CI does not play it.
