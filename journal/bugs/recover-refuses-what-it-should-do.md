# `recover` failed beside an abandoned salvage, or a node that had just caught up

**Mended.** Shards stayed stopped. No record was lost.

## How it showed
Independent tests left both as leads. Once, under random losses, the command that `status` advised exited 1 with "south-3 is the node that is answering you". That run was not repeated, and its cause is from reading the code.

## Cause
A later generation's receipts refuse the disks of an earlier one, and an operator who had gone back on purpose had no way to say so. And a node that is named for its lost data refuses the whole permission if it has caught up since the survey.

## Fix
The refusal names the generation, for `salvage --give-up`. At first `recover` took that flag itself, which [was unsafe](recover-gives-up-a-generation.md). A node that will not give itself up is told of the others alone, and later permissions leave it out.

## Test
`TestOnlyASalvageGoesOnPastALaterGeneration` and `TestANamedNodeThatCatchesUpFailsNoRecovery`.

## Cost
None.
