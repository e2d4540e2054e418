# A stock client's retry hid an accepted bet

**Mended.** A client that did as its page said was told that an accepted bet had recorded nothing.

## How it showed

An independent test of the pages sent a bet, lost its answer, revoked the token, and tried the other region. That answered `unauthenticated`.

## Cause

A node cannot know that a call is a retry unless it is marked, and only the page for load balancers named the header.

## Fix

[The page](../../docs/stock-clients.md) has every later attempt carry `Homeward-May-Be-Repeated`, and says that a refused token settles nothing about an earlier one.
We did not treat every write as marked: a revoked client would then retry for two minutes, with no sign that its first attempts were refused.

## Test

The gateway's tests of tokens already cover the header. The program did not change.

## Cost

A client that was written from the old page must add the header.
