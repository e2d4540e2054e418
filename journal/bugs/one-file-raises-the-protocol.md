# `first_protocol` in one node's file stopped the older nodes

**Mended.** They exited together, and stayed down until the file was put back. Nothing was lost.

## How it showed
A tester of the operator's tools found it with real nodes. During an upgrade, the setting was raised for one node, which the pages forbid. `node restart` let that pass.

## Cause
The node took the setting for where the registry had begun, and passed that copy on. Nothing compared it with the version in force.

## Fix
A node refuses to start if the setting is above the version in its saved registry. `serve --check` also gives it as the oldest version that the node will speak, which even an older release compares before it restarts.
A node that is started by hand, and has no saved registry, as on an empty disk, cannot tell. There the setting must still be right, as the pages say.

## Test
`TestANodesFileCannotRaiseTheProtocolOfARunningCluster`.

## Cost
None.
