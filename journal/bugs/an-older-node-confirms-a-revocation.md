# During an upgrade, `token revoke` believed a node that had not waited for the others

**Mended.** It said that no node takes a bet from the token. A paused node of the older release then took 16.

**Since replaced.** The gates of protocols 6 to 11 went with [one stop](../one-stop.md).

## How it showed
A tester of the operator's tools found it with real nodes, halfway through an upgrade from `73b537c` that had begun in South.

## Cause
The node that is asked checks that [a revocation has taken effect](../../docs/security.md). A node of the older release does not, and the command asked the first that was ready.

## Fix
The command prefers a node that makes that check. If it has to ask an older one, it fails unless every node confirms.

## Test
None any longer: nodes do not run beside an older release, and the command [asks no node but one](a-revoked-token-still-reads.md).

## Cost
None.
