# Deadlines at one round trip

**Replaced.** A sender can be [frozen with its owner](bugs/a-frozen-sender-vouches-for-a-frozen-owner.md), so the waiver below let a late bet in. Every bet with a deadline needs new readings again, and [many get them free](free-readings.md).

## The problem
A frozen machine wakes with a slow clock, and with readings of its peers' clocks that still agree. So a bet with a `notAfter` [waited for new readings](bugs/frozen-owner-judges-deadlines.md).
That doubled its wait on an idle cluster, from 38 to 79 ms, and our own pages advise a deadline on every bet.

## Options
| Option | Why not |
| --- | --- |
| Decide at once, and let the acknowledgements bring the readings | The entry is in other logs by then, and a later owner may commit it. It would need a second entry to confirm the first, which is the round trip again |
| Let the node where the bet enters stamp it | Most bets enter at their owner, which is the frozen one |
| Judge by the later of `sentAt` and the owner's clock | A client with a fast clock would have timely bets rejected, for good. That breaks the promise that only an agreed clock judges |
| **Let `sentAt` waive the check, if it agrees with the owner's clock** | Chosen |

The first three were reasoned, and not built.

## Why it is safe
Say that the owner's clock reads T, that a majority agreed with it a moment ago by that clock, and that the bet was sent no later than T plus the tolerance. If the owner has been frozen, the freeze began at about T, so after
the bet was sent. An owner that decided the bet at T and froze just afterwards would write the same record, at the same true time. The round trip never prevented that.

A `sentAt` that is later than this is what a freeze looks like, or a fast client. One that is over 2 s earlier proves nothing, since its clock is slow. Both wait as before. So a wrong client pays a round trip, and gets the right answer.

## What is left
A client whose clock is slow by the length of the owner's freeze, to within about 2 s, vouches for it wrongly. The likely way is that both share a frozen host. Its deadlines then come from the same slow clock.

## What it gains
On an idle `homeward dev`, the median of 41 bets was 79 ms with a `notAfter` and 39 without. With a `sentAt` too, both are 39. `TestADeadlineCostsNoRoundTripIfItsSenderAgrees` holds that in the simulator.
