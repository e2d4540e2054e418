# `status` exited 0 in doubt, and lost bets paged nobody

**Mended.** With one bit rotted in both regions, `status` said that bets might not be safe, and exited 0. Prometheus had only tickets.

## How it showed
An independent test of what operators are told ran a real Prometheus beside such a cluster. Others found that `status --json` printed nothing if no node answered, and that a witness whose disk another program had filled was told to wait for replicas.

## Cause
The exit status had its own list of conditions, beside the diagnosis. No alert looked at damage in more than one site. A full witness with an empty log has a budget of one byte, half of which was rounded to nothing.

## Fix
The diagnosis has a verdict, `safe`, which is `yes`, `no` or `cannot-tell`, and `status` fails unless it is the first. With no survey, `--json` prints a diagnosis alone. It leaves `shards` out, since a script would find all of an empty list redundant.
`HomewardNoSoundCopy` pages if two sites have damaged entries for two minutes.

## Test
`TestABackupMendsWhatHasRottedOnEveryDisk`, `TestStatusPrintsJSONWhenNoNodeAnswers`, `TestAWitnessThatAnotherProgramHasFilledIsNotFillingUp`, and the alerts' own tests.

## Cost
`status` now also fails while one site rebuilds and another is out of reach. The alert cannot tell whether the two sites lack the same entry.
