# A void that was made again after a loss paid a plain wallet twice

**Mended.** Funded accounts were safe, since their credits were lost or rebuilt with the releases.

## How it showed
A wallet credited a void's releases from the feed, and a salvage lost them. After `books resend`, or a second `market void`, the wallet read the new ledger, and skipped the keys that it knew. Stakes of 3,300 came back as 6,600.

## Cause
Each run of a void drew new request ids, so that nobody could block it by resolving one.

## Fix
A release's request id is a hash of its bet's, and a count of the ids that something else has used up. `books resend` also [takes a void's releases one by one](resend-takes-a-blanket-for-a-suspension.md), for a void that an earlier build made.

## Test
`TestAVoidThatIsMadeAgainCreditsAPlainWalletOnce` and `TestNobodyBlocksAVoidByUsingUpItsRequestIDs`.

## Cost
Voids that run at once may count the same bets. If somebody had used up a void's id and the loss took that record too, the ids differ, and nothing that is left can show it.
So the file lists each release that a plain wallet has credited, beside the void. It goes first, as part of that void: `TestAVoidsReleaseComesBackUnderTheIDThatAWalletHas`.
Reserving the ids for voids was not built. A void that loses its race with a payout uses up its own ids, so a count is needed all the same.
