# A new user of funds, with only the documents

2027-01-05. A record, and no decision.

Someone who had not seen the source unpacked the archive of `dd11f4a`, and set up 2+2+3 nodes with `init` and `serve` on the loopback of one busy machine.
TLS, systemd, the package and the image were not tried. No money was lost or made.

## What failed

1. **A void that was refused had closed its market for good.** With a token of the role `trading`, `homeward market void south.derby --yes` said only
   `access denied: the token "desk" has the role trading, and this call needs one of [funds admin]`. A trader may close, and the void closed first.
   It now begins with a payout of nothing, which only a token that may pay out is told is invalid. `TestACashiersCommands` covers it.
2. **A funded-only market took a plain bet.** The new program was installed, and the nodes of `73b537c` not yet restarted. `homeward market create north.f2 --funded-only`
   printed `created north.f2: 3 selections, funded accounts only`, but the old node had dropped the field that it did not know, and rules never change.
3. In the same gap a deposit waited 15 s, and ended `it is in doubt, and may still take effect (… unimplemented: HTTP status 404 Not Found)`. A void closed its market,
   and then met the same. The pages promised an `unavailable` that says why, which only an upgraded node gives. For both, the commands now look at the protocol
   in force, and send nothing: `TestNothingThatNeedsFundsIsSentBeforeTheyAreInForce`.
4. `restore` alone had no `--dir`, and ignored the `HOMEWARD_DIR` that `init` had just used. It also spoke of reopening markets before the money, which must come first.
5. `bet place` had no `--request-id`, unlike every other write. `--price 2.5` got `strconv.ParseUint: parsing "2.5": invalid syntax`. A reused request id got no next step.
6. The pages did not say how to run `init`'s cluster on one machine, how to use a token just made, what to do with a payment's reference such as `pi.123:x`,
   or that a restored cluster needs a new backup folder. The console's picture had no Funds tab.

All of those are changed.

## Left

- The SDK and the API can still lose `fundedOnly` at a node of the old release. [The page on upgrades](../../docs/changes.md#from-a-release-without-funds) warns of it.
- One second after North's return, `status` warned `The link from North to South is slow`, and `Do not stop south-1 meanwhile`. That was on loopback, on a machine with more work than cores.
- With one node yet to make its first start, `status` gives an alarm, calls the others restarted, and offers `recover`.
- A void of a market that has paid winnings closes it before it finds that it can pay nobody. Its error says so.
- After a restore the console cuts every epoch to `1799…`.
- `books check` needs an admin token. No command lists accounts, and withdrawals cannot be sent again from a file, as a restore asks.

## What worked

The README's first bet ran as written. Each role was refused what the table says. Deposits, a bet short of funds, statements, a file of payouts run twice, a void and a freeze
did what [Funds](../../docs/funds.md) says, and so did the console's deposit, freeze and payout, in Chromium.

| Under 200 bets a second | Took | Checked by |
| --- | --- | --- |
| North killed, and started again; funded bets | The worst second had a p99.9 of 343 ms | An audit of 5,306 requests, and `books check` while North was dead |
| `node restart --all` from `73b537c`; plain bets | 32 s; the worst second had a p99.9 of 208 ms | The old release's audit of 13,863 requests, and then a deposit |

A backup of 10,480 records was restored into a new cluster. A later withdrawal and freeze were sent again, the markets reopened, and the books balanced.
