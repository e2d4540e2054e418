# `recover` said that nodes agreed which ignored it

**Mended.** `recover` printed "All 2 remaining nodes agreed" even if none took the permission.

## How it showed
With no lease on their tokens, both nodes ignored the call. The command said that they agreed, and later failed because the shards were still stopped, without saying why.

## Cause
A node that is out of touch [ignores `recover`](revoked-admin-permits-a-recovery.md), and answered as if it had taken it. Only its own log told.

## Fix
The answer says that the call was ignored. The command names those nodes, and goes on asking. If it fails, it names those that ignored it last.

## Test
`TestRecoverDoesNotSayThatNodesWhichIgnoredItAgreed`, in `cmd/homeward`.

## Cost
`RecoverResponse` has a field, `ignored`.
