# A half-paid file for one account is slow to check

**Mended.** Nothing was paid wrongly.

## How it showed
An independent test of files gave one account 1,000 paid lines with numbers as ids, and 1,000 new ones with ISO times. All amounts differed.
The command took 18 to 21 s, against 0.5 s before [an earlier fix](other-lines-hide-a-joined-copy.md). With 3,000 of each it had not ended after 60 s.

## Cause
`findCopies`, in `ops/payments/joined.go`, compares each paid line with every new line of its account whose id has another form.

## Fix
[A file's lines are no longer compared](../repeats-in-files.md), and a map finds the line that is like a payment in the ledger.

## Test
`TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength`.

## Cost
None.
