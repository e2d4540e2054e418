# `status` advised a `recover` that a node with a lost registry refused

**Mended.** The command exited 1, and said only that the token had the role `operator-in-doubt`.

## How it showed
Two independent tests met it, one of recovery and one under a load of faults. In the second, the other nodes had agreed, and work went on five seconds after the command had failed.

## Cause
A node that has lost `homeward.registry` obeys no token. It said so only in its log, so neither `status` nor `recover` knew.

## Fix
Its status has `registry_lost`. Advice to recover or salvage then names the node and its cure. `recover` says the same, does not ask that node, and succeeds if the others are enough.

## Test
`TestARecoveryGoesAsAdvisedBesideANodeThatLostItsRegistry`.

## Cost
Where that node is needed, `recover` now fails only when `--wait` ends. It gives the cure at once.
