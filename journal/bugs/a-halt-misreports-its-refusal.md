# A refused halt gave the wrong reason, or said that it had recorded nothing

**Mended.** With 64 halts in force, `suspend --all` tried for two minutes, and then said that markets might still take bets.

## How it showed
An independent test of the operator's commands made a 65th halt. A review found that a halt which raced its own end could halt a shard, and still end in `ErrConflict`.

## Cause
With `allowPartial`, the gateway named the undecided shards and dropped their reason.
And `already_exists` spoke for one attempt, or for what was in force afterwards, but was taken to speak for all that the call had recorded.

## Fix
The gateway asks each shard that had no room for its halts, and names those with 64 in `full`. Once only those are left, Go stops with `ErrTooManyHalts` as the cause.
A call that finds its halt's end after any shard has accepted the halt is undecided. In every SDK, a conflict after another attempt is in doubt, as it is for a list of markets.

## Test
`TestAHaltBeyondTheBoundIsToldWhy`, `TestAHaltThatMeetsItsEndAfterHaltingAShardIsInDoubt` and `TestAHaltThatHasBeenEndedNeitherSucceedsNorHaltsAShard`.

## Cost
The reuse of an ended id is in doubt too, if its replicas lag or the call is hedged. The command then says how to end that halt everywhere.
