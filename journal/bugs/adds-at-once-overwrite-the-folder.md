# Commands that ran at once overwrote each other's files

**Mended.** Of four `node add` commands in one folder, three nodes were left out of `homeward.toml` and `cluster.json`. Those exited, and their commands waited for ever.

## How it showed

The scenario `rival-operators` of [the promises' checker](../../test/promises/README.md) failed in three runs of three. The nodes exited with `the configuration has no node north-3`,
and once the rename of `homeward.toml.new` failed. No bet was affected.

## Cause

Each command read the files, changed its copy and wrote that back, through a temporary file of the same name. `node remove`, `certificate renew` and `certificate roll` did likewise.
So a node that was added during `roll add` might not trust the new authority, and two of `roll add` could leave a key that matched no certificate.

The wait had no limit, because a long history takes long to copy. But from outside, a node that has exited looks like one that is still being installed.

## Fix

Each of those commands locks the folder before it reads, and unlocks it before it waits for the cluster. `init` and `restore` had locks of their own. `node drain` and the `token` commands write no file.

A `node remove` could still unlist a node whose add was waiting, and which then joined. So an add ends by listing its node again, and a removal unlists none that it sees to be an active member.
If such an add is interrupted after its node has joined, [run it again](an-interrupted-add-stays-unlisted.md).

Every command that waits for a change gives up after 15 minutes in which its line of progress has not changed, and no node has copied or verified anything. It says what it was waiting for. The cluster goes on with the change.

## Test

`TestCommandsThatChangeOneFolderAtOnceAreAllKept`, `TestCertificateCommandsAtOnceLeaveKeysThatMatch`, `TestANodeThatJoinsAfterItsRemovalIsListed`, `TestARemovalTellsALateSurveyFromAnotherAdd`, `TestAnAddDoesNotWaitForEverForANodeThatHasExited`.

## Cost

An operator who takes over 15 minutes to start a new node must run `node add` again. The lock holds among the commands of one machine, and an older release does not take it.
