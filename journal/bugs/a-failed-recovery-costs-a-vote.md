# A recovery that came to nothing cost a replica its vote

**Mended.** A shard with a safe majority asked for an operator.

## How it showed
In seed 7106001928 of `792b22b`, a replica had been told of the entry that vouched for it, and then voted in a recovery that failed. An election by everyone followed. The replica synced
its entry and heard that it was committed, but the owner died before its grant got there. The replica still gave no vote.

## Cause
A replica that is rejoining starts again when it enters the epoch of a recovery, which may give up its entry. It forgot that entry, and waited for the next owner's instead.
Yet that owner's epoch was in a plain era, which proves that its log has been through no recovery.

## Fix
It still starts again, and waits for an owner's word. If no recovery lies between its first entry and that owner, the first entry stands (`core/shard/vouch.go`). That is what
a replica does that never heard of the failed recovery. [release.pml](../../model/release.pml) has the same rule, and held once with four epochs too.

## Test
`TestAFailedRecoveryCostsNoReplicaItsVote` plays the seed's story.

## Cost
None.
