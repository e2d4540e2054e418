# HAProxy's last resort and the feed's prefix left accounts out

**Mended.** The feed refused a prefix such as `north.Ana`. While no node was ready, HAProxy cut every unanswered stream after 3 s, except `ReadAccounts`.

## How it showed
Both were leads from an independent test of the trading desk.

## Cause
The feed held a prefix to the letters of a market's id, although it also selects accounts, whose names may have capitals.
The backend `last_resort_others` lists the streams by name, and nothing held that list to the API.

## Fix
A reader that asks for entries may give an account's prefix. Any other is still refused capitals, since it would wait for ever. `ReadAccounts` is on the list.

## Test
`TestAPrefixMayHaveCapitalsOnlyWhereAnAccountCouldPass`, and `TestTheLastResortLimitsTheWaitOfEveryStream`, which compares the file with the API's streams.

## Cost
While no node is ready, an idle `ReadAccounts` stream is cut after 3 s, like the others.
