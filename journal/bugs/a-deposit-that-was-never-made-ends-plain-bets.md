# A deposit that was never made ended all plain bets

**Mended.** A cluster that had never held a penny rejected every plain bet, and `status` said that all was well.

## How it showed

An independent test sent one deposit, under a key that a resolve had aborted. A rejected deposit did the same, and so did one whose shard was stopped.

## Cause

A node recorded "first deposit" in the registry before it routed the request.

## Fix

It now goes by the entry. The deposit is decided first, and an answer that shows an accepted one waits until the nodes have the registry's record. That holds for a resolve's and a lookup's answer too. A slab no longer notes whether it has a deposit.

## Test

`TestADepositThatWasNeverMadeEndsNoPlainBets`. The simulator's two stories of the first deposit hold unchanged.

## Cost

While the registry's shard is stopped, a first deposit can be made, but stays unanswered. Plain bets go on until that shard is back.
