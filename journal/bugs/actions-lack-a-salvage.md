# The record of actions lacked every salvage, and could lack a recover

**Mended.** By the record, a token that a salvage had ended was still valid.

## How it showed
An independent test of the record found nothing in it after a salvage. Our own pages admitted that a `recover` was lost if its node stopped.

## Cause
Neither can wait for the registry, which they bring back. A salvage went only to the nodes' logs, and a `recover` waited in memory.

## Fix
Both wait in `homeward.actions`, on the disk of each node that took part. A salvage's note is saved before its plan, and recorded once that generation has begun.

## Test
`TestARecoverIsRecordedThoughItsNodeRestartsFirst`, and `TestEveryCallByEveryHolderAtANodeInEveryState`, in `test/e2e`.

## Cost
Each node adds its own entry. One that stops just after doing so adds it twice.
