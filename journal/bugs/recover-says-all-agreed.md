# `recover` says that nodes agreed which ignored it

**Open.** `recover` prints "All 2 remaining nodes agreed" even if none took the permission.

## How it showed
With no lease on their tokens, both nodes ignore the call. The command says that they agreed, and later fails because the shards are still stopped, without saying why.

## Cause
A node that is out of touch [ignores `recover`](revoked-admin-permits-a-recovery.md), and answers as if it had taken it. Only its own log tells.

## Fix
None yet. The answer should say that the call was ignored, and the command should name those nodes.

## Test
`TestRecoverDoesNotSayThatNodesWhichIgnoredItAgreed`, in `cmd/homeward`, is expected to fail.

## Cost
None.
