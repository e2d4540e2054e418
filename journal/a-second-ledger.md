# A second ledger, and what `recover` may lose

**Partly replaced.** The rule for an election by everyone stands. `--accept-loss` gave way to [generations and salvage](one-history.md).

2027-01-04

- **Decision.** A replica that is empty, damaged or retired never counts in an election by everyone. The shard waits, and says which
  `recover` to run. `recover` refuses without `--accept-loss` if most of any shard's voters are dead or have lost their data.
- **The number.** One old disk was enough to start a second ledger. It now takes two, in different sites, that are both old unawares.
  Spin finds no other way in 6.0 million states of 2+2+1, and finds the old one as soon as the rule is taken out.
- **Price.** An empty or damaged disk now needs an operator if a power cut, or enough restarts, come before it has caught up.

Since overtaken in one point: a disk that was found old [now counts at later boots too](was-the-operator-needed.md), and so do
[its empty and retired replicas](bugs/old-disk-from-before-a-move.md).

## The problem

The review of 0ee9350 did this, with one copy a region:

1. North-1 dies and is replaced. South-1 is replaced too, and erased, as our own page says to do.
2. The new nodes take bets, and then everything loses power.
3. North-1 and south-1 start again by mistake, and the witness comes back on an old disk.

The three elected an owner, took a key again with another stake, and aborted a bet that had been acknowledged.

Leaving a set of voters is committed on a majority of that set. For the set to elect again, all of that majority must have forgotten. We
had argued that a majority spans two sites, and that disks go bad in only one. But a former voter's disk is empty as a matter of course, or
has retired, or is stale because it was down throughout the change. None of those is a fault. So one old disk was enough.

**The nodes cannot tell this from a safe state.** What they see is a power cut and one erased disk, which the old rule let through so long as
most voters had their data. No cleverer count helps. In 1+1+1, 2+2+1 and 2+2+3 alike, set aside the empty voter and the one site that may be
old, and no majority is left.

## The options

| Option | Verdict |
| --- | --- |
| A change of members waits until all but one voter know of it | A dead region could never be replaced |
| Only empty disks stop counting, and those that are damaged or found old still vote | A removed node's rot is invisible to `status`, so it would not stay within one site |
| Count vouched voters as known to be good, and go on if that is enough | It helps in few cases, and is one more rule to get right |
| No replica that knows of a loss counts, whether empty, damaged, retired or found old | Our first fix (`b7f13aa`). A region that was rolled back while the other restarted then needed an operator if a peer had told it, and none if nobody had |
| **The same, but disks that this boot found to be old still count, in one site** | Chosen. Had no peer told them, they would have counted anyway, so this allows no state that the rule above forbids |

One thing followed. A replica becomes vouched only once the note that it is whole again has been synced. Otherwise a power cut at
that moment would need an operator, although `status` had shown every copy.

## What it costs

We measured this by what broke. Two tests of real processes had gone on by themselves. A power cut with an erased disk now needs an operator, and its
test checks that `status` asks for the right recovery, and that it loses nothing. The other, a region that is rolled back while the other restarts, made us change
the rule, and is as it was.

It is not rare in chaos, whose faults come seconds apart. The first run that we made (`drill chaos --scale 0.1 --duration 90s`, seed
539761805) met the first fix: it rolled the witness back, and killed South 0.1 s after the witness had started. Shards then stood still for the rest of the run. So the drill now plays the operator, never with
`--accept-loss`, and counts its `recoveries`. With that, the run needed one, broke no promise, and left nothing unanswered.

That change also showed a defect in `status`. It quoted the first replica that was waiting, which could be the erased one. That one knows only the
founders, so `status` said to wait for a node that had been removed, and never asked for the recovery. It now quotes the one that knows most.

## Recover

The review also lost a bet to a `recover` that had said that nothing was lost. The bet was on both of North's replicas and on south-1. North
died, and south-1 was erased. Two sites still had data, so the command was content.

It had counted sites, and should have counted voters. A record is acknowledged only when a majority has it, so loss is possible exactly
when the voters that are dead or have lost their data are a majority. Loss is certain if the witness has skipped entries beyond the end of every remaining
log. The command now says which it is for each shard, and refuses. The nodes apply the same rule, in case things have changed since it looked.

At first `--accept-loss` was one permission for all stopped shards. Spin showed (`NAMED_YET_INTACT`) that a node which had lost only some shards' data was
then not waited for in the others, which could lose a record unannounced. The permission now names the shards that the command listed.

In a second variant the command hung. The witness had the longest log, so it refused every other candidate, but it had skipped the entries and
could give them to nobody. With `--accept-loss` such a witness now gives up its log, and keeps its epoch and its vote.

## What Spin says

[members.pml](../model/members.pml) replaces up to three voters, while former ones stay down, are erased, are rolled back or retire.

| Guard | Without it |
| --- | --- |
| No voter in an election by everyone has lost data | The review's second ledger |
| Retiring | Former voters' old disks add up, one site at a time, to a second ledger |
| A replica that holds a change of members knows that the one before has committed | A second ledger. Raft gives us this, and we had not known that we leaned on it here |
| Recovery needs a majority with its data | A loss with no warning |
| Asking the nodes that placement wants (`mayHaveBeenLeft`) | Nothing, in an election by everyone or a plain recovery: a replica whose registry is as old as its log asks nobody anyway. But former voters could use a permission to accept loss while the true ones are up |

## Why the earlier checks missed it

- **The simulator** handed each node the true placement. So former voters always asked the new ones, and waited. A real node reads its
  registry from the same old disk as its log.
- **Spin** had no changes of members. The old rule is sound without them, and a search still shows that.
- **For `recover`,** Spin's operator only ever kept good disks, so no remaining voter was empty. The simulator's disaster always destroyed the
  witness's disk too, so no witness was left with the longest log. And neither runs the command, where the sites were counted.

## What is left

- Disks that are old without knowing it, in two sites at once. A former voter's disk counts until it has retired or been erased, and a removed node cannot retire.
- In the review's case, `status` on the former voters asks for a recovery, and that would start the second ledger. Only the operator can know better.
  The command helps: it refuses if `cluster.json` lists nodes that these have never heard of. With [a file that is as old](bugs/an-old-file-recovers-former-voters.md) it cannot.
- If every full voter of a shard was wiped, `--accept-loss` did not go on, even though a drained node still had an earlier log. [It does now](bugs/the-longest-log-is-no-voters.md).
- `status` at first hid the ownerless replicas of a draining node, so `recover` counted them as lost. No test had stopped a cluster in mid-drain.
