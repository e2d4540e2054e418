# `status` said that a shard took bets without having asked its owner

**Mended.** It exited 0 and said "betting goes on", while every bet got `resource_exhausted`.

## How it showed
A tester of the operator's tools found it with real nodes. North was dead, the witness had spent its budget, and the owner did not answer the operator, although its peers heard it.

## Cause
Only an owner knows that it refuses bets. If it did not answer, the survey took the followers' word that they had an owner, and counted what it did not know as well.

## Fix
Such a shard is neither counted as taking bets nor as stopped, so `recover` does not plan for it. `status` looks again for most of a second, says that the owner does not answer, and exits 1.

## Test
`TestAShardWhoseOwnerDoesNotAnswerIsNotSaidToTakeBets`, and the tester's case.

## Cost
`status` exits 1 from a machine that cannot reach every owner, even if bets go on.
