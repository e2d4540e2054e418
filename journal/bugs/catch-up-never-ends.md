# A catch-up over a thin link never ends

**Mended.** A region that was behind a thin link when another site died never caught up, so its shards stayed stopped while their epochs climbed.

## How it showed
North lacked 1.5 MB when South died, and its link could carry that in 40 s. Five minutes later it had 3 entries of 939. The same happened with the witness dead and South as the source.

## Cause
One append of a catch-up may be 1 MiB, on a connection whose queue nobody watches. The owner had no acknowledgement in time, stepped down, was elected again, and queued the same entries behind the stale ones.

## Fix
An owner does not step down for lack of progress while every majority needs a region's catch-up, that region answers, and none of its replicas could send the log instead (`tenure.awaitsCatchUp`).

That holds only for an owner that has yet to take a bet. At first it held for any, which made two new stalls with the witness dead. An owner that has taken bets paces its reads,
so a catch-up over good links took 22 s where it had taken 7. And one whose own connection hung never made way for its neighbour.

We also tried throttling such a catch-up, which moves it beside the renewals. It took two to four times as long, and owners lost their leases.

## Test
`TestACatchUpOverAThinLinkEnds`, in each layout and from either source. It ends in 59 to 165 s. `TestAnOwnerThatHoldsUpACatchUpMakesWay`.

## Cost
The first owner still steps down, so its entries may be sent twice. If the next owner's connection for catch-ups hangs while its others work, it now waits for the transport to replace that connection, and no longer steps down. The shard is still stopped until the catch-up ends.
