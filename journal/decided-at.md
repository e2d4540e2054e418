# A market's time never runs backwards

2027-01-04

- **Decision.** A record's `decidedAt` is the later of the owner's time and that of the market's last record. Deadlines are judged by the owner's time alone.
- **The number.** None was needed: any change of owner between two clocks that differ could turn a market's time back. The model found it within its first requests.
- **Price.** After a clock that ran ahead, the markets that it decided on repeat its time until the true time catches up.

## The problem
A record carried its owner's wall clock, whatever the record before it said. A statement sorted by `decidedAt` could show a bet after the close that followed it.

**Why the checks missed it.** Nobody had promised it. The ledger's model stepped its clock back on purpose, and expected the records to follow.
The audit did not compare times, and the rig's nodes share one clock.

## Options
- **One floor for the whole shard.** It needs no state for each market. But one wild stamp would freeze the time of every market in the shard, and of every market created later.
- **Adding a microsecond to each record.** Times would be distinct, but invented. Positions already give the order.
- **Judging `notAfter` by the stamp.** After one clock a century ahead, that market would reject every bet with a deadline for good.
- **A floor for each market, for the stamp only.** Chosen. [Keeping wild clocks out](wall-clocks.md) is the replica's job.

The floor is the last record's time, not the greatest so far. So a log from before this rule still applies, and a wild time in its past does no further harm.
Checkpoints hold the floor, so it survives restarts and eviction.

An accepted bet can now show a `decidedAt` later than its `notAfter`. The audit allows that only where the time equals that of the record before it,
and [only by as much as clocks may differ](checks-that-can-fail.md).
