# The command of `2920495c` skips a market that has several suspensions

**Mended.** That release's command and Go SDK are [no longer supported](../protocol-12-leaves.md): the upgrade replaces them during its stop. Bets got in once the other suspensions had ended.

## How it showed
An independent test of upgrades suspended a match twice with the new command, and its competition with the old one, which said "left" and exited 0. The match was reopened, and a bet was accepted.

## Cause
That command knows of one suspension in a market. It sends nothing for a suspended market unless the list marks it `blanket`, and its reopen ends whatever is so marked, whichever prefix made it.

## Fix
The new command has neither fault. These fell on paper.

| A node could | Why not |
| --- | --- |
| Mark such a market `blanket` | The old reopen would end the newest suspension, whoever made it, and [call a shut market reopened](a-reopen-of-many-leaves-some-shut.md) |
| Mark it `blanket`, with a version that matches nothing | The old command would do right: its reopen is rejected, and it sends a rejected suspension again with no version. But a program that follows that release's manual lists again and names the same false version, so it could never suspend the market |
| Keep the market shut once an old command has listed it | `market list` sends the same request, and the old suspend sends no other |
| Mark it `halted` | That is false, and other programs act on it |
| Refuse the old command's list or its reopen | Any client that follows the manual sends the same requests. And without its list, the command suspends nothing at all |

## Test
`TestAReopenByPrefixEndsOnlyItsOwnSuspension`, for the present command.

## Cost
Nothing keeps the old command from calling a node, and it still does this if it is run.
