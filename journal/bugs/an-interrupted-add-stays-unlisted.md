# An add that was interrupted could not be run again

**Mended.** A member stayed out of `homeward.toml` and `cluster.json` until somebody listed it by hand. No bet was affected.

## How it showed

By reading, and then on real processes. A `node remove` took a node out of the files [while its add waited](adds-at-once-overwrite-the-folder.md). The node joined, and the add was killed before it had listed it again.
The same command then said that the node was already a member.

## Cause

`node add` refuses a member that the folder does not list, so as [not to give its name to a second machine](second-add-moves-a-member.md). It refused the first machine too.

## Fix

If the member has the very address that the command gives, and the folder holds the credentials of its add, the command lists it and goes on. It issues none.

## Test

`TestAnInterruptedAddListsItsNodeWhenItIsRunAgain`.

## Cost

None.
