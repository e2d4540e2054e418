# An error quoted a long header whole, and could so hold up bets behind HAProxy

**Mended.** Any valid token would do. Nothing was lost.

## How it showed
A tester of [the fix for slow readers](a-slow-reader-stops-bets-behind-the-proxy.md) found it with real nodes. `GetBet` with a `Connect-Timeout-Ms` of 7,000 bytes got an error of 42 KB. Left unread, that stopped the connection which single bets share.

## Cause
Our own errors are cut short, but Connect makes these, and quotes the header.

## Fix
A request is refused with 431 if a header that holds a time-out, an encoding or a version is over 64 bytes. At first that closed the connection, which a second tester used to close those of the proxy.

## Test
`TestErrorsQuoteLittleOfAHeader`.

## Cost
None.
