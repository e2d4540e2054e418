# Stopping very many markets could spend a full disk's reserve

**Mended.** While the disks were full, a `trading` token that suspended or closed very many markets could exhaust them, and then no suspension or owner read worked until there was room.

## How it showed
On disks of 64 MiB, 15,000 markets were suspended over and over. The shard was left with no owner, and the suspension of one more market was still undecided after 30 s.

## Cause
[The ration](trading-spends-the-reserve.md) lets each market be suspended, renewed twice and closed, and each of those needs a record. That bounds the records by the number of open markets, and the reserve did not depend on that number.

## Fix
The reserve grows by 2 KiB for each open or suspended market that a node keeps (`storage/space`). So bets and new markets are refused while there is still room to stop every market, and merges keep out of that room too.
A witness keeps 1 KiB for each. It has no ledger, so owners tell it the number once a second (`core/node/earmark.go`).

Another program can still take the reserve at a stroke.

## Test
`TestStoppingManyMarketsLeavesTheReserveForSuspensions`, with full regions and with a full witness. `TestAMergeKeepsOutOfTheRoomForStoppingMarkets` and `TestTheIndexAllowsForTheSameMarketsAsTheLog`.

## Cost
With 200,000 markets a disk is full up to 400 MB sooner, and a witness's 200 MB. A disk that is smaller than that takes no bets at all. Protocol 9 has a new item for the witness, whose reserve does not grow until that is in force.
