# Changes to the registry piled up

**Mended.** After an outage, a revocation could wait over ten seconds behind other changes.

## How it showed
Seeds 3128, 44372, 86648, 90261 and 5002193 of `73b537c` were not at rest ten seconds after their faults. That failed one run of CI in forty.

## Cause
Each change took a record of its own, and so a round trip between the regions: about seven a second. Operators that ask again add to the queue.

## Fix
The changes that wait at a node share one record, each checked as if those before it had been made (`core/node/amend.go`). That needs protocol version 8.

## Test
The script `a-backlog-of-changes`, `TestEachChangeInABatchIsCheckedAfterThoseBeforeIt`, and the upgrade in `test/integration/upgrade`.

## Cost
A new form of record: a JSON array, where one change is an object. Actions that were recorded together share a position. If a record's fate is unknown, so is that of all its changes.
