# Slow answers shut the window

**Mended.** With a region dead and a slow disk at the witness, 97% of 2,000 bets a second were refused, and so were their resolves, by a cluster that could answer them all.

## How it showed
North was dead, and a sync at the witness took 150 ms. Of 40,000 bets, 38,779 fell in doubt, and 27,949 of those stayed so for over 10 s. With the rule for load
switched off, every bet was answered within 400 ms. On starved cores the drills of CI missed the ten seconds for the same reason.

## Cause
A window had room for *held × budget / wait*, and one market for two thirds of that. If the wait is a queue, holding less shortens it. If it is the path, it does not,
so on a path over 260 ms the window shrank in every round trip, until only its 16 spare seats were left.

## Fix
- A shard that keeps up with its load is not refused anything for being late, until an answer takes twice the budget.
- A rise in the load begins no refusals until some answer has taken half as long again as usual. At first it did: on a steady path of 300 ms, four fifths of a
  burst were refused by a shard with room for five times as much, since the only answers so far were to the few requests from before.
- A window that is refusing measures its path (`api/admission/path.go`). Every 2 s, or at once if it is far over its budget, it admits only into its reserved
  seats until one of those requests is answered. The budget is at least five times what they waited.

The windows of one client or node drain at the same moments, because they often share a queue.

## Test
[Credits](../credits.md) have since replaced the window. Its tests went with it, and their stories are played in `internal/core/credit`.

`api/admission/path_test.go` has paths of up to 1.7 s, bunched answers, and queues that must not pass for paths. In the simulator,
`TestAHeavyLoadIsTakenWithARegionDeadAndASlowWitness`. On real processes, `TestNoKeyStaysInDoubtWithARegionDeadAndASlowDiskAtTheWitness`.

## Cost
- An overload of less than half as much again is now refused only once a wait has reached 840 ms, where it was 210.
- On a long path, a surge is let in for one round trip before anything shows it to be too much. In the package's model, at ten times what the shard can take
  and on a path of 300 ms, the longest wait is 4.6 s, where it was 1.2. On a path of 45 ms nothing has changed.
- A path that jumps to 300 ms or more and back every second or two looks like a shard that keeps slowing down. A tenth to a third of a steady load is refused, as before.
- Each drain refuses the flooding market for about one wait.
- A queue that other clients or nodes keep full cannot be told from a path. Waits may then rise to the 2 s for which a node holds a call. On starved cores they rose far more, until the SDK had [a ceiling](overload-on-starved-cores.md).
- A path of over 840 ms, or one that grows during a surge, still meets refusals until it has been measured: a few seconds. A window that has shut
  grows by half or more in each round trip, so on a path of over a second it can take half a minute to open fully.
