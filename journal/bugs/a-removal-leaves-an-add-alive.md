# An interrupted add was made after `node remove` had undone it

**Mended.** A node that its operator had been told to erase became a member. Shards waited to move to it, and `node restart` refused. Nothing was lost.

## How it showed
A tester of the operator's tools found it with real nodes. `node add` asked north-1, which was paused, and was interrupted. `node remove` said that the node had been removed. North-1 then woke, and made the add.

## Cause
[An attempt is outdated](a-paused-attempt-undoes-a-later-command.md) by the next change of a node or region. But the registry had never had that name, so the removal changed nothing.

## Fix
Such a removal writes a note about the node, which outdates attempts as a change does. If the add gets there first, the note is refused, and the command drains and removes the node as usual.

## Test
`TestARemovalOutdatesAnAddThatWasNeverMade`.

## Cost
The removal of a name that is unknown, even a mistyped one, leaves a line in `homeward actions`.
