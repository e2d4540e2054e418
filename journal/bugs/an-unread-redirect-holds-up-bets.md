# Behind HAProxy, an unread redirect held up everybody's bets

**Mended.** It needed no token.

## How it showed
An independent test of the proxies asked three times a second for a long path that began with `//` and ended in `/Deposit`, and read nothing. Bets fell to a seventh, and some got a 504.

## Cause
The proxy knew small calls by the ends of their paths. The node's router redirected the path before any token was checked, and quoted it at five times its length. HAProxy then stopped reading a connection that bets share.

## Fix
A node never redirects: such a path is not found. The proxy matches whole paths. It also keeps a long request off the shared connections, whose window that could use up while the node judged its token.

## Test
`TestAStrangerCannotMakeAnAnswerLarge`. With the real HAProxy, `TestOnlyAShortCallToAKnownMethodSharesAConnection` and `TestCallersWhoMisbehaveCostTheWalletsNoBet`.

## Cost
A call with a body of 4 KiB or headers of 6 KiB is not sent to its home, nor tried twice. `/debug/pprof/` needs its last slash.
