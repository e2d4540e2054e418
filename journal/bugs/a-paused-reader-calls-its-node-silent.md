# A reader that was paused called its node silent

**Mended.** The Go SDK left a sound node, and `books check`, `export` and `backup` said that it had been silent for 3 s. No record was lost.

## How it showed
An independent test paused `books check` for 35 s.

## Cause
One timer measured the node's silence. After a pause it fired before the connection had been read.

## Fix
The reader counts six ticks of half a second. A pause of any length makes only one.

## Test
`TestAReaderThatWasPausedDoesNotCallItsNodeSilent`.

## Cost
None.
