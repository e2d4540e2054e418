# `status` advised a salvage that refused for want of a second site

**Mended.** The refusal named the way on, but `status` and its `remedy` did not.

## How it showed
`homeward sim --seed 17995903460667` fails at `88e2db18` with *doing as status says brings every shard back*. North is lost, and two salvages overlap. south-1 begins the first plan, while the witness and an empty node in South have saved the second.

## Cause
The empty node makes the salvage count as unfinished, which hides all other troubles. The witness is of another generation than south-1, and so is no use to it. The advice to run the salvage again never asked whether that would go ahead.

## Fix
It asks the command's own check. If only one site would remain, `status` says to empty the nodes of another generation, or else to bring the silent ones back, with empty disks if theirs are gone.

## Test
`TestStatusAdvisesNoSalvageThatLacksASecondSite`. The seed's run is the same until `status` speaks for the second time.

## Cost
None.
