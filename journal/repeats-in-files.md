# Telling a repeat in a file of payments

This stands. A new line is refused if the ledger has a payment like it, under names that a spreadsheet could have changed, which no line of the file accounts for.
The list of spellings that it replaces missed seven that [tests found](bugs/a-respelt-file-pays-again.md). Its price is a read of some statements, and some refusals of new payments.

## The problem

A spreadsheet saves `007` as `7` and `3-12` as `12-Mar`. Each is a new key, so a paid file pays again. The saved file is valid, and says nothing of what it was.

## Options

| Option | Built | Verdict |
| --- | --- | --- |
| Look up likely spellings | Yes, until `2920495c` | The forms depend on the program, the language and the cell. A rounded number has too many originals to ask for |
| Refuse every id that looks like a value | No | Payment providers' references are often numbers |
| Refuse any second payment of one amount to one account | No | Customers deposit the same amount again and again, so every run would need the override |
| Remember each file's runs beside it | No | The saved file has another name, or is on another machine |
| Compare with the ledger's payments, and trust only proof of a difference | Yes | Chosen |

Text is left alone by a spreadsheet, so two texts differ if their bytes do. Two numbers differ unless one is the other, rounded. Any other two values,
such as a date and a number, count as the same if the amounts are equal, unless they are laid out alike with different numbers, as two days of a year are.
If the amounts differ, one name must also show the other's date.
[The first rules](bugs/rounded-ids-are-paid-twice.md) were wrong in both directions, and so were [the second](bugs/resend-sends-changed-names.md).

## Two lines of one file

Every rule that judged a pair of names alone was broken, since `7.1` beside `7.12` is a copy in one file and a batch's numbering in another. So the rest of the file decides. For equal amounts to one account:

| The file | Verdict |
| --- | --- |
| Counts from one id to the other, with no gap and no repeat | Two payments. A format would have rounded the ids between them too |
| Has one of them paid | The other is refused, as beside any payment in the ledger, unless they are two numbers or two ISO dates that differ. [A respelt time wrongly counts as differing](bugs/a-joined-copy-keeps-its-iso-date.md) |
| Has two ids that show one number or date, at any rounding that a format makes | Refused, unless they are its only such pair, its ids rise from first to last, and neither is paid |
| Is mostly pairs whose ids cannot be shown to differ, and has several such pairs or a paid one | Refused. This needs no list of spellings |

We did not refuse every unpaid pair that cannot be shown to differ, as we do against the ledger: a long file from two providers nearly always has one.

## What it cannot tell

In each of these cases an ordinary file has the same bytes, and meets the same ledger.

- A file that was changed before its first run, unless the account's true name has a bet on the market, or all its long request ids are rounded. A request that a salvage lost is a first run too.
- A line whose amount was corrected while its day and month changed places. That is also another day's payment.
- An original that is a value only in another language and begins with its month, such as `okt-1`. That is also text, like `win-1`.
- One rounded line that stands where a numbered batch would have it, before its original, on a first run. Or, also on a first run, pairs that make up to half of a file, whose copies have dates in a form that we do not know.
- A cut between two lines, or inside an amount that ends the file. The whole file later pays the missing lines, or names the short one.
- A cut inside the last name, on a first run, if what is left looks like the other lines' names.

`--total` catches every cut, and every join.

## When to decide again

If statements grow so long that reading them holds up deposits. The ledger would then need an index of each account's deposits. We have not timed that read.

## Schedules, built and taken out
`24081a90` mended [the copy that keeps its ISO date](bugs/a-joined-copy-keeps-its-iso-date.md), [the refused file of dates](bugs/a-file-of-dates-cannot-be-finished.md) and [the slow check](bugs/a-half-paid-file-is-checked-pair-by-pair.md).
It held a file's paid lines and the ledger's payments to one rule, and cleared a column whose ids went through days or batches in even steps. Its three tests passed, and 3,000 paid and 3,000 new lines took 1.7 s.

An independent test then broke it in three ways on real processes, each of which is right without it:

| File | Result | Not yet tried |
| --- | --- | --- |
| A paid year of days, joined to its copy with day and month swapped, less the exact duplicates | 132 lines were paid twice, with exit 0. The copies counted as steps | Clear no column whose unpaid lines are all swaps of paid ones |
| `7.10` beside a paid `7.1` of another amount, in a batch with a gap | Refused | Compare ids of one form by value where their amounts differ |
| `2027-01-09_2` beside `2027-01-09` | Refused | Take more suffixes for counts within a day |

That is worse than what it mended, so we took it out. Our wrong guess was that copies fall between a schedule's steps. In a whole year, every swapped date is itself a step.
