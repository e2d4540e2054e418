# A recovery's grant that only the witness had passed for a second ledger

**Mended.** A shard stayed stopped with every node up, and `recover` refused until an operator had emptied the witness. Nothing was lost.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
We found it in a search of fresh seeds, as 41000391. The witness won a recovery, and was cut off before its grant had left. North, which had been given up, returned and won an ordinary election.
Then the four other nodes restarted. They said that the witness held another ledger.

## Cause
A log counts as [another ledger](chance-chose-between-two-ledgers.md) only if an entry of its era is committed. A witness did not say what it had committed, so all of its log counted.

## Fix
Under protocol 11 a witness says so too. It saves that [with the first bet of an era](first-bets-outran-their-era.md), as a region does. At first neither always did, so this fix lost bets until that was mended. A stranded witness still rewinds only to what a region reports.

## Test
`TestAGrantThatOnlyTheWitnessHasIsNoSecondLedger`. `recover.pml` (in `ccb1f64`) already judges rivals by committed grants alone, at the witness too.

## Cost
A witness's reports are a few dozen bytes longer while a recovered shard has no owner.
