# A surge never ends

**Mended.** After an overload of a few seconds, a hot market stayed throttled to near its earlier rate for as long as the load stayed up.

## How it showed
A kick-off, a stumble, and a path that grew to 110 ms meanwhile. Twenty seconds after the overload had ended, 320 of 5,000 bets a second were answered.

## Cause
In a surge the budget was cut to three eighths, or twice the usual wait. The usual wait stood still during refusals, so the longer path alone used the budget up,
and what was then refused kept the surge going. It is the same mistake as [slow-answers-shut-the-window](slow-answers-shut-the-window.md).

## Fix
The budget is no longer cut in a surge, and it follows the path.

## Test
[Credits](../credits.md) have since replaced the window. Its tests went with it, and their stories are played in `internal/core/credit`.

`TestRefusalsEndSoonAfterAnOverloadOnAnyPath`.

## Cost
A bet that is admitted in a surge waits about 280 ms, where it waited 105.

One run each of `drill overload --rate 60000 --hot-rate 25000 --markets 5000`, on four cores of a busy machine: of 180,000 bets a second, the old rule had 53,000 decided
in time and this one 139,000. The p99.9 of the wait to be told was 678 ms, and is 714. The full surge has not been timed again.
