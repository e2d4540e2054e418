# Reversing a payout

**Stands.** A reversal is a record in the market's log, which the account is then charged for as it is credited for a payout. The charge cannot be refused, and what the account has spent becomes a debt.
What settled it: with no way back, the right payout was rejected for want of escrow, a void refused, and paying the right side by deposits made money.
Its price: a customer can owe money in a healthy cluster, and the escrow holds that money before the account has been charged.

## Options

| Option | Why not |
| --- | --- |
| Debit the account first, as a bet does | An account that has spent the payout could refuse, and the right winners would wait for the wrong one |
| Take what the account has, and leave the escrow short | The same, and the market's record would depend on another shard's answer |
| A negative payout | Nothing would tie it to one payout, so it could be made twice under two ids, or for any sum |
| One record that reverses a whole market | Its one entry would open a million transfers at once, and a cash-out could not stand |
| **The market decides, and the account follows** | Chosen. It is the transfer of a payout with the other sign, so resolving, reconciling and the books' check needed no new path |

## What follows

- **Once.** What is left of a payout is [a tally](tallies.md), like what is left of a bet. A second reversal under another id finds nothing left.
- **A reversal waits for its payout's credit.** Otherwise the charge could overtake it, and a customer who never had the money would be frozen for a debt. [The model](../model) breaks without that wait.
- **A halt leaves reversals undecided,** as it does payouts. After a loss, a new one could otherwise overtake a lost withdrawal.
- **After a loss, a rebuilt void or payout ignores the other.** The reversals between them may be lost, or be rebuilt later. The model shows money stranded without that.
- **A debt that only reversals made fails no check and raises no alert.** A corrected result is ordinary business, and a check that stayed red for weeks would hide a loss. `books check` names it.
- **`market resettle` keeps no state.** Its file is all the payouts that should stand, so it reverses the others and pays what is new. `--wrong` is to those what [`--total`](repeats-in-files.md) is to a file: without it, a file that was cut off, or that forgot the cash-outs, would take back sound payouts.
- **`books resend` sends a corrected market's lines in rounds.** No one order of kinds works: a wrong payout comes before the withdrawal that spent it, that before the reversal, and that before the right payout.

## Measured

All on two shared cores, one run each. A reversal costs the nodes about 99 µs of CPU, against a payout's 53: it must also find its payout, which is an old key. `market resettle` of 100,000 took 14.5 s, and paying them had taken 6.8 s.

| `drill --rate 30000` | Reversals a second | Result |
| --- | --- | --- |
| `resettle --scale 0.02` | 2,000 | 20,000 reversed and paid again. Their p99 was 525 ms, through the loss of their region |
| `resettle --scale 0.05` | 5,000 were due, and 3,600 made | The audit passed. The cores were full before the fault, and a reversal waited 12.6 s, which fails the drill |
| `payout --scale 0.05` | | It kept up, on the same cores |

On 32 cores that others shared, one run each:

| `drill resettle` | Reversals a second | Result |
| --- | --- | --- |
| At full scale | 23,000 | The audit of 9.8 million requests passed. The million reversals took 44 s, so only 669,003 payouts were made before the load gave up, 30 s after its end. **That fails the drill** |
| `--scale 0.8 --rate 2000 --hot-rate 500 --accounts 400000 --markets 2000 --duration 14s --fault-at 8s --outage 3s` | 31,000 | Passed, with 320,000 of each |

The load keeps 16,384 in flight, so a reversal took 0.7 s, while the nodes used only 5.7 cores. They answered at least 1.7 million, so most were also hedged. [The causes, and what has been done since](the-cost-of-a-reversal.md).

The export's `open_bets` finds 200 open bets behind a million old ones in 0.3 s, nearly all of it PostgreSQL's compiling. Reading the statement took 51 s. One day of `daily_money` takes 8 ms.

Decide again if operators need to reverse part of a payout, or to let a customer bet while in debt.
