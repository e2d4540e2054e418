# An amendment changes the version that reopens a market which was created suspended

**Open.** The reopen is rejected, and the market stays suspended. No bet gets in, and the current version reopens it.

## How it showed
An independent test of the trading desk created a market suspended (version 1) and amended it (2). A reopen that named 1 got
`REASON_VERSION_CHANGED`, although the API says to name the version in the suspension's record. An ordinary suspension keeps its version.

## Cause
A creation has no `Effect`, so its suspension is in no list of stops. Nor is one from before protocol 13. `market.stopping` names
such a stop by the market's own version, which an amendment raises.

## Fix
None yet. Three were thought through, and none was built:

- **List the stop when an amendment is applied.** That changes what a replica does with an old entry. One that replays the log would
  name the stop 1, and one that loads a checkpoint of `2920495c` would name it 2. A later record that ends it would then do so on only one of them.
- **Have the owner accept an earlier version.** The market does not keep which versions were amendments. A late reopen of an earlier suspension would end this one.
- **Give the record an `Effect` under protocol 13,** either the creation or the first amendment. This is sound. It changes what a record may hold, so the
  ledger's model, the audit, the simulator's referee and `books resend` must follow. A market that was amended under protocol 12 would stay as it is.

## Test
`TestTheSuspensionOfACreationKeepsItsVersionThroughAnAmendment`, which is expected to fail.
