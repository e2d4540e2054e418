# `OPTIONS *` never waited for its turn

**Mended.** With no token, 1,000 connections that pipelined `OPTIONS *` cost a node its leases.

## How it showed
The node lost its leases in four runs of four, and in none with `GET /healthz`.

## Cause
`net/http` answers that request itself, so in HTTP/1.1 it never reached the quota that callers without a token share.

## Fix
`DisableGeneralOptionsHandler` is set, so it takes the same way in as every other request.

## Test
`TestOptionsRequestsWaitForTheirTurn`, in `internal/server/gateway`.

## Cost
`OPTIONS *` now gets 400, and not 200.
