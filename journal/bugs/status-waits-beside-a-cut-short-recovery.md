# `status` said that nodes would elect an owner by themselves, where none could win

**Mended.** Shards stayed stopped with every node up. Nothing said to run `recover --accept-loss`, and that had no effect either. No bet was lost.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
A tester of recoveries found it, with random stories in the simulator. South's recovery is cut short, and North's takes effect. The witness then wins one beside South, with `--accept-loss`, which is cut short too. Everybody returns.

## Cause
The witness has the latest log, so it votes for nobody. South's log has parted from it, and North has an entry that it gave up, so neither vote counts for it.
Its replica named both. But it asked for a recovery only if some voter had lost its data, and `status` goes by that.

Given the permission, the witness saw every vote, and so stood for an election by everyone. Such a campaign carries no permission, so it lost, again and again.

## Fix
If every voter answers, and such votes leave it no majority, the replica says to run `recover --accept-loss`. `status` quotes that.
Votes that elect only because loss is accepted now make a recovery, even if they are everybody's. `recover.pml` (in `ccb1f64`) always had it so.
The command first has the log that was cut short [give way](a-cut-short-recovery-costs-other-shards.md), if it can.

## Test
`TestStatusAsksForARecoveryWhenEveryVoterAnswersAndNoneCanWin` and `TestARecoveryThatAcceptsLossGoesOnWhenEveryVoterAnswers`.

## Cost
None.
