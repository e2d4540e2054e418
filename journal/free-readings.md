# Readings that come free

2027-01-10. **Stands.**

- **Decision.** A call keeps the moment of its arrival, and any reading of a voter's clock that follows it counts. A forward carries its sender's reading.
- **The number.** At the funded peak, with a deadline on every bet, the median fell from 126 to 87 ms, and p99 from 179 to 127.
- **Price.** A plain bet that enters at its owner still pays the round trip. So does every plain bet while a region is dead. An owner exchanges two more frames with its neighbour for each forward.

## The problem
[A frozen owner](bugs/frozen-owner-judges-deadlines.md) cannot tell that its clock is slow, and [its client cannot vouch for it](bugs/a-frozen-sender-vouches-for-a-frozen-owner.md). So each bet with a `notAfter` waited for a majority's new readings.
It began to wait only when it was ready to be decided: after its debit, and after it had crossed the link. The owner then asked on its next tick.

## The rule
The readings need only follow the bet's entry into the cluster. Most clocks are right, so one of any majority read a true time no earlier than that. If the owner's clock agrees with it, and has not passed the deadline, then the bet entered in time.
[readings.pml](../model/readings.pml) checks this with any minority frozen, and breaks without each of its five parts. In the simulator, two voters freeze together, and the sender is one of them or not.

A forward's reading has no round trip to bound its delay. It is allowed that of the sender's last reading, and a forward that took longer waits as before.

## Options
| Option | Verdict |
| --- | --- |
| **Ask as the bet arrives, and keep that moment through its debit or an election** | Built. It replaced a flag on each call, and a separate rule for elections |
| **The forward has its sender's reading, and the owner asks its neighbour** | Built, in protocol 14. The neighbour's answer prompts the seal, in place of the forward |
| The sender asks its own neighbour, and forwards both readings | Not built. The owner's question would come after the sender's, and not beside it |
| **Beside three witnesses, the sender's neighbour seconds the forward,** straight to the owner | Built. That majority needs both neighbours, and the big day has it. In the simulator a forwarded bet there now takes 41 ms, where it paid the round trip |
| A debit's answer carries readings | Not built. The account's shard has other voters, and the owner's own question comes back no later |
| Ask every peer in every turn | Not built. A frame costs more than a beat's bets do. A busy node's questions go with its entries, and a calm one asks at most every 2.5 ms |

Each turn now has a `Time.Awake` of its own. A question can then cover the bets of its own turn, and none of the next, even on a clock that has stopped.

## What it gains
The median of 60 bets in the simulator, 2+2+1, in milliseconds. The market is North's, and a funded account is South's. `TestADeadlineCostsARoundTripOnlyIfTheBetWaitsForNothingElse` prints them.

| Bet, and where it enters | No deadline | Before | After | Busy nodes: before | After |
| --- | ---: | ---: | ---: | ---: | ---: |
| Plain, North | 38 | 78 | 76 | 80 | 80 |
| Plain, South | 39 | 80 | 40 | 82 | 41 |
| Funded, North | 77 | 118 | 78 | 120 | 79 |
| Funded, South | 41 | 83 | 42 | 84 | 45 |

We expected 5 ms from not waiting for the tick. It gave 2 on calm nodes, and none on busy ones, where the bet is sealed on a beat anyway.

On real nodes: `drill peak --funded --not-after 5s --accounts 500000 --markets 50000 --duration 8s`, profiled, alternated on a VM of 32 cores. The later build also has [funded slabs](funded-slabs.md).

| | `027b46a4` | `f3baf5de` |
| --- | --- | --- |
| p50 | 134, 127, 126 | 90, 87, 87 |
| p99 | 665, 186, 179 | 127, 125, 131 |
| p99.9 | 1,154; 213; 199 | 163, 193, 170 |
| p50 of those that enter away from their owner | 135, 117, 112 | 62, 59, 59 |
| The host stole | 7.7%, under 1%, under 1% | 6.9%, 1.0%, under 1% |

Raft's steps took about 40% more CPU, which is 1 µs a bet. We think that the neighbours' answers prompt more seals.

## Decide again if
- Clusters with three witnesses matter as much as those with one.
- Funded bets enter at a follower in their owner's region, as behind a load balancer. They ask only after their debit.
