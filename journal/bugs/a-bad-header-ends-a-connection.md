# One malformed header ended every call on its connection

**Mended.** It needed no token. The calls were left undecided.

## How it showed
An independent test of the proxies sent twenty bets down one connection, and then a request with a control character in a header. No bet was answered. HAProxy passes such a header on.

## Cause
The library's Framer reported the header as an error of its stream, before we had noted that the stream was begun. Its body then seemed to be on an idle stream, which ends a connection. The Framer itself ends one if more of the block follows.

## Fix
[We decode each block ourselves](../streams-that-were-reset.md), to its end. A malformed request gets a 400 and a reset. In HTTP/2, a 431 no longer closes the connection either.

## Test
`TestAMalformedHeadEndsOnlyItsStream`.

## Cost
A connection may hold one field of 64 KiB while it arrives, where it held 32.
