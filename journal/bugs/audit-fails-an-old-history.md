# `audit` reported broken promises for a load that ran through the upgrade

**Mended.** The alarm was false.

## How it showed
An independent test ran `load --suspensions` of `2920495c` through the upgrade. The audit printed pairs of records that looked the same.

## Cause
That load knows neither `beginsStop` nor `endsStop`. The audit compared them, and did not print them. Both loads wrote format 3.

## Fix
A history now has format 4. Only in one of format 3 does the audit pass over those two fields. It prints them.

## Test
`TestOnlyAnOldHistoryMayLeaveStopsOutOfItsAnswers`.

## Cost
The `audit` of `2920495c` refuses a new history.
