# A machine for each node

2027-01-10.

## The questions
[Runs on one machine of 32 cores](where-the-time-goes.md) have left these.

1. There, the hot owner's loop is 96 to 100% busy in a burst, threads wait for a core while 7 cores idle, and 2 cores of steal turn 300 ms into seconds. With a kernel and 8 cores for each node, does the big day keep its limits?
2. Is the hot owner's link then the limit? How many bytes does it send, and to whom?
3. Does a real loss of power, after which no connection is reset, cost more than a kill?
4. Do all 100 million funded accounts fit, and what are the waits then?
5. Do eight nodes a region carry 1.7 times what four do?

The smallest set that can say has four machines of 8 cores a region, three small witnesses, and enough others to offer the load.
