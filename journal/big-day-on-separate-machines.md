# The big day on separate machines

2027-01-08. This stands.

## The question
At full scale on one machine of 32 cores, the load, the relay and eleven nodes share the CPU, and [the big day](big-day.md) collapses in its first burst.
Does it keep its limits when each node has its own cores, disk and link, and the load has others? No single machine that we have can say.
The smallest set that can has four machines of 8 cores a region, three small witnesses, a store for each region, and enough for the load.

The first run collapsed too, with no node using more than half of its cores. That left a second question: with reads spread over the copies, what gives way first in a burst, and at what scale?
And a third, for which four small machines do, since this one cannot delay packets: is it TCP's window that holds the hot market's log back, and what would Reno cost?
