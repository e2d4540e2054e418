# A file may have only names that spreadsheets leave alone

This stands, and replaces most of [telling a repeat](repeats-in-files.md). A name in a file must be text or a whole number, or else have `#` before it.
That removed over 500 lines. We removed batches' records and most shared turns too, and had to bring [both](bugs/a-corrected-id-is-paid-again.md) [back](bugs/files-shared-no-turn.md). Its price is that files with ids such as `007` or `2027-03-12` must be changed once, where they are made.

## The problem

We accepted any name, and asked the ledger whether a line was a paid one in disguise. Each answer needed more state, and each piece of state could be [lost](bugs/a-salvage-lets-a-respelt-file-pay-twice.md), [evicted](bugs/a-file-of-deposits-needs-a-store.md) or [forged](bugs/a-bettor-blocks-a-markets-payout-file.md).

## Options

| Option | Built | Verdict |
| --- | --- | --- |
| Rebuild a batch's records after a loss | No | One more guard, and it does nothing for a joined file or another batch's name |
| Pay `007` under the key `7` | No | A program's retry under `007` would be paid again, and so would a file that an earlier release had half paid |
| Abort the key `7` before paying `007` | No | It uses up a real reference, and a date has too many forms |
| Refuse only the saved side of a date, and pay `3-12` | No | A cell that is formatted as text turns it into `46458`, which is an ordinary reference |
| Refuse every long number that ends in a zero | No | That is one true reference in ten, so every real file |
| Refuse all values but whole numbers, with no way round | No | Nobody can rename the account `007`, or a request that `books resend` must list |
| The same, with a mark that makes any name text | Yes | Chosen. An apostrophe would not do, since spreadsheets drop it when a cell is edited |
| Delete every look at the ledger too | No | A program's deposit under `007` would be made again by a file with `7`, which `88e2db18` refused. So would the marked original of a copy that was paid first |

## The rules

Of a name and anything that a spreadsheet makes of it, at most one can be in a file. So the ledger's keys keep a file and its copies from paying twice, in any order and batch, at once, and across a loss.
Long numbers are judged by the column, since a spreadsheet rounds all of it. Months and truth values come from lists of some twenty languages, which we wrote from memory.

What a file alone cannot show is that its `7` was `007` in a program's request or in a marked file, or that only some of its long numbers are rounded. One comparison remains for those, in `doubts.go`.
It keeps no state: it reads the account or the market, which a loss cuts together with the payment. It is the same for deposits, payouts and `books resend`.

[Turns](turns-of-files.md) stay, since keys do not keep a file and its correction from each being paid in part.

## Numbers

Seconds for 40,000 deposits under ids of 16 digits, once each, on three cores of a busy machine. To new accounts: 2.3 before, and 2.2 after. To those accounts again, which reads their statements: 16.1 and 15.9.

## What it cannot tell

See [the limit](bugs/a-file-is-vouched-for-wrongly.md), and [a lost batch](bugs/a-loss-can-take-a-batchs-keys.md).
A name that was respelt into a whole number before anything was paid is paid as it stands, and a program's later request under the true name is another key.

## When to decide again

If users' ordinary references turn out to need the mark, or if reading statements holds up deposits.
