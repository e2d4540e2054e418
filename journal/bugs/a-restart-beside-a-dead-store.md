# `node restart` began although a store was down

**Mended.** It restarted some nodes and then waited for fifteen minutes, leaving the cluster on two releases.

## How it showed
An independent test of the operator's tools took South's store away after volumes had been evicted, and ran `node restart --all`.

## Cause
A replica with stubs is no copy until its store is listed. The checks before a restart did not look at the stores.

## Fix
A store that is in trouble, in a region that has evicted anything, is one more obstacle. The first attempt asked only the node whose store was furthest whether it had evicted. That one had not yet met the failure, nor counted its last evictions, so the case still failed.

An independent test of that fix got past it with a store that had gone under 15 s before, and with a new URL that led nowhere. So each node that has stubs now also lists the store of its new configuration, in `serve --check`.

## Test
`TestEveryObstacleToARestartIsNamed` and `TestTheCheckRefusesStubsWithNoStore`.

## Cost
To replace a store that is gone for good, its region's nodes are restarted by hand.
