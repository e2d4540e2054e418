# The parts of a replica

2027-01-05. This stands.

- **Decision:** `Shard` keeps no state of its own. It joins thirteen parts, which are in layers. Each is the only writer of its fields, and returns what happened instead of calling back.
- **The number:** its 159 methods became 46, and seeds 1 to 300 kept their hashes (`db27345` against `1c05bb7`).
- **Price:** 600 more lines, in a package of 5,200. Most are the parts' fields, constructors and setters.

## The problem
Every rule was a method of one type, so any line could change any field. Five files assigned `released`, and to know when it could go back
one had to read them all. A leader's state was in three places, and a test of one rule had to build a whole replica. The count of methods
and a first list of parts were given to us by a review. The rest we measured.

## Options
| | Built | |
| --- | --- | --- |
| Types that embed `*Shard` | No | The count falls, and nothing else changes. The test now counts embedded methods, for that reason |
| A package for each part | No | The compiler would guard the fields. But nearly every name would be exported, and the messages would need a package below them all |
| Parts in one package, and a test that guards them | Yes | [test/imports](../test/imports/parts_test.go) fails if a part assigns to another's field, or uses one that depends on it. It goes by names, so a local copy of a pointer gets past it |

## What changed shape
- **Giving up an epoch.** `stepDown` was called from six places, some deep in a message's handling. The tenure now returns a `parting`, and one method of `Shard` carries it out.
- **Raft's six callbacks** are gone. A follower's step returns its acknowledgement. A leader ranges over `ready`, as with the library's own `Ready`.
- **What a leader knows of each follower** was part of every replica's record of its peers, and was reset by hand. It now belongs to the tenure, and goes with it.
- **The saved state** is gathered from the parts when it is written. No part shares a field with another.
- **The outlook** was not in the review's list. Reports, prospects and the status read every part and change none, so they are a part with no state.

The service was meant to be absent at the witness. It is there without a ledger, because its absence would have cost a check for nil at each of ten entry points.

## What the hashes caught
The first version passed every unit test, and changed the hashes of 91 seeds in 300. It noted a change of members before sending the entry, and not after,
so the near side was offered less in one append. The second changed three: a peer counted as heard one step earlier, in one report.
Neither could have given a wrong answer, and no test would ever have shown them. We put both back, so that the move proves itself.

## The invariants
With the fields in parts, the relations between them could be written down: 19 checks in `core/shard/invariants.go`, at the end of every flush.
One failed in 6 of the first 222 seeds. A witness booted knowing what was in both regions but not that it was released, and passed that on if it led.
No answer rested on it, and the mend deleted a special case.

## Decide again if
`followers`, with 46 methods, nears the limit of 60. The near side's offers and the rules for full disks would be the first to leave it.
