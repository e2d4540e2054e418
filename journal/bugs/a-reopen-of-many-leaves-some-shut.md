# A reopen of many markets can leave some shut

**Open.** No bet gets past a stop, but a trader may believe that a market takes bets when it does not.

## How it showed
In an independent test of stops, two desks suspended a match with the command of `2920495c`, under protocol 13. One reopened it, and was told that the market had reopened. Bets were still rejected.
The second case is what remains of [the ninth suspension](a-ninth-suspension-outlasts-its-prefix.md).

## Cause
That release's Go SDK takes any accepted reopen to have opened its market, and does not look at the record's status.
And a suspension that stands for those of two tokens or two prefixes is not marked as a blanket one, since the reopen of either prefix would then end both. So `reopen --blanket` passes it by.

## Fix
None yet, and none has been tried. The first needs a request to say that its sender reads the status. The second needs a mark that only `--blanket` heeds.

## Test
`TestTheLastReleasesCommandCallsNoSuspendedMarketReopened` and `TestEveryBlanketSuspensionIsEndedAfterTwoPrefixesWereMerged`, which are expected to fail.

## Cost
Those markets take no bets until somebody lists and reopens them.
