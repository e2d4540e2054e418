# Files of payments take turns

This stands. A run checks its file, takes a turn with a record that moves no money, and checks again if another run wrote such a record meanwhile.
It needs no new format, and adds about 0.3 s to the 3 s of 100,000 lines. Its price is that a run which is killed as it pays holds up other files until it is run again.

## The problem

A file and its respelt copy that ran at once [both paid](bugs/two-files-at-once-pay-twice.md), since each was [checked](repeats-in-files.md) before the other had paid anything.

## Options

| Option | Built | Verdict |
| --- | --- | --- |
| Pay one line, and check again | No | That line is still paid twice, and two files of deposits need not begin with one account |
| A turn that expires | No | A paused run wakes and goes on paying |
| A turn for each account | No | It trebles the writes of a file of deposits, and puts marks on customers' statements |
| A queue of claims | No | A killed holder and a killed waiter block each other's next runs. So a claim that is made out of turn is void |
| Take the turn, then check once | Yes | A run that died in its check held up every file of deposits, although it had sent nothing and could only be refused. A closed pipe showed that in the first trial |
| A payment that the ledger refuses once the turn has passed | No | It alone could end a killed run's turn safely. It needs a new protocol, a new field in the API, and a turn for each account |
| Check, take the turn, and check again if need be | Yes | Chosen |

## The rules

Each market and each [batch](repeats-in-files.md#batches) has a rota, and all accounts share one. A rota is the records of a market that is never created, so it does not open the books of a cluster with only plain accounts. A replay starts where the rota was last free.

A file is named by its keys. Its runs share a turn, since a key is paid once. A run ends its own share once all that it sent is decided, and ends every share once all the file's keys are.
A file of deposits or of `books resend` takes turns with other batches only for lines that a spreadsheet may have written. No check could refuse the others.

Nothing in the ledger tells a killed run from a paused one. So by default other files wait, and `--stopped` names the runs that the user knows to be dead. If that is untrue, both may pay.

## Numbers

Seconds for 100,000 lines with numbers for ids, on one node a region with 35 ms between them. The runs were alternated, on a busy machine.

| | Before | After |
| --- | --- | --- |
| Deposits | 2.69, 2.75, 2.93 | 3.09, 3.33, 2.96 |
| Payouts | 3.24, 3.23, 3.56 | 3.42, 3.65, 3.51 |

## Since `88e2db18`

[Keys now keep a copy from paying twice](names-in-files.md), so we asked whether turns could go. They cannot: sending lines in one order only narrows the race between a file and [its correction](bugs/a-file-and-its-correction-are-mixed.md), since thousands are in flight.
A run is now named by its amounts too. We tried giving it one rota, named by the generation, and [that paid twice](bugs/files-shared-no-turn.md).
A single `market payout` takes none: it is one request, and scripts run many at once.

## One rota for all deposits

For a while each account had a rota, so that [a file for new accounts needed no store](bugs/a-file-of-deposits-needs-a-store.md). A file took 64 of them at most. That bred [an excerpt that paid twice](bugs/a-long-file-takes-few-accounts-turns.md), [a deadlock](bugs/two-files-wait-for-each-others-turns.md), and [a race with the released command](bugs/old-and-new-commands-share-no-turn.md).
Two runs exclude each other only if they write to one place that both can name. Any such place grows old, and the released command knows only one.

| Option | Built | Verdict |
| --- | --- | --- |
| Every account's rota | No | Two records and a market for each line, and the released command takes none of them |
| Accounts' rotas for short files, and one for long files, each reading the other's | No | Two mechanisms. It needs a store after one long file, and nodes would have to refuse the released command |
| A rota for each day | No | A paused or killed run outlasts its day, so the old ones must be read |
| A new rota after each turn, numbered by an account's count of entries | No | It needs no store, but any bettor's rejected debit moves that count, and nodes would have to refuse the released command |
| The one rota, whose links a thin index keeps | Yes | Undone: [`88e2db18` cannot thin that index again](bugs/going-back-breaks-the-rota.md) |
| The one rota, as released | Yes | Chosen. It deletes the sample and the giving way, and needs a store once its first turn is evicted |

## When to decide again

If killed runs often hold up unrelated deposits, or if files of deposits must be paid side by side. The ledger must then refuse a payment whose turn has passed.
