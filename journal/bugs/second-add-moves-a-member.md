# A second `node add` made two running copies of one node

**Mended.** Two operators added the same name on different hosts, both were told to go on, and peers then sent to the empty machine while the real voter dialled in.

## How it showed

Each had a copy of the cluster's folder. The second add never ended, and the node could own nothing.

## Cause

The command looked for the name only in its own file, and the registry let any member be added again, at any address.

## Fix

The command asks the cluster before it issues credentials, since those alone let a machine speak in a member's name. If two commands race, the registry
refuses the later, and says which machine to stop.

At first that machine spoke in the member's name until it was stopped, and its folder went on listing it. Now a caller's hello says where its own file has it,
and a node turns away one that is neither at the registry's address nor at that in the node's own file. The losing command takes the node out of its folder's lists.
The process runs on, alone and never ready. It does not stop itself, since a peer with an old registry would say the same of a true member.

## Test

`TestASecondAddMakesNoTwinOfAMember`, `TestAMemberIsNotAddedAgainAtAnotherAddress`, `TestASecondMachineWithAMembersNameIsTurnedAway`, `TestTheLoserOfTwoAddsIsTurnedAwayAndUnlisted`.

## Cost

A hello has one more field, which older releases skip, and so do not check. An added node whose address changes is turned away by each peer until that has the new `homeward.toml`.
