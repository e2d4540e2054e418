# Telling a repeat in a file of payments

[A rule for names](names-in-files.md) has replaced the rules of spelling. The batches, the total and `--others` stand. Until then: a file needs its maker's total, and one of deposits needs [its batch's name](#batches). It is refused if the ledger has payments that it does not explain, until `--others` gives their sum.
That ended three known issues and two unlisted ways to pay wrongly, with 450 fewer lines. Its price is a figure from each file's maker, and `--others` for a market's second file, or for deposits with dates for ids.

## The problem

A spreadsheet saves `007` as `7` and `3-12` as `12-Mar`. Each is a new key, so a paid file pays again. A file may also be cut off, or joined to a saved copy. Each such file is valid, and says nothing of what it was.

## Options

| Option | Built | Verdict |
| --- | --- | --- |
| Look up likely spellings | Yes, until `2920495c` | The forms depend on the program, the language and the cell. [It missed seven](bugs/a-respelt-file-pays-again.md) |
| Compare dates and times by value, and judge a file by its shape, with an optional total | Yes, until `f1015449` | [Each](bugs/rounded-ids-are-paid-twice.md) [set](bugs/resend-sends-changed-names.md) of rules was wrong in both directions. The last paid 25 for a cut 2500, and `okt-1` again as `01-okt` |
| Refuse every id that looks like a value | No | Payment providers' references are often numbers |
| Refuse any second payment of one amount to one account | No | Customers deposit the same amount again and again, so every run would need the override |
| Remember each file's runs beside it | No | The saved file has another name, or is on another machine |
| Bind a batch's identity to its bytes | No | A file with a rejected line must be edited, and so needs a new one. That edit is just when a spreadsheet respells it |
| Require a total, and stop at any payment that the file does not explain | Yes | Chosen |

## The rules

**The total** catches every cut and every join, so no line is compared with another. No error gives the file's own sum, which would only be copied to the flag. A last name with no line end is refused, since no total covers it.

**Payouts.** A market is paid from few files, so every accepted payout that the file does not list counts. No spelling matters.

**Deposits and `books resend`.** An account has many payments that no file lists, so only those count that are of the file's batch, or are like one of its lines. The line's id must be a value, and either the amounts are equal or the payment's id is a value too.
Two numbers that differ beyond rounding are the one exception. An id like `okt-27` is a value only beside a date that has 27 in it, or beside a word with its initial and its year, such as `oktober-2027`. Otherwise `win-27` would be one. A word in capitals, such as `WAAR`, is a value only beside `TRUE`, `FALSE` or itself in small letters. `books resend` holds plain accounts to the same rule, and counts a request with no amount as 1.

**On a first run** the ledger has nothing to compare. A line then counts if its account has no bet but is like a bettor's, or if all long ids are rounded. These need an override too, since times in nanoseconds truly end in zeros, and one override is enough.

**The override is a sum,** so a script cannot leave it on. Counting only what is like a new line would change the sum as lines are paid, and an interrupted command could not be run again.
So the sum is over all lines, and it is demanded only if a new line is in doubt.

## Batches

The rule for deposits still paid `okt-1` after or beside its saved copy `01-okt`, and paid `okt-27` after `okt-1`. No spelling can mend that, since those are just like `win-1`, a date and `win-27`.
Payouts never had the gap, because a market bounds what a file must explain. A batch now does that for deposits. All files of `books resend` in one generation are one batch, so that command needs no name.

| Option | Built | Verdict |
| --- | --- | --- |
| Hold plain ids against the statement too | No | Every file would read every statement. A bonus of 1000 would be refused for any card deposit of 1000, so the override would be always on |
| Refuse `01-okt` and its like on a first run | No | A saved date may also be `46449`, or `okt-27`, which are ordinary ids |
| Name a file by its accounts and amounts, as a bank finds a duplicate | No | It needs no flag. But a copy that has lost a line gets past it, and a weekly bonus to one list is refused |
| Record only a batch's sum and digest | No | It cannot say which payment is unlisted, and a line that was paid elsewhere hides a respelt one of its amount |
| Count every unlisted deposit since the batch began | No | It rests on clocks, and live deposits keep moving the sum |
| Record a hash of each key under a required name | Yes | Chosen |

A run records 8 bytes for each key before it pays, six to a record. The next file reads those, and reads statements only if the batch has a key that it lacks.
The name is not bound to the file's bytes, so a file whose rejected line was mended keeps it. We had wrongly taken that for a reason against any identity.

The rules of spelling stay, though we had hoped to delete them. Only they guard a payment that was made singly, which is most of what `books resend` lists, and a copy that was given another name.

100,000 deposits to new accounts took 4.4, 4.0 and 5.0 s before, and 6.1, 4.8 and 7.4 s after. The runs were alternated, with `homeward dev` and the command on two cores of a busy machine.

## What it cannot tell

[Three ways to pay twice](bugs/a-file-is-vouched-for-wrongly.md) remain, in which an ordinary file has the same bytes and flags, and meets the same ledger. The chief one is a total that was taken from a joined file.
A name that was changed before a file's first run is paid as it stands, except as above. A request that a salvage lost is a first run too, and so is a batch whose records it lost.

## When to decide again

If statements grow so long that reading them holds up deposits. The ledger would then need an index of each account's deposits. We have not timed that read.

## Two lines of one file

Until `f1015449`, the rest of a file decided whether `7.1` beside `7.12` was a copy or a batch's numbering: runs of counted ids, the share of lines in pairs, and whether one of the two was paid. Every version was broken by the next test.

`24081a90` mended [the copy that keeps its ISO date](bugs/a-joined-copy-keeps-its-iso-date.md), [the refused file of dates](bugs/a-file-of-dates-cannot-be-finished.md) and [the slow check](bugs/a-half-paid-file-is-checked-pair-by-pair.md).
It held a file's paid lines and the ledger's payments to one rule, and cleared a column whose ids went through days or batches in even steps. Its three tests passed, and 3,000 paid and 3,000 new lines took 1.7 s.

An independent test then broke it in three ways on real processes, each of which is right without it:

| File | Result | Not yet tried |
| --- | --- | --- |
| A paid year of days, joined to its copy with day and month swapped, less the exact duplicates | 132 lines were paid twice, with exit 0. The copies counted as steps | Clear no column whose unpaid lines are all swaps of paid ones |
| `7.10` beside a paid `7.1` of another amount, in a batch with a gap | Refused | Compare ids of one form by value where their amounts differ |
| `2027-01-09_2` beside `2027-01-09` | Refused | Take more suffixes for counts within a day |

That is worse than what it mended, so we took it out. Our wrong guess was that copies fall between a schedule's steps. In a whole year, every swapped date is itself a step.
