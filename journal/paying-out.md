# Paying out a market, and voiding one, with no state of their own

2027-01-05. This stands.

- **Decision:** both are jobs of the client, made of ordinary payouts. They keep no checkpoint: a second run reads the market's records, and sends the rest. Neither sends anything unless the escrow covers all of it.
- **The number:** a million payouts from a file took 16.7 s, or 60,000 a second, on a machine that was busy with other work. After a killed void, and the death of North during the second, each of a million accounts had exactly its money back.
- **Price:** a void, and most second runs of a file, first read the whole market, at about 200,000 records a second. The console has the same rules again in JavaScript.

## The problem
A payout is never undone, and a big market needs millions. So the job will be interrupted, and whatever it gets wrong stays wrong.
Keys make one payout safe to repeat. They do not say which payouts a void needs, nor stop a file that is too large from paying whoever comes first.

## A file
Each line carries its own request id. One derived from the line's number, or from a hash of the file, would be shorter, and would pay everybody twice once somebody
corrected a line. A key that appears twice is refused, because the cluster would take the second for a retry and silently pay too little.

The first run only compares the file's sum with the escrow. A second run usually fails that test, as a file that is really too large does, and only the records can tell them apart.

| What a second run does with payouts that it finds made | The second run, of a million |
| --- | --- |
| Sends them again, since only an answer proves that the account was credited. Built first, and not kept | 28.7 s, with 37% made |
| Counts them and sends the rest. **Chosen** | 21.5 s, with 25% made |

The first was slower than starting afresh, because an old key is looked up on disk. The price of the second is that a credit which was on its way at the
crash may arrive after the command has ended. The market's owner sends it in any case.

## A void
A payout names no bet, so "the bets that have not been paid back" is not in the ledger. What is there, for each account, is its liabilities less its payouts.

| Option | Why not |
| --- | --- |
| Pay every bet's liability under a key of its position | An order that was cancelled is paid twice, and the last accounts find the escrow empty |
| One payout of that difference for each account | Fewer records, but a statement would not show which bet came back |
| A void inside the ledger | One request would write millions of records, and need a cursor in the log to survive a failover |
| **Pay each account's bets, newest first, until the difference is reached** | Chosen, and the only one built |

A killed void's payouts can land after the next run has read the market. That is safe only if both runs give each key the same amount. They do: taking any of the plan's
payouts as made leaves the rest of the same plan, which `TestAVoidThatIsRunAgainPlansTheRestOfTheFirstPlan` checks on random markets.

The escrow is the sum of those differences. So a void can pay everybody just if no account has had more than it staked. Otherwise it pays nobody:
sharing out the loss is a decision for the operator.

**What it cannot prevent** is a payout by somebody else, after it has read the market. That account is paid twice, others' payouts are rejected, and the void ends with an error.

## The console
The page calls the API with the operator's token, so the node holds no job and no authority of its own. The price is about 150 lines that repeat the SDK's rules.
`TestTheConsoleFinishesAVoidThatTheSDKBegan` holds the two together. The console's speed was not measured.

## Measured
`homeward dev` with its defaults, a million accounts with one bet each on one market, and no other load on the cluster. The machine's 32 cores had a load average of 37 to 83
from other work, and these are single runs, so they are only hints. The commands are those of `7616332`, but for the rows marked, which came just before it. Reading and checking a file adds 2 to 3 s.

| Command | Time |
| --- | --- |
| `account deposit --file`, four runs, two of them earlier | 3.6 to 8.0 s |
| `market payout --file` (earlier) | 16.7 s |
| `market void` (earlier) | 20.3 s, of which about 5 were reading |
| `market void` after a kill at 14%, with North killed while it read | 25.7 s |

One market's payouts are bounded by the 16,384 that may be open at once, over the 200 ms or more that each takes.

## Decide again if
- Operators cancel orders while they void. A payout could then name the market's position that its plan was made at, or the bet that it pays back.
- Markets grow so large that reading one is slow. The ledger could list an account's liability on a market.
