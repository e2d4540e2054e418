# Three limits of the client port were not kept

**Mended.** A bet just over 64 KiB was placed, and so was one with a protobuf group in its terms, and headers in HTTP/2 had no time limit.

## How it showed
Each broke a row of the [table of limits](../../docs/caller-limits.md). None did much harm. And `"stake":1e`, which is not JSON, was read as 1.

## Cause
- The size of a body was not checked after the read that ended it.
- Messages of up to 256 bytes were not searched for groups.
- `net/http` does not time a block of headers that lacks its CONTINUATION.

## Fix
The size is checked after the last read, and every message is searched. `frames.go` starts a timer for a block of headers that has not arrived whole. What `protojson` accepts must also be valid JSON.

## Test
`TestABodyIsTooLargeThoughItsLastReadAlsoEndsIt`, `TestANumberThatIsNotJSONPlacesNoBet`, `TestAGroupIsRefusedInTheShortestMessage` and `TestUnfinishedHeadersInHTTP2AreCutOffInTime`, in `internal/server/gateway`.

## Cost
Searching every message costs about 0.15 µs for each bet on a stream: `BenchmarkStream` went from 0.56 to 0.73 µs, in three runs each on a busy machine.
