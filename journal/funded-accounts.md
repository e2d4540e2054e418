# Funded accounts were taken out

2027-01-05. This stands.

- **Decision:** the tree went back to `73b537c`. That took out funded accounts (deposits, withdrawals, payouts, statements and `books check`), and the changes for speed that were made beside them.
- **Why:** they added 21,000 lines and had never passed CI in one piece, while the code beneath them had [bugs](bugs) that lost bets. Those come first.
- **Price:** a customer's balance stays in [the operator's own wallet](../docs/integrating.md).

`26e2da2` is the last commit that has funds. Its fixes to older code were brought over one at a time, each with its test. Its protocol version 8 was never released, and is not ours:
do not run this build on its disks.
