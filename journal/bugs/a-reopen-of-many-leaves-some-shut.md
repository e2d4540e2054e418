# A reopen of many markets left some shut

**Mended.** No bet got past a stop, but a trader could believe that a market took bets when it did not. No release had this.

## How it showed
In an independent test of stops, two desks suspended a match with the command of `2920495c`, under protocol 13. One reopened it, and was told that the market had reopened. Bets were still rejected.
The second case is what remains of [the ninth suspension](a-ninth-suspension-outlasts-its-prefix.md).

## Cause
That release's Go SDK takes any accepted reopen to have opened its market, and does not look at the record's status.
And a suspension that stands for those of two tokens or two prefixes was not marked as a blanket one, since the reopen of either prefix would then end both. So `reopen --blanket` passed it by.

## Fix
A list marks a market as `blanket` only if that is its one suspension. The older command reopens just those, and says that it left the others.
We did not have each request say that its sender reads the status, since a stock client that pairs its stops and reopens would then be rejected.

Two blanket suspensions now merge into a blanket one. If their prefixes or tokens differ, its request id is `*:*`, which no reopen by prefix and no renewal takes for its own.

## Test
`TestTheLastReleasesCommandCallsNoSuspendedMarketReopened` and `TestEveryBlanketSuspensionIsEndedAfterTwoPrefixesWereMerged`.

## Cost
The older command treats a market with several suspensions as it does a trader's own: `suspend --prefix` and `reopen --prefix` both leave it, and say so.
