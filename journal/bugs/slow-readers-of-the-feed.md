# Slow readers of the feed fell behind, or were reset

**Mended.** A reader that took 150 ms a message fell ever further behind 20 bets a second. One that took 2 s a page got `INTERNAL` after 12 s. Neither lost a record.
The four pages a second below are now [a default, `linger`](../a-pushed-feed.md#slow-readers).

## How it showed

Both followed the pages: one transaction for each message. The first was a plain HTTP client, and the second used Python's gRPC.

## Cause

A node cannot see a reader's pace, only that its buffers are full. Those hold thousands of small pages, so ten a second piled up there unseen.
They also hold dozens of full pages, and gRPC makes room only when it has taken many of them. The limit of 10 s on a send counted that wait.

## Fix

A stream that has caught up sends four pages a second, and a page may wait for 3 minutes. That is under HAProxy's time-outs, and the page stays charged to its token.

This moves both thresholds, and removes neither. Only an acknowledgement of each page would, which needs a stream in both directions, and HTTP/1.1 has none.
A reader that is slower still must [join the messages that wait](../../docs/feed.md#from-your-own-program).

## Test

`TestAStreamThatLingersAQuarterOfASecondSendsFourPagesASecond` and `TestAFeedThatWaitsForItsReaderIsCutOffOnlyAtItsOwnLimit`.

## Cost

A following reader hears of a record 75 ms later on average. One that has stopped reading keeps one of its token's 32 places for 3 minutes.
