# A half-paid file for one account was slow to check

**Mended.** Nothing is paid wrongly.

## How it showed
An independent test of files gave one account 1,000 paid lines with numbers as ids, and 1,000 new ones with ISO times. All amounts differed.
The command took 18 to 21 s, against 0.5 s before [an earlier fix](other-lines-hide-a-joined-copy.md). With 3,000 of each it had not ended after 60 s.

## Cause
`findCopies`, in `ops/payments/joined.go`, compares each paid line with every new line of its account whose id has another form.

## Fix
Ids of another form are looked up by amount. Dates in two forms had the same fault, since all those of a year share a part: a set of bits now sifts them before any is parsed.
Payments that are only in the ledger use the same search.

## Test
`TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength` and `TestAnyTwoKindsOfIdAreCheckedWithWorkInProportionToTheirNumber`. `TestTheIndexesLeaveOutNoLineThatMayRepeatAPayment` holds the search against a comparison of every pair.

## Cost
The file with 3,000 of each is checked and paid in 1.7 s. The sifting still looks at each pair of one account's dates that share a part and differ in form.
