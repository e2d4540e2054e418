# An amendment changes the version that reopens a market which was created suspended

**Mended.** The reopen was rejected, and the market stayed suspended. No bet got in.

## How it showed
An independent test of the trading desk created a market suspended (version 1) and amended it (2). A reopen that named 1 got
`REASON_VERSION_CHANGED`, although the API says to name the version in the suspension's record. An ordinary suspension keeps its version.

## Cause
A creation had no `Effect`, so its suspension was in no list of stops. Nor is one from before protocol 13. `market.stopping` names
such a stop by the market's own version, which an amendment raises.

## Fix
A suspended creation begins a stop, as any suspension does. That needs no new protocol: `f1015449` already reads an `Effect` on a creation, and applies it alike.
A suspension that was stored without one still goes by the market's current version, and `ReadMarket` lists none for it.

| Not built | Why |
| --- | --- |
| List the stop when an amendment is applied | That changes what a replica does with an old entry. One that replays the log would name the stop 1, and one that loads a checkpoint of `2920495c` would name it 2 |
| Have the owner accept an earlier version | The market does not keep which versions were amendments. A late reopen of an earlier suspension would end this one |
| Give the first amendment an `Effect` | It would also help markets that exist and have had no amendment yet, but takes a new format of record for good |

## Test
`TestTheSuspensionOfACreationKeepsItsVersionThroughAnAmendment`, and `TestAStoredCreationWithNoEffectGoesByTheCurrentVersion`.
