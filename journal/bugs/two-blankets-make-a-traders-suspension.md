# During an upgrade, two `suspend --all` at once left markets that `reopen --all` would not open

**Mended.** The markets stayed shut, and could not be told from those that a trader had suspended.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed
A tester of the operator's tools found it with real nodes, halfway through an upgrade from `73b537c`. Of 5,000 markets, the 2,500 with an older owner stayed shut.

## Cause
The slower command tried to renew the other's blanket suspension. An older owner rejects that, just as any owner does if the suspension is a trader's. So the command renewed it as a trader's.

## Fix
In a cluster that keeps no marks, which is one before protocol 9, the command leaves such a suspension alone, and says that it could not renew it.

## Test
`TestTwoBlanketSuspensionsAtAnOlderOwnerMakeNoTradersSuspension`.

## Cost
Before protocol 9, `suspend --all` fails and must be run again if a trader suspends a market just before it does. Every market is suspended all the same.
