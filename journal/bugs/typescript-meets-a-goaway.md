# A node's graceful stop hung or ended a TypeScript program

**Mended.** SIGTERM or `node restart` at one node could leave a program that used the SDK spinning for ever and growing by 170 MB a second, or end it with an uncaught exception.

## How it showed
An independent test of clients ran twenty clients in one busy process, and stopped nodes in turn. It hung after two to five stops, and died after about thirty.

## Cause
Both begin with the node's GOAWAY, in Node.js 20.

- It refuses a call that had just left. The promise of that call fails in a microtask, while Node.js is still inside the read. The SDK then dropped the connection, and a reset of a stream whose end is later in the same read never returns.
- If no call is open, Connect's session manager destroys the session with an error, which is emitted a turn later. A call in between makes the manager dial again, and take its listener off the old session.

## Fix
Every reset and every drop that the SDK makes, for bets, statuses and the feed, goes through `tearDown`, which waits for a later turn. Each session keeps a listener of ours for as long as it lives.

A session manager of our own would have cured the second fault too, but it would have had to repeat the library's counting of streams, which lets an idle program exit.

## Test
`sdk/typescript/test/goaway.ts`, which `TestSDKs` runs, forces both moments. Of eight orders of frames that were tried, only those that end or reset the stream of bets after the GOAWAY hung.

## Cost
A connection is dropped one turn of the event loop later.
