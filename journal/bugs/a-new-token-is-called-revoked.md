# The emergency stop called a new token revoked

**Mended.** While North was cut off, `market suspend --all` with a token that was made since said "access denied", and suspended nothing.

## How it showed
A tester of the clients found it with real nodes, in 14 commands of 14 that named a node in each region with `--url`. `bet place` failed too.

## Cause
These commands first ask for a status, to find out that a cluster is not there while nothing is in doubt. A node that is cut off refuses its status to a token that it does not know, where for any other call it says `unavailable`.

## Fix
That refusal no longer ends a command. It goes on, and its own calls find out. The SDK's `Warm` had the same bug, as the tester of this fix found, and now asks every node before it gives up.

## Test
`TestATokenThatIsNewerThanACutSuspendsEverything`, and the tester's case.

## Cost
A command with a wrong token no longer says that nothing was sent. If its call was hedged, it reports doubt. During a cut, it may first wait out its `--timeout`.
