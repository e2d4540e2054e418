# One old disk, around a swap, elected an owner without acknowledged bets

**Mended.** A bet was answered as accepted, and a node that lacked it then won a later epoch.

## How it showed
By reading, and then in three scripts of the simulator. It takes a swap, one old disk, a pause and late messages. About 1,900 seeds aimed at it did not find it.

## Cause
The grant of a unanimous election lets an old disk acknowledge at once. That is safe if every candidate that the disk may have voted for has withdrawn, by voting too.
During a swap one candidate may be no voter of that election: a leaver that has not heard that it has left, or a newcomer that alone knows that it has joined.
Its campaign stayed open, with the forgotten vote in it. No model had swaps and the races of an election together.

## Fix
A candidate that wins a mere majority during a swap leads only if it wins the very next epoch too (`mustWinAgain` in `core/shard/election.go`, which has the argument).

A first attempt held back the old disk's acknowledgements until every other voter had the grant. It still lost a bet, when the winner itself was on the old disk.

## Test
`TestAForgottenVoteDoesNotElectAFormerVoter`, `TestAForgottenVoteDoesNotElectANewcomer` and `TestAVoteThatTheWinnerItselfForgotElectsNobody`.
[outsider.pml](../../model/outsider.pml) finds it with `NO_WINNING_AGAIN`, and nothing without. That model is of 1+1+1 only.

## Cost
An election during a swap takes one more round trip and sync, and uses two epochs. Nothing that is sent or stored has changed.
