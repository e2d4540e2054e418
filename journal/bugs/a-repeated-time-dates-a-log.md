# A time from a clock that ran ahead hid what a salvage gave up

**Mended.** An operator who compared records only from the verified time could miss lost bets.

## How it showed
A review of the recovery steps, which warned of it.

## Cause
A market's records repeat such a time until the true time catches up, and a log was dated by its newest record.

## Fix
Each batch already stores its owner's clock. No record now counts as later than that. If that owner's own clock was ahead, nothing in the log can show it.

## Test
`TestWhatDatesAShard`.

## Cost
None.
