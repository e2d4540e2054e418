# `books resend` left two things unsaid, and refused a rise that it had aborted

**Mended.** A mistyped payout could overdraw a plain escrow unseen.

## How it showed
An independent test of restores listed 10000 for 1000, listed a close under a suspension's key, and sent one file after each of two losses.

## Cause
The command took its overdrafts from the books, which have only funded escrows. It passed over any conflict on a market that had closed. And it excused an aborted limit only while that was still a rise, which ends when the customer asks again.

## Fix
Each shard keeps the debts of its plain escrows, in its checkpoints too, and the books list them. The first fix read the markets that the file drew on, which left `books check` silent. The command names the line on a closed market. It leaves out an aborted limit whenever the one in force is no looser.

## Test
`TestResendNamesAPlainEscrowThatItOverdraws`, `TestResendNamesACloseUnderTheKeyOfASuspension` and `TestResendLeavesOutAnAbortedRiseThatWasAskedForAgain`.

## Cost
A name for each such market, and a lookup for each limit. A debt from before a checkpoint of `9b7aa57e`, which was never released, is in no list, since its market may have left memory: [look for it by hand](../earlier-builds.md#in-no-release). The check of a backup or a store still adds up only funded escrows. If the limit in force has since risen above the line's, an aborted rise looks like an aborted cut. The command then still stops at that line, for the operator to judge.
