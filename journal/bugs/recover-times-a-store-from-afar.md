# `recover` took a slow link for a dead store, and read a slow store for 43 s

**Mended.** It went on without comparing the disks with a sound store.

## How it showed
Two independent tests of `recover`. One added 600 ms to each call, and gave only an admin token. The other made a store take 1.5 s for each request.

## Cause
The command gave each call 2 s, which had to cover the link, the node's check of the token, and the store. It blamed any time-out on the store. It also read the receipts one after another.

## Fix
The node now times the store, and says if that hangs. If the node's own answer does not come, `recover` refuses. Receipts are read 16 at a time, or fewer if the store fails some, by a salvage too.

## Test
`TestALateOrLostAnswerIsNotTakenForAStoreThatHangs` and `TestARecoveryReadsReceiptsSideBySide`.

## Cost
A node of `2920495c` is [asked in its own way](recover-reads-no-store-through-old-nodes.md), and gives a store 10 s, and not 2. A slow store still costs five requests in a row.
