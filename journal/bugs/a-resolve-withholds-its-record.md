# A resolve withholds a payout's record while the account's shard is stopped

**Open.** The same holds for a release.

## How it showed

An independent check of recorded requests released a funded bet while only its account's shard was stopped. `ReadMarket` showed the release, but `ResolveRelease` stayed `unavailable`.

## Cause

Every answer about an accepted release or payout waits for its credit, so that "accepted" means that the account has the money. A resolve is also promised to answer whenever it finds a record.

## Fix

We tried answering a resolve without waiting for the credit. In the test's own story, the simulator then failed "money can be spent once it is answered". A void also resolves its earlier releases to learn that their money has arrived, so [it could again succeed too soon](a-settlement-succeeds-before-its-credits.md). We took it out again: it trades a wait for a wrong answer.

A second attempt was not kept either. A resolve waited 2 s and then returned its record with `creditPending`, and streams carried it in a new field beside the old error. The script that showed the bug then held on real processes. But `void` never ended while a credit was pending, and a client that does not know the field (any JSON client that follows the last release's pages) would read the answer as paid.

To keep both promises, a resolve would have to ask for an answer that may say that the credit is still to come. A client that did not know of such an answer would take it for paid.

## Test

`TestAResolveAnswersWithARecordWhoseCreditIsHeldUp`, which is expected to fail.

## Cost

The key stays in doubt until that shard is back.
