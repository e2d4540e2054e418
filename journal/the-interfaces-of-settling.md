# The interfaces of cancels, releases and payouts

**It stands.**

- **Decision:** cancels travel on `PlaceBets`. Releases and payouts travel on `MoveFunds`, a second stream with the same messages. A void is a client's loop of releases, with no state.
- **The number that settled it:** with a third of the peak cancelled and released, bets, cancels and releases each wait 49 to 50 ms at p50.
- **Its price:** an `Item` has fields for four kinds, so the gateway must refuse those that do not belong. A client has one more stream to each node.

## The problem

A third of an exchange's bets are cancelled, and each cancel brings a release. As single calls, those would cost a node more than all of its streamed bets.
They also need two roles, where a stream had one. And settling moves money in bulk from files and scripts, where a slip cannot be undone.

## How they travel

| Option | Built | Why not, or why |
| --- | --- | --- |
| A unary call in bulk for each kind | No | Each SDK would need a second way to batch, hedge and retry. One slow shard would hold up a whole batch's answer |
| Everything on `PlaceBets`, with a role for each item | No | Roles are checked by path, in one table, and the rules for a revoked or inherited token hang on that check. Each would have needed a twin for items |
| A stream for each role, with the same messages | Yes | One codec and one stream type in each SDK. A million payouts do not queue in front of the same client's bets |

The resolves are a method for each kind for the same reason: aborting a payout's key needs the role `funds`. In the SDKs a key has its kind instead. Without that, the habit of
`ResolveBet(doubt.Key)` would have answered a payout's doubt with the record of a bet that has the same request id.

## A release of zero

Protobuf cannot tell a plain zero from an absent field, and an absent amount means all that is left. A matcher that works out "unmatched: 0" would have given back a matched stake.
So the field is `optional`, and zero is refused. The Go SDK has `All` beside `Amount`.

## Void

An earlier void made payouts under ids derived from positions, and had to work out from the records which had landed. A release of all that is left needs none of that: a second finds nothing.
We first planned fixed ids all the same. But anybody who had resolved one would have blocked that bet's refund for ever, so each run draws new ones.

It reads the market backwards, so it meets a bet's releases before the bet, and skips a bet that has nothing left. Forwards, it would need two passes, or would write a rejected record for every cancelled bet.

## The file

Of 61 variants of one file, as spreadsheets and editors save them, 28 were paid right, 33 were refused, and none was misread. We refuse `2500.0` and `2,500` on purpose: a column with decimals is probably in pounds.

Those variants changed no request id. A spreadsheet does: it saves `007` as `7`, and the file then paid twice. Refusing every id that is a number would refuse most banks' references, and an option would be left on.
So both kinds of file look in the ledger for the same number in another spelling. Payouts read their market anyway. A deposit takes about 20 lookups, which is 400 lines a second on three busy cores.
New accounts need none, so 50,000 lines that open accounts take 1.2 s. An id that a spreadsheet turns into a date is not noticed.
The one damage that the file alone cannot show is an account that has lost its leading zeros. The command reads the market anyway, to find what is paid already, so it compares the accounts with those that have bets.

## `--prefix`

A reopen must name a version, so that it cannot end a suspension that its sender has not seen. `reopen --prefix` has to list the versions itself. So `suspend --prefix` makes blanket suspensions, and it ends only those.
A market that a trader suspended for a reason of its own survives the reopen after a goal. Two `suspend --prefix` of one match were not told apart until [each stop stood by itself](each-stop-by-itself.md).

## Measured

On an idle 32-core VM, at the peak, three runs of each in turn. The commands are [with the figures](the-figures-of-2920495c.md#cancels-and-payouts).

| Run | p99.9 of bets | Of cancels | Of releases | A million payouts | Bets' p99.9 in their worst second |
| --- | --- | --- | --- | --- | --- |
| 1 | 98.1 ms | 97.9 ms | 95.9 ms | 11.4 s | 89 ms |
| 2 | 85.2 ms | 85.2 ms | 82.9 ms | 10.7 s | 84 ms |
| 3 | 78.5 ms | 78.7 ms | 77.6 ms | 10.9 s | 90 ms |

The payouts are bound by `SendAll`'s window: a million, 6,000 at a time and 50 ms each, take 8.3 s. We tried no other window. A wider one would take credits from bets, to save seconds that nobody waits for.

## Decide again if

A third role needs a stream, or operators need to tell two suspensions of one match apart. The second would call for an id, as a halt has.
