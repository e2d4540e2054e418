# A node that crashed hung if its log was not read

**Mended.** The node was silent but never exited, so nothing restarted it. No record was lost.

## How it showed
We found it by reading, among [the ways in which a lost log ended a node](a-signal-ends-a-node.md).

## Cause
Go's runtime writes a panic straight to descriptor 2, and waits if that is a full pipe or socket.

## Fix
`serve` makes such a standard error non-blocking, so the runtime drops what does not fit, and exits. The log's own writer still waits for the reader, through Go's poller.

A terminal is left as it is, since its mode is the shell's too. So are `dev`, `export` and `backup`, whose standard output may be the same pipe, and would then lose lines.

## Test
`TestANodeThatCrashesExitsThoughItsLogIsNotRead` (`test/e2e`).

## Cost
A slow reader may get only a part of the stacks. Another program that was given the same open pipe gets `EAGAIN` when that is full.
