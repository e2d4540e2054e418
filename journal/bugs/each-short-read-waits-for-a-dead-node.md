# `books check` waited for the same dead node again and again

**Mended.** With the first node silent, a check took 10 s.

## How it showed
It was noted when [the check](../checking-the-books.md) was first measured.

## Cause
A check reads the feed several times, and each read began at the same node and waited 3 s for it.

## Fix
For a minute after a node has failed a read, the Go client begins its reads with the next one. A reader that follows is as before.

## Test
`TestShortReadsOfTheFeedWaitForADeadNodeOnlyOnce`.

## Cost
The first read still waits 3 s. Reads may use the other region for that minute.
