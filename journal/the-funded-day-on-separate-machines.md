# The funded day on separate machines

2027-01-10.

## The questions
One machine of 32 cores [cannot carry the funded day](where-the-time-goes.md#the-funded-day): its calm takes 25 of them. So it cannot say either of these.

1. Why is less decided in a catch-up or a rebuild than in the calm, when no node is short of cores? Four machines of 8 cores a region are the fewest that have carried the calm.
2. What is the smallest cluster on which no bet of that day waits for 10 s? If none does, what stands in the way?
