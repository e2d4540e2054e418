# Each stop stands by itself

**It stands.** A market or an account keeps a list of the stops in force, each named by the version in its record. A reopen ends one.
Four independent tests got a bet past a stop with one status, and none does with the list. The price is that whoever stops twice must reopen twice.

## The problem
A market had one status, and each change overwrote it. A reopen had to name the current version, which guards a later stop from an earlier reopen, but not an earlier stop from a later reopen.
So [a trader's reopen ended a match's suspension](bugs/a-reopen-ends-another-suspension.md), and [the end of a freeze lifted a self-exclusion](bugs/ending-a-freeze-lifts-an-exclusion.md).

## What names a stop
Only the last was built.

| Option | Verdict |
| --- | --- |
| A flag for each kind: own, blanket, excluded, frozen | It mends the four tests, and leaves two traders of one market, or two inquiries, ending each other's stops |
| A place for each token and kind | No program need change. But two desks that share a token still end each other's stops, and nothing tells them so |
| A new id in the request, as a halt has | Only programs that are rewritten gain, and requests between nodes change |
| **The version in the stop's record** | The pages already told a reopen to name that, so a program that pairs its stops and reopens gains unchanged |

## Rules that follow
- **A reopen whose stop is in force is accepted,** even if the version has moved on. Were it rejected as before, its sender would give up, and the market would stay shut.
- **Its record has the status that it left.** A reader of the feed, an export or a backup takes a market's status from its newest accepted change, and stays right.
- **The current version still works,** since a program must name it after an amendment or a halt. It is rejected where it could mean stops of two kinds or two tokens.
- **No version from before a halt opens a market,** and none from before a loss matches anything. Raising each stop's name by one at a halt looked simpler, but gives one stop the name that its neighbour had.
- **A ninth stop merges the oldest two.** To refuse it would make an emergency stop fail because of forgotten ones.
- **A frozen account still rejects an exclusion that names no version.** If it stood on top of the freeze, the version that `account read` shows beside "frozen" would end the exclusion.

## A reopen that names nothing
`reopen --prefix` had no id, and scripts use it so. To demand one would break them. To refuse only where a match has two suspensions fails if the first was ended meanwhile, and breaks "safe to run again".
So it ends those of the same prefix that were decided before it began. It takes that moment from its own clock, unless a node's answer proves that wrong. This rests on the nodes' clocks agreeing more closely than the goal and the reopen are apart. `--suspension` rests on no clock.

## Old entries
A record says what it does to the list, and one that says nothing overwrites the status as before. So no replay changes, and nothing new is written until protocol 13 is in force.

## Decide again
If desks need more than eight stops apart, or stops that end by themselves.
