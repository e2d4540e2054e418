# A resolve withholds a payout's record while the account's shard is stopped

**Open.** The same holds for a release.

## How it showed

An independent check of recorded requests released a funded bet while only its account's shard was stopped. `ReadMarket` showed the release, but `ResolveRelease` stayed `unavailable`.

## Cause

Every answer about an accepted release or payout waits for its credit, so that "accepted" means that the account has the money. A resolve is also promised to answer whenever it finds a record.

## Fix

None has been tried. To keep both promises, an answer would have to say that the credit is still to come.

## Test

`TestAResolveAnswersWithARecordWhoseCreditIsHeldUp`, which is expected to fail.

## Cost

The key stays in doubt until that shard is back.
