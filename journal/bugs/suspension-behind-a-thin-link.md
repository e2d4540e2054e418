# A suspension waited for seconds behind a thin link

**Mended.** With the witness dead and a link between the regions that carried half the load, a suspension could take over 2 s.

## How it showed
One suspension took 2.2 s, and we suspected [the rules for narrow paths](thin-link-stops-every-shard.md). So we sent four a second for 30 s, on real processes, with 4 Mbit/s for 16,000 bets a second.
Those rules had raised the median. The tail is older than they are.

| One run each, from 8 s into the fault, on three cores of a busy machine | Median | p90 | Longest |
| --- | ---: | ---: | ---: |
| `d509a2d` | 0.7 s | 2.0 s | 3.2 s |
| `f39fe68` | 1.0 s | 1.9 s | 2.8 s |
| Now | 0.6 s | 1.0 s | 1.3 s |

## Cause
A suspension is never refused for load, but its record follows every bet that the owner has taken. We logged each append.

- An owner took every bet until a commit was a second late. One burst of retries put 130 KB into the log in half a second, where an append carried 50.
- From then on it took bets while its backlog fitted the next append. But it then filled an entry as large as that whole append, so the backlog was up to two.
- Each append was sized to take 500 ms, and one more was in flight.

## Fix
Once a window has reached 4 KiB:

- An owner holds bets back as soon as every majority needs a path with a lasting queue (`dependsOnFullPath`).
- An entry is sealed when it fills the room that is left in the next append.
- An append is sized to take a third of a second, plus what the follower's own turns and syncs add, and 500 ms at most.

We first applied that to every window. Among 48 shards on 1 Mbit/s, which have room for a few records each, a shard then stalled for over 10 s in two runs of four.
Without the allowance for a slow follower, `1+1+1/starved@north-1/starved@witness-1` stalled for 10.4 s too.
The longest waits come when a window shrinks after the bets for it were taken.
Taking only half a window did not help on real processes, since a burst still got in before the first late commit.

## Test
`TestASuspensionOverAThinLinkWaitsBehindFewBets`. The slowest of its 500 suspensions took 2.1 s, and now takes 1.3.
It fails without the second rule or the third. No test in the simulator needs the first.

Larger bursts still get in whole. With the same load in bursts of 200 or 600 bets, where the test has 80, the slowest suspension took 2.4 s once the link had been thin for 7 s, and 3.6 s without these rules.
Before that it took up to 6.7 s, with them or without, behind the bets that were taken before the queue was seen. Bursts of thousands pass the 10 s, which [is open](pairs-miss-the-limits.md).

## Cost
While a majority needs a congested path, bets are refused sooner, where some used to wait a second or two and succeed. No fewer were accepted. Throttled appends are a third smaller.
Smaller windows are as they were, so among many shards on a very thin link a suspension is no quicker.
