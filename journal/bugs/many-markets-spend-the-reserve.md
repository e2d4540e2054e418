# Stopping very many markets can spend a full disk's reserve

**Open.** While the disks are full, a `trading` token that suspends or closes very many markets can exhaust them, and then no suspension or owner read works until there is room.

## How it showed
On disks of 64 MiB, 15,000 markets were suspended over and over. The shard was left with no owner, and the suspension of one more market was still undecided after 30 s.

## Cause
[The ration](trading-spends-the-reserve.md) lets each market be suspended, renewed twice and closed, and each of those needs a record. That bounds the records by the number of open markets, and not by the room.
By arithmetic, at about 150 bytes a record, the largest reserve has room for all four on about 900,000 markets. A cluster may have two million, and a disk under 10 GiB has a smaller reserve.

## Fix
None. A smaller ration would refuse an honest `suspend --all`, which is what the reserve is for. Ending it takes a reserve that grows with the open markets, or one record that suspends a whole shard.
No bet gets in meanwhile. But a market whose suspension was refused takes bets as soon as there is room, so send the suspension again until it is answered.

## Test
`TestStoppingManyMarketsLeavesTheReserveForSuspensions`, which is expected to fail.

## Cost
None yet.
