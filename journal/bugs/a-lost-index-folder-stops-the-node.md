# A node whose index folder was lost exited, and did not rebuild it

**Mended.** It had to be started again. Nothing was lost.

## How it showed
A tester of the core found it, by removing `data/shard-index` under a real node.

## Cause
The next checkpoint could not create its file. That passed for a disk that fails its writes, after which a node stays down.

## Fix
A missing folder is damage to the index, so the node restarts and rebuilds it.

## Test
`TestAnIndexWhoseFolderIsLostIsDamaged`.

## Cost
None.
