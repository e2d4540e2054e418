# The audit ignored a suspension's mark

**Mended.** The audit passed a trader's suspension that was recorded as blanket, which `reopen --all` would have ended.

## How it showed

The mark was planted on an ordinary suspension, in both the answer and the ledger. Every check passed.

## Cause

A history did not keep whether a request was blanket, so the audit could not compare that term. Its own fake nodes dropped the mark too.

## Fix

An entry keeps the mark, and a record with another one conflicts with it.

## Test

Two of the planted bugs in `internal/lab/audit/audit_test.go`, one each way.

## Cost

One spare bit in a history's flags.
