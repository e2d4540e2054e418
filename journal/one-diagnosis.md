# One diagnosis for the status and the console

2027-01-05. This stands. It overtakes the part of [the console](console.md) on how its banner is chosen. The alerts [now go by it too](alerts-from-the-diagnosis.md).

- **Decision:** package `survey` lists every trouble, each with its cure and its alert, and works out what one more failure would stop. `homeward status` prints that, and the console shows it.
- **The number:** with North dead and `south-1` restarted, no shard took bets, and `status` exited 0 without naming `recover`. It now exits 1, and gives the command.
- **Price:** `survey` has a second, advisory copy of the rule for a majority. A script that polled `status` must now expect exit 1 while a shard is stopped.

## The problem
The console had a verdict, with advice. `status` had four warnings of its own, and no advice. Each knew troubles that the other did not. The
console showed only the gravest, so a lost region hid a slow disk in the other, which is just when that disk matters most.

Three facts were wrong at their source, so both repeated them:

| It said | Because | Now |
| --- | --- | --- |
| A dead witness stands in | The owner reported that the witness *may* | It reports that only while a witness answers |
| A takeover needs 0 s, before one of 5 s | The lag was that of the other region's best replica. With one witness node the takeover needs both | The lag is that of the majority which would take over |
| All is well, with a starved node | Only a slow disk was a trouble | Every trouble comes from the node's one view of its peers |

## The options
1. **Copy the advice into `status`.** Not built: they would drift again.
2. **Have the nodes diagnose.** Not built. No node sees the whole of a cut, and the operator's machine often does.
3. **Diagnose in `survey`,** from the statuses, however they were gathered. Built. The console keeps two things of its own. It is *blind* when it hears no other
   site, because it looks through the cluster's links. And its timeline tells a shard that is moving from one that has stopped, where `status` just looks again for 0.8 s.

## When to name `recover`
Wrong advice here costs bets. So it is named only if the survey shows no majority left, and if `recover`'s own checks would let it go ahead, and the advice
says whether those checks expect a loss. Bringing the nodes back always comes first.

## Slack
For each node and each site, `survey` asks whether each shard could still elect an owner without it, over the links that are up, with one node between.
That shows what a way round a cut hides: *losing witness-1 would stop 48 shards*. It also shows the price of three witness nodes, when their site is dead.

Alerts see one node's metrics at a time, so they cannot share this code. They read the same record of each peer, each trouble names its alert, and a test holds that the
alert and its runbook exist.

## What should make us decide again
An operator who acts on the slack and is wrong. It counts votes, and knows nothing of full disks, or of how slow the remaining majority would be.
