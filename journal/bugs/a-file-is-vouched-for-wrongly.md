# A file pays twice if its total or its batch's name is wrong

**A limit.** Only a file's maker knows what it should have held. A copy with an id that a spreadsheet took for a sum of money or for a month that we do not list, can pay a line twice, with exit 0, in three cases:

- The file is joined to the copy, and `--total` or `--lines` is taken from the joined file.
- The copy is given another `--batch` than its original, and its ids are not [like the original's](../repeats-in-files.md#the-rules).
- The payment was first made singly, or by another command, and the only file that lists it has an id that is not like the true one.

## How it showed
We listed what the checks of a file could not tell, and tried each case.

## Cause
In each case, an ordinary file has the same bytes and flags, and meets the same ledger. Two deposits of 100 under `RM100` and `100` add up to 200 whether they are one payment or two.
Two batches may well pay one account the same amount. And a payment that no file made is one of thousands that no file lists.

### An id that a person edits

This is no fault of a spreadsheet's, and no limit of a promise. A payment is its key, so a line with a new id is a new payment, in a file as in a single call. A batch goes beyond that, and holds an edited copy against its original.
With a new id and a new batch, nothing is left that names the first payment. `crad-1` in `may` and then `card-1` in `june` are the same bytes and the same ledger whether they are one payment or two.
Any rule that refuses the one refuses a customer's second deposit. The same holds for two such lines in one file, under a total that counts both. `88e2db18` pays all of these too.

## Fix
[The rule for names](../names-in-files.md) has narrowed this: it used to hold for dates and numbers too. For a while we called it mended, which was wrong. We turned these down:

| Option | Why not |
| --- | --- |
| A count of lines, or a hash, as well as the total | Whoever adds up the joined file counts it too |
| Refuse two lines that are alike | [Every version](../repeats-in-files.md#two-lines-of-one-file) refused ordinary files, and missed some joins |
| Bind a batch to its first total | It misses a join before the first run. And whoever adds a line would take a new name, just when the file has been through a spreadsheet |

## Test
`TestAJoinedFilePaysOnceUnderItsOwnSum` and `TestACopyPaysOnceUnderAnotherBatchsName` are expected to fail.
`TestNoMixOfCopiesPaysALineTwiceOrSucceedsWithOneUnpaid` gives each joined copy its own sum. `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved` needs no ledger, and so holds in any batch.
`TestAFileThatASpreadsheetHasSavedPaysNothingTwice` has the single payment.

## Cost
Ids such as `007` need a mark.
