# Three checks passed, and the step after them stopped a node or every bet

**Mended.** `node restart` left a node dead, and `region empty` said that North might be stopped when it might not.

## How it showed
Independent tests of the operator's tools restarted nodes that had stubs with no archive in the configuration, and with an S3 endpoint that had no host. They emptied North after a change of `stand_in_after` had reached only North.

## Cause
Both refusals were made only as the node started, and not by `serve --check`. The survey took `stand_in_after` from the best informed replica, but each owner goes by its own.

## Fix
The check looks for stubs. A store's URL is checked by making its client, which does no I/O. A shard needs both regions if any of its regional replicas says so.

## Test
`TestTheCheckRefusesStubsWithNoStore`, `TestAnAddressThatCouldNotBeOpenedIsRefused` and `TestARegionMayNotBeLostWhileAnyOwnerWouldWaitForIt`.

## Cost
`region empty north` also refuses if only North still has `"never"`, although that would be safe.
