# The big day on separate machines

2027-01-08. This stands.

## The question
At full scale on one machine of 32 cores, the load, the relay and eleven nodes share the CPU, and [the big day](big-day.md) collapses in its first burst.
Does it keep its limits when each node has its own cores, disk and link, and the load has others? No single machine that we have can say.
The smallest set that can has four machines of 8 cores a region, three small witnesses, a store for each region, and enough for the load.
