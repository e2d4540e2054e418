# A list with an amended market was half made, and an old node took a check for a creation

**Mended.** Markets took bets although their list had been refused, or had only been checked.

## How it showed
An independent test listed an amended market with its current rules. The others were created, and every retry ended in doubt.
It also sent `checkOnly` to a node of `2920495c`, which created the markets. That node counted the unknown field as a 10,001st item, so the new command could create no longer list there.

## Cause
The check compared a market's current rules with the list, where its owner compares those that it was created with.
And the check was a field, which a node that does not know it ignores.

## Fix
The check repeats the creation of every market that is past its first version. It is now a method, `CheckMarkets`, which an old node refuses. `checkOnly` is gone, and no release had it.
Java's `read` and TypeScript take a method that begins with `Check` for one that records nothing.

## Test
`TestAListWithAnAmendedMarketCreatesNoOther` and `TestTheLastReleaseCreatesAListThatItCannotCheck`.

## Cost
Nodes of `2920495c` cannot check, so a list of over 10,000 with a late mistake is half made there, as it always was. The error says how many exist.
