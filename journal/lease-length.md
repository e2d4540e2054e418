# The length of the lease

## The problem

When an owner dies, its markets wait for one lease and then for about three round trips. A shorter lease recovers sooner.
But an owner whose renewals are held up for 90% of a lease loses it, with nothing wrong but a stall. That costs its
markets a failover, and a second, planned handover to go home.

## Measured

A region killed at the peak, with the storm of retries. Each row is one run.

| Lease | Recovery, one quiet 32-core VM | Recovery, seven rented VMs | Needless handovers there, in 120 s of peak |
| --- | ---: | ---: | ---: |
| 600 ms (the baseline) | 0.92 s* | 1.24 s | 0 |
| 400 ms | 0.69 s | 0.98 s | 0 |
| 300 ms | 0.56 s | 0.87 s | 0 |

\* On a shared machine. On the rented VMs, the clock starts when the cut was asked for, up to 0.4 s before it was in force.
More runs are in [speed on separate machines](speed-on-separate-machines.md).

Recovery falls by what the lease does, and at the peak none of the three was lost by accident. Stalls do happen, though. One
run on the rented VMs had a bet wait 484 ms with no fault, and seven nodes that fight over two cores lose even 600 ms leases.

## Choice

400 ms. After the drift margin, a beat and a round trip, it bears a stall of about 275 ms. A lease of 300 ms bears only
185, which is not much beyond the worst ordinary wait that we saw, and we would rather keep that slack than gain another
tenth of a second. Past 275 ms the stalled bets are close to their 400 ms limit anyway, so a failover costs them little more.

It is a setting, and regions that are further apart need more: `homeward dev` uses eight times its longest round trip.

We considered a lease that the owner lengthens when its renewals slow down. It would help under overload, which comes on
gradually, but not with a sudden stall, and it would change a rule that the model and the simulator have checked.
