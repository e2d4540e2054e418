# A payout that had been reversed was called accepted

**Mended.** The command exited 0, and paid nothing. `88e2db18` has this.

## How it showed
An independent test reversed a payout, and ran `market payout` again under the same request id.

## Cause
A retry rightly gets the first record, which never changes. The command printed that, and did not ask what was left of the payout.

## Fix
It asks, and exits 1 for a reversed one. `bet get` and `bet resolve` say "reversed" too. Their JSON is still the API's record.

## Test
`TestNoCommandCallsAReversedPayoutAccepted`.

## Cost
One more round trip, to the market's owner.
