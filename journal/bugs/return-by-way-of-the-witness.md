# A region's return stalled the shard that had left it

**Mended.** When a region came back over a lossy link, the hot shard's bets waited for up to 10.9 s.

## How it showed
On separate machines, with 1% loss and one witness node, in one return of five. The cause was read from the logs.

## Cause
The owner's frames to North had moved to the witness. Relayed catch-up and the shard's own appends to the witness then shared the bulk channel, and every bet needed those appends.

## Fix
Such a shard takes the live channel from the first catch-up that is relayed over that link, until its epoch ends (`core/shard/followers.go`: `keepsOffLive`).

## Test
The script `a-region-returns-by-way-of-the-witness`.

## Cost
The switch may cost one refused append.
