# A half-paid file for one account is slow to check

**Open.** Nothing is paid wrongly.

## How it showed
An independent test of files gave one account 1,000 paid lines with numbers as ids, and 1,000 new ones with ISO times. All amounts differed.
The command took 18 to 21 s, against 0.5 s before [an earlier fix](other-lines-hide-a-joined-copy.md). With 3,000 of each it had not ended after 60 s.

## Cause
`findCopies`, in `ops/payments/joined.go`, compares each paid line with every new line of its account whose id has another form.

## Fix
None yet. To try: compare only those of the same amount, since `isCopy` has already been over the others.

## Test
`TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength`, which is expected to fail.

## Cost
The time grows with the paid lines times the new ones.
