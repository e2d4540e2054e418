# Founders that were added again started an empty ledger

**Mended.** With no fault, a cluster that moved back to its first names lost its accepted bets, and `status` said "All is well".

**Since replaced.** `init` no longer makes disks: [`found`](../found-and-salvage.md) starts a ledger.

## How it showed

A cluster of 1+1+1 moved to other machines with `node add` and `node remove`, and later back. The operator copied the folders that `node add` named.
The three nodes elected an owner among themselves, in epoch 1, with the cluster's own id.

## Cause

The folder that `init` made keeps each founder's first disk, and `node add` said to copy the whole folder. A first disk is the one blank disk that
counts as intact, since the first election needs that. Nothing told a node that the founding was long past.

## Fix

- `node add` refuses a folder with a founder's disk. It asks the cluster who is a member, so a folder that missed the removal is refused too.
- The command cannot see a copy that was left on the host. So the certificate of an added node says that it was added, through renewals too, and such a
  node refuses to start on a founder's disk. With an empty one it counts as having lost its data, and elects nobody.

A first disk that is started by hand with its first credentials is still [an old disk](../../docs/promises.md#the-faults-that-they-survive), like any other.

## Test

`TestFoundersThatAreAddedAgainNeverStartOnTheirFirstDisks`.

## Cost

One more step for an operator who uses a founder's name again, and such a node copies its replicas afresh even if its last disk is at hand.
`node add` needs a node that answers before it issues anything. New certificates have an organizational unit, which older releases ignore.
