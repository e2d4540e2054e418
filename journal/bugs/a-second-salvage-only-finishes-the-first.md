# After an interrupted salvage, the next one began nothing

**Mended.** It said that a generation had begun, and exited 1 once its wait was over. No bet was lost.

## How it showed
An independent test of restores interrupted a salvage as it waited for owners, went on betting, and then lost two disks again.

## Cause
A held token was enough to make a run finish that generation, whatever had happened to it since.

## Fix
If a disk that signed the generation has another incarnation by now, and some shard is beyond a recovery, the run makes a new plan and shows it.
Looking only for an empty node failed, since one may join the generation before its shards stop.
A signer that is only silent is not enough, since it may return. That run still finishes the first, and the next makes a plan.

## Test
`TestASalvageThatWasNeverFinishedDoesNotStandInForTheNext`.

## Cost
The first generation's held token stays beside `cluster.json`.
