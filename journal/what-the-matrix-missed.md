# What the matrix still missed

2027-01-05. This stands. It adds to [a path that cannot carry the load](congestion.md). Four of the five rules that it did not keep [came back in another form](bugs/pairs-miss-the-limits.md):
the stalls that they end are those that outlast a cell, which its figures do not count.

- **Decision:** never add to a queue that is known to be there, and keep a late path to the witness if there is no other. A full replica still may not skip entries, so it must catch up before it counts.
- **The number:** 76 of the [matrix](matrix.md)'s 5,622 cells missed a limit, and 43 did with these rules. Of those, 33 need that catch-up.
- **Price:** about 150 lines, and nothing retired. A path that is taken while congested loses the frames in flight, which the shards send again.

Figures are from the simulator, on the way to `26e2da2`, where these rules were first built.

## The problem
Of the 76, 14 left a safe majority, and were about [going home](going-home.md). In 33 a replica had to catch up. The other 29 stalled for over 10 s although a thin link or a starved
node still carried a tenth of the load or more. We listed every burst that went into a narrow queue, by the kind of message. Finding congestion takes 400 ms, which queues 4 s of frames, and that alone passes.
Each stall had multiplied it.

## The options
We built twelve rules, and played the 57 worst cells twice without each. With them all, 24 of those 114 plays missed, and the mean of their longest stalls was 6.4 s.

| Without the rule that | Missed | Mean, s | Kept |
| --- | ---: | ---: | --- |
| A late relay between a region and the witness is better than a cut link, if the relay is itself held up | 32 | 7.8 | Yes |
| A path is congested if the way to its relay is | 30 | 7.0 | Yes |
| A congested path does not begin with the old path's frames | 29 | 6.9 | Yes |
| While bets depend on a congested path, an entry is at most twice the usual size | 27 | 7.0 | Yes |
| A link that has drained a long queue is congested when it is taken back | 26 | 6.8 | Yes |
| A throttle's window grows at most fourfold in a round trip | 26 | 6.6 | Yes |
| An owner steps aside only for replicas that nearly have its log | 25 | 6.6 | Yes |
| A long catch-up starts throttled | 24 | 6.4 | No |
| A throttle ends only after a quick answer | 23 | 6.4 | No |
| And only 2 s after a slow one | 22 | 6.3 | No |
| A follower that is overdue is throttled, congested or not | 21 | 6.1 | No |
| An owner refuses bets after 500 ms of congestion, and not 2 s | 21 | 6.0 | No |

The last five had looked the most obvious. These cells are chaotic, so a difference of two or three means little. Four more rules came from single traces:

- **A thin link is not tried again until its queue has drained.** Probes pass the queue, so trials had piled 30 s of frames onto it.
- **An election allows for a late path.** With a round trip of 835 ms, rivals stood 150 ms apart, and split the vote for ten seconds.
- **A relay is left only for a queue of its own.** With the rules above, a neighbour that had room was left for the old link's queue, and seven cells that had passed missed by seconds.
- **Renewals to the witness take its direct link too.** Otherwise a flap between the regions could cut both of an owner's ways to a majority.

## Catching up
A replica that takes in 30% of the load for 10 s needs 23 s to fetch the rest, and 90 s through a thin link. No sender can hurry that.

| Option | |
| --- | --- |
| Hold bets back for the slow replica | That is the very thing that the first fault's limit forbids |
| Let it acknowledge new entries beyond a gap, as the witness does | Not built. The segments, the index, the near side and the feed all rely on a full replica's log having none. And where it has the only ledger left, no key can be decided until it has them all |
| **Wait, and say so** | The status names the replica, and how far it has come |

So we do not expect the matrix to pass whole. [.ci/known-misses](../.ci/known-misses) lists the cells that miss now.

## Where it stands
In `26e2da2`, no cell of class `majority` or `none` missed. Of class `slow`, 21 of 232 did in 1+1+1, 16 of 127 in 2+2+1, and 6 of 75 in 2+2+3.

## What should make us decide again
- The stalls that are left come from the first half second: forwarded bets and their retries, or a new owner's first entries. Only a transport that can withdraw queued frames would end them.
- A full replica that may have gaps, for some other reason.
