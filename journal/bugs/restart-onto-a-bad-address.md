# A restart stopped a node for good

**Mended.** `node restart` stopped a node that then could not listen, although `serve --check` had passed its configuration.

## How it showed

`api_listen` was changed to an address of another machine, or to `0.0.0.0` under an `http://` url. The node handed over its shards, replaced itself and exited.

## Cause

The check left out the ports, since the running node has them. Nor did anything notice a new `data_dir`.

## Fix

- `serve --check` binds both addresses, on any port if theirs is in use, and applies the rule about plain HTTP.
- What cannot be tried beside the running node is refused: another port, a host that callers may not reach, or another `data_dir`.

The second part is the running node's, so it does not guard the upgrade from an older release.

## Test

`TestARestartLeavesAloneANodeThatCouldNotListenOrOpenItsDisk`, `TestARestartMayListenElsewhereOnlyIfCallersStillArrive`.

## Cost

Those three changes take a stop and a start on the node's machine. `serve --check` prints three more fields, and must run on that machine.
