# The answer to a halt could be wrong either way

**Mended.** A halt that had been ended succeeded while markets took bets. One that was refused, or that the Go SDK said had recorded nothing, halted shards.

## How it showed

Three independent tests found it. With North cut off, a halt was ended through South, and `suspend --all` with its id then exited 0.
A halt and its end each reached only some shards, and the halt's retry was refused but halted the rest. `SuspendAll` gave a plain deadline error for a halt that then took effect.

## Cause

Any replica answers a retry from its record, which never changes. For a halt it also said whether that was still in force, which does.
The gateway sent to every shard and returned the first refusal. The SDK did not count a halt as a write.

## Fix

A shard counts as halted only once its owner has said that it has no record of the halt's end. Before it sends a halt, the gateway asks its own region's replicas for such an end, for up to 100 ms.
If it learns only afterwards that some shards have ended the halt and others hold it, the answer is `unavailable`, and says to finish the resume. The SDK's halts and resumes are in doubt like other writes.

We did not ask the owners first: one stopped shard would then hold up every other's halt.

We read the other answers that a replica gives without its owner. They rest on records, on an account's being opened, or on a credit's having been made, none of which is ever undone. The rest are local reads, which may lag.

## Test

`TestAHaltThatHasBeenEndedNeitherSucceedsNorHaltsAShard` and `TestACallThatDidPartOfItsWorkIsInDoubt`.

## Cost

A halt is sent after a local lookup, and answered an owner's read later. The lookups need protocol 13, so until then [it asks for a list](an-ended-halt-succeeds-in-an-upgrade.md).
