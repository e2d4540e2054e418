# A funded bet whose rejection was lost was decided afresh

**Mended.** A bet that was answered as rejected could be accepted on a retry. It paid anew, so the books balanced.

## How it showed
An independent test of salvages lost a market's rejections, and kept their debits and refunds. Their retries were accepted.
So was that of a bet which its account had rejected, once the account had the money. `books check --keys` [named the first kind](a-lost-rejection-is-not-named.md).

## Cause
After a loss, shards reconcile until their flows of money agree. A debit and its refund cancel out, so nothing gave the market that key back.

## Fix
Once the flows agree, the account's owner [walks back through its log](../reconciling.md#bets-that-were-refused), and resolves the key of each refund and each rejected debit. The retry is then answered as aborted.

## Test
`TestARefundedBetStaysRejectedAfterALoss` and the tests beside it, the second story in `funds-a-salvage-cuts-the-market.txt`, and `TestABetWhoseRejectionASalvageLostIsNeverAccepted`.
While the first was expected to fail, it also failed in its set-up: a lost errand let the sweep abort its bet before the market had rejected it.

## Cost
Reconciling takes a round trip more for each 256 entries that were lost. The walk gives up at an entry that cannot be read for 5 s, and after 1,048,576 entries with nothing to ask about, since it holds up all funded money.
A refusal beyond that, one that both logs lost, and a plain account's leave nothing to find. So `books resend` takes them from the operator's records, as lines of the kind `refused`, and resolves each before the halt ends.
`TestResendPutsBackAPayoutWhoseStakesWereLostAndNamesTheRest` has one. A refusal that no file lists is still decided afresh.
