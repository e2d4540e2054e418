# A reader of the feed on a thin link never got a page

**Mended.** This was so in all three SDKs, and so in exports and backups.

## How it showed
An independent test of exports put one behind 0.5 Mbit/s. It took in more than the whole ledger, and wrote nothing.

## Cause
Silence was counted from one whole message to the next, and a full page took longer than the 3 s allowed. A follower also began a new hedge each second, over the same link.

## Fix
Silence is counted from the last byte, and a hedge that is receiving is left to finish. Go sends no pings on that connection, since their answers would count.

By itself, that would tie a reader to one node with a thin path while another has a wide one. So a reader that does not follow hedges too, once a page has taken 6 s.

## Test
The scenario `ThinLink` of `TestSDKs`.

## Cost
A thin link carries the first slow page up to twice. A node that falls silent in mid-page is left up to half a second later by a reader that does not follow.
