# Models of recovery, the floor and salvage

This stands.

- **Decision.** Recovery and the floor are checked inside the models that already had elections, and a salvage in three small models that fit together.
- **What settled it.** Spin broke the first rule for where a salvage ends a log, with no fault but the dead disks. The rules have switches that remove them, and a search that must then fail.
- **Price.** No single search runs from a parent's elections, through the command, to the child's. The bounds for five voters are tight.

The searches, their states and what they leave out are in [model/README.md](../model/README.md).

## The problem
Eras made a recovery safe by brute force, and 900 seeds of the simulator passed without them, although that loses bets. The schedule needs five voters,
three epochs and an emptied disk. Our one search of recovery in 2+2+1 had two epochs, let no disk know that it was empty, and took a recovery or an election by everyone, but never both.

## What Spin found
**The highest log is not always the one to keep.** The rule was "the highest epoch, and then index, that the disks can supply". `salvage NO_COMMITTED_FIRST` gives this:

1. A writes entry 1 in epoch 1, and R has it.
2. S wins epoch 2, and alone holds its grant, at the same index.
3. A wins epoch 3 and commits. R learns that entry 1 is committed, but has nothing of epoch 3.
4. The disks of epoch 3 are lost. S's log is the highest, so the plan cuts an entry that R knows to be committed. R would then stop rather than drop it.

It is the case for which Raft commits only entries of the present epoch. A plan now takes the highest log *that holds all that is known to be committed*.
If R had not been told, nothing could choose its log, and the entry is only exported.

**A recovery's candidate must be intact.** We knew that its grant must not vouch for an emptied voter. But an owner counts its own copy without anybody's word,
so electing that voter does the same harm. `NO_INTACT_CANDIDATE` loses an entry by the same schedule as `NO_INTACT_GRANT`. The bounds matter:
`NO_INTACT_GRANT` breaks nothing in 1+1+1 with three epochs, or in 2+2+1 with two.

**Three things that the plan has to get right,** each found as a property was written down. A witness is beyond a gap if no full replica holds what it has trimmed, even if its
epoch is the lower. The holder of the end needs a seat, even if it is a former voter. The opening epoch must clear every remaining log, and not only the one that is kept.

## What turned out not to be needed
| Rule | What Spin says | Why it stays |
| --- | --- | --- |
| The floor's test of a candidate, while nobody is replaced | `release NO_FLOOR` holds in 1+1+1. The naming entry committed without the emptied voter, so a majority has it anyway. | A former voter or a salvage breaks that, and both searches fail without the test. |
| Winning twice, beside an emptied disk | `outsider EMPTY NO_WINNING_AGAIN` holds for the witness's disk in three epochs. | It fails beside a disk that is old unnoticed. |
| Waiting for silent newcomers | Every covered fault holds with no wait at all. | With snapshots restored in every site, `NO_ASKING` lets two ledgers go on. The wait for a majority of the seats prevents that, though not the loss. |
| No floor for a disk that was rolled back | members.pml gives it one, and holds. | It only takes choices away, and the races were not searched. |

## Options
| | Built | Outcome |
| --- | --- | --- |
| A new model for recovery and the floor | No | It would repeat most of release.pml, and the two would drift. Putting all three mandates in one run of release.pml cost little: 5.1 million states against 4.6 million. |
| One model of a whole salvage | No | A log is a byte there, which holds four epochs, and parent and child want three each. |
| Three models of a salvage | Yes | plan.pml for the steps, salvage.pml for the end, and opening.pml to start release.pml from the result. The last gets every race of an election for 65 lines. |
| Floors on every node in members.pml | For small searches | States grow 13 to 22 times. 2+2+1 with two swaps did not finish in 200 s, nor in 420 s with recoveries and only the witness's floor. `REBUILDING` says who may take one. |
| A check that "verified through" is true | Dropped | It was true by definition. blind.pml shows instead that two runs look the same. |

One false alarm was ours. opening.pml marked the parent's entries with the bit that is also the last entry of epoch 4.

## Time
`make model` with `JOBS=8`, once each, one after the other on a busy machine:

| | Searches that hold | That must fail | Wall | CPU |
| --- | --: | --: | --: | --: |
| With eras, reseating, merging and landmarks | 47 | 94 | 5 min 57 s | 27 min 48 s |
| Now | 50 | 81 | 4 min 19 s | 26 min 9 s |

A search of three runs in plan.pml, which takes 12 s, was added after that. Most of the gain in wall time is that a long search no longer starts last.
The rest of the time is one search of outsider.pml, at 237 s.

## When to decide again
If a floor is ever taken from an entry that is not committed, or a replica may drop its log without a new boot. A delayed word from its owner would then give it a floor that is too low,
and no model has that step.
