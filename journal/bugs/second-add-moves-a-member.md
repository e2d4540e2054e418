# A second `node add` made two running copies of one node

**Mended.** Two operators added the same name on different hosts, both were told to go on, and peers then sent to the empty machine while the real voter dialled in.

## How it showed

Each had a copy of the cluster's folder. The second add never ended, and the node could own nothing.

## Cause

The command looked for the name only in its own file, and the registry let any member be added again, at any address.

## Fix

The command asks the cluster before it issues credentials, since those alone let a machine speak in a member's name. If two commands race, the registry
refuses the later, and says which machine to stop. Until it is stopped, that machine does run under the member's name.

## Test

`TestASecondAddMakesNoTwinOfAMember`, `TestAMemberIsNotAddedAgainAtAnotherAddress`.

## Cost

None.
