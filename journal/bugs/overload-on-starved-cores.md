# An overload on starved cores was shed too late

**Mended.** When nodes that share a core were offered several times what they could take, bets waited for 4 to 28 s. The earlier rule for load told them within a second.

## How it showed
`homeward drill overload --scale 0.5 --shards 4 --cores 1 --duration 20s`. The longest wait was 3.8 to 6.3 s on a quiet machine, [against 0.5 to 0.9](../what-the-fixes-cost.md), and up to 28 s on a busy one. No answer was wrong.

## Cause
It came with [the rule that follows the path](slow-answers-shut-the-window.md). In one trace an SDK's window held 60,000 bets for a shard that had been answering 4,000 a second.

- A drain's probes met a stall, or the queue of other windows, and that was taken for the path. The budget is five times the path, so the slower the core was, the more it was given.
- The window estimates a rate from places and waits. Bets that the node refused raised the places, and an excused silence cut the waits. It believed 19,000 a second.
- With so much room it stopped refusing. It then took the shard's silence for a failover, and let in all of the surge.

## Fix
The SDK's windows have a ceiling, which rests on a count and on no estimate (`api/admission/ceiling.go`). Once its queue has taken twice the budget to turn over, a window holds no more than
its shard has answered in 3 s. Soon after a refusal it holds 1 s of answers, or three paths' worth up to those 3 s. The rest of the rule is as it was. Replicas have no ceiling, since they give a call up after 2 s.

Three details each keep it from refusing a load that the cluster could answer:

| Detail | Without it |
| --- | --- |
| The rate is the higher of the last 1.5 s and the last 10 s, and a new window takes its first load for proven | In the model, a window that had shut to measure a path of 1 to 2 s held bets back for 20 s |
| A bet that a node has turned away no longer counts | Bets that could not be decided filled the ceiling, and held the others back for 30 s |
| An eighth is kept for the quiet markets | A flood on a long path shut them out |

An earlier fix, `01f632f`, believed a longer path only when it was borne out. It learnt a true path too slowly, left keys in doubt for over 10 s behind a slow witness, and was undone.
In the model it does not bound the starved case either.

These are the longest waits in that drill, in seconds, all on a very busy machine. Below the first row they are the worst second's p99.9. The busy loops ran on the nodes' core.

| | Before | With the ceiling | `73b537c` |
| --- | --- | --- | --- |
| As it is | 4.9 | 1.7, 1.5, 2.7, 3.7, 5.9, 4.9, 4.7 | |
| As it is, alternated | 8.6, 12.5, 12.8, 12.9 | 2.1, 6.2, 5.5, 6.3, 4.9, 3.0, 4.4, 5.3 | |
| Three busy loops | 18.7 | 7.0, 4.9, 1.9, 3.1, 4.2 | 1.0 |
| Five | 11.3 | 7.3, 4.8, 7.0 | 1.5, 1.4 |

## Test
[Credits](../credits.md) have since replaced the window. Its tests went with it, and their stories are played in `internal/core/credit`.

`api/admission/waits_test.go` has both cases in simulated time. Without the ceiling `TestNoBetWaitsLongInAnOverloadOnAStarvedCore` sees a wait of 20 s, and with it 6.
`01f632f` fails `TestNoKeyStaysLongInDoubtBehindASlowWitness`. `ceiling_test.go` and `TestBetsThatAreRefusedAgainAndAgainHoldNoOthersBack` have the details.
`TestAnOverloadOnOneCoreIsRefusedInTime` runs the drill if `HOMEWARD_PEAK` is set.

## Cost
- A surge is still shed less well than by the earlier rule, which refused 97% of a light load for as long as a path was long.
- The ceiling bounds a number of bets, and not a time. A shard that slows to a quarter needs four times as long for them.
- It lets in whatever comes in the first 0.8 s of a stall, and 1 to 3 s of the load that a new client begins with. A client without the SDK has no ceiling.
- In a stall of over 2 s, or sooner if the load has just risen, new bets wait in the SDK and not at a node. With `NoResend` they get `ErrBusy`. After a minute's stall that may last for up to 2 s more.
