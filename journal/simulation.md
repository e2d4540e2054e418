# What the simulator found

2027-01-04

- **Decision:** `homeward sim` runs whole nodes: `host.Host`, with the real frames, segments and index, on disks whose durable bytes the referee reads for itself.
- **The number that settled it:** of 20 bugs planted in the review of `0ee9350`, 11 passed the tests, most of them in code that the simulator did not run. Its first 60,000 seeds of whole nodes found nine real ones.
- **Price:** a seed takes 105 ms of one core at best. With 32 at once on a busy machine it takes 170 to 220, where it took 80.

A seed replays only on the commit on which it was played: any change to the node or to the faults deals a new run. Every figure
here was measured, except that of the review.

## Whole nodes

The simulator used to drive bare replicas. It had a driver of its own, handed each replica the true placement, and kept logs
in slices whose writes were whole or absent. So it could say nothing of routing, relaying, the registry, repairs or the formats,
and it could not have found [the second ledger](a-second-ledger.md), which began with a node that read an old placement from its own disk.

[Its doc.go](../internal/lab/sim/doc.go) says how it works now. These were the choices.

- **A background task is one event, after the time that its disk would have taken.** The alternative was a coroutine for each task,
  suspended at each operation. Tasks hold locks across I/O, so only one could run at a time, and every read would have queued behind
  every sync. We did not build it. The price is that two tasks never overlap, which leaves their races to the race detector. A crash can still stop a task at any operation.
- **The referee keeps two images of each log.** One is read from the durable bytes after each sync, and is the only evidence
  that anything is safe. The other is built from the node's writes. It dates entries and exposes bad writes, so it can only accuse.
- **With one exception.** Rot in the newest segment hides everything appended after it, from any reader. Until the node has begun
  another segment, the referee credits that disk with what was handed to it, and counts its site as the one with a bad disk.
- **An answer is checked twice:** where a replica makes it, and where its client gets it, after any relay.
- **The second ledger is a plot of its own** (`exodus.go`, one seed in 24). It takes two removals, an erasure, a power cut and a rollback
  in the right order, which no storm would stumble on. With its guard taken out, seed 266 finds it.
- **We profiled it, and left it alone.** The node's turns are 60% of the time, and storage's tasks 15%. The largest costs of the simulator's own
  are decoding each frame a second time (7%) and copying disks for rollbacks (5%, and only in runs that may need them).

The new checks: `decidedAt` never decreases; a confirmed registry is never stale, and a registry is saved before it is acted on; a horizon covers
all that was acknowledged; every call is answered once, within 5 s of its node's running time; a turn never touches the disk; a node stops
only for a fault that was injected; a crash damages nothing; a good disk is never taken for old; a local read stays in its region. At rest, every member must
be ready, have the newest registry and a sound disk, and have retired from the shards that left it.

### What it found

None lost a record in the run that found it. Each has a test, or a planted bug, that fails without its fix.

| | What went wrong | Fix | Why earlier checks missed it |
| --- | --- | --- | --- |
| 1 | **A data directory that somebody else had made could vanish in a power cut,** with all that the node had synced in it. The node synced the directory's name only if it had made it, or found files there. A fresh `mkdir data` is neither. | `durable.MakeDir` always syncs the parents. | The tests of crashes let the store make its own directory. |
| 2 | **A node restarted for ever after one bad sector.** A read takes in 512 bytes, whatever the entry's size, so a sound entry just before the sector could not be read. The repair cut the log back to just after that entry, and the next boot found it "damaged" again. | A read that fails beyond its record is good. | They put bad sectors under entries, and did not boot a replica afterwards. |
| 3 | A bad sector in the zeros ahead of the log's tail left the node verified. Its next boot found the disk damaged, and so it had counted as a copy that it was not. | The scrub reads those zeros. | Only an idle node leaves them unwritten for long. |
| 4 | Rot in the entry at which an index checkpoint ended failed the index, and restarted the node. | The run is written without a fingerprint. At worst the next boot replays the log. | The index's tests and the log's each used a fake of the other. |
| 5 | A late frame from two boots ago made a peer take the present boot's marks for an earlier one's. A good disk was told that it was old, and took a new incarnation. It showed in 46 of the first 300 seeds. | A mark carries the boot that showed it. | The test had one earlier boot. Real connections make this far rarer than the simulator's stragglers do. |
| 6 | A relayed call got a new time limit each time that its node was lost. Under flapping links it was never answered. | The limit runs from its arrival. | Relaying was not simulated. |
| 7 | A change to the registry that lost a race tried again with no deadline, and could take effect long after its operator had been told that it timed out. | It gives up at its deadline. | No test had more than two at once. |
| 8 | **Rebuilding a rotten index run could stop the node.** A market had a rejection, was evicted, and was then created. Its book in memory was partial, and relied on its old row. The rebuild checkpointed at other entries, saw the market only as live, and wrote no row. | A market that is created after its first record always gets a row. | The tests of rebuilding use the same checkpoints as the original, and an owner's ledger, whose books are never partial. |
| 9 | After a failed sync of its index, an idle node stayed ready until its next entry or old key, and stopped only then. | The node's regular look at its disk includes the index's failures. | The index's tests ask for the failure themselves. |

One thing was only noted, and [mended later](bugs/needless-restarts.md). A bad sector that took both the end of a segment's frames and its footer could not be healed in use, so the node restarted
and gave up the log from there. With the simulator's tiny segments that was the commonest cause of a restart for repair. A real segment has some 16,000 blocks, and one of them is such a place.

### Large searches
These ran on rented machines, at about 80 ms of a core for each seed. None lost a record, or decided a key twice.

| Commit | Seeds | Failed | What they were |
| --- | ---: | ---: | --- |
| `8131d86` | 100,000 | 9 | Two witnesses that led with a log trimmed too far, a split vote, a stand-in that outlasted a pause, three idle nodes with a failed index, a frame that crawled on after its link had mended, and one of the first kind below |
| `edafa6f` | 210,000 | 6 | **[A timely bet rejected as too late](slow-is-not-dead.md#wrong-guesses)**, two local reads refused while a lease had lapsed, a leader that was never vouched for, a false alarm of the referee about a long lease, and one of the first kind below |
| `f2cd6bc` | 140,000 | 4 | A malformed request to a registry that a recovery had given up, two of the first kind below, and one of the second |
| `b235b9d` | 100,002, from seed 1 | 4 | Not yet understood: 6848, a stand-in that the referee did not expect; 89834, a node whose registry is one change behind after `--accept-loss`; and 62150 and 74136, which look like the two kinds below |

Seed 777 gave the same hash on fourteen machines. Two kinds of stall are understood, and not mended. (Overtaken: [six seeds](six-seeds.md) has what those four were, and mends the second kind.)
- **A rollback that is noticed late.** A disk goes back unnoticed, catches up and is vouched for. After its next restart, a frame that it sent seconds before the rollback reaches a peer
  that has restarted too, and the peer tells it that it is old. If another site has lost a disk meanwhile, the shard asks for `--accept-loss`, though nothing is lost. Over TCP, no frame outlives its receiver's restart.
- **Changes to the registry that compete.** Attempts that the operator has abandoned are still racing for the registry's one version ten seconds after the faults end.

### Wrong in the port
Each of these reported a violation that was none.
- It took an old disk for made good as soon as placement no longer wanted it, although it still voted, and so damaged a second site. It now waits until the replica has retired.
- It took rot for repaired once a disk would open, while a bad sector lay unread in a footer. A copy of the disk must now pass a scrub, and still have its registry.
- The audit began while rot was still to be found, or a starved node was still in its last slow turn. Rest now includes both.
- Its operator ran `recover` in the middle of a handover, and while a node was down. It retried the creation of a token that it had since revoked.
  And it piled up dozens of changes at once, which the registry takes one at a time. It now starts none while four are under way. (Overtaken: [that hid a defect](six-seeds.md#two-changes-that-had-made-seeds-pass), and the cap is gone.)

### The bugs that had survived
All thirteen from the review are in `make mutants`. Six are caught by seeds. The seeds are those of the first hunt. On `4aaacdd` all of its 66 bugs were caught.

| Planted bug | Caught by | Seed |
| --- | --- | ---: |
| Report a write as synced when it is queued | a node stops only for a fault | 1 |
| Number relayed calls from zero at each boot | answers are durable in two sites; the script `answer-for-an-earlier-boot` | 5 |
| Never retire a replica that its shard has left | progress once faults end | 1 |
| Relay every answer as durable in both regions | answers are durable in two sites | 5 |
| Never save a newer registry | a node saves a registry before it acts on it | 2 |
| Give a horizon without confirming it | a horizon covers all that was acknowledged | 1 |
| Keep an old disk's new incarnation from the replicas | The script `an-old-disk-is-made-whole` | |
| Keep a unanimous bid going after a voter restarts | The script `restart-during-an-election-by-everyone` | |
| Renew the lease on a report from an older epoch | The script `reports-from-an-earlier-epoch` | |
| Count a vote for an earlier boot | A unit test | |
| Release an earlier epoch's entry from the near side | A unit test. It survived 1,500 seeds: it needs a catch-up that ends just short of the present epoch, and two more elections | |
| Release from the near side while the members change | A unit test, which pins the rule. We found no run in which it does harm | |
| Go on appending after a new manifest has failed | A unit test. It needs two tasks to overlap | |

## Generations

2027-01-08. `recover --accept-loss` gave way to `salvage`, and the simulator had to judge that.

**One set of referees for each generation.** The old referee had one log for each shard, and wrote records off whenever a recovery might have given them up. So each of its checks
had an exception for a loss, and it could not follow two ledgers at once. Now a machine is judged by the referees of the generation on its disk, and nothing is written off. The side that
was given up may go on taking bets beside the salvaged one, and each must keep every promise. A new generation inherits the entries up to the plan's end, and what clients were told of those.

| Check | What it looks at |
| --- | --- |
| Nothing committed is given up | Each write that replaces a tail, and each new owner's log |
| Generations never mix | Every change of a disk's plan; every entry that is new to a generation; every vote and registry |
| Every node saves a plan before any applies it | The signers' disks |
| A salvage keeps all that its disks hold | The signers' disks as they stopped, from which it works out for itself every log that they could supply. Whatever is not kept must be handed to the operator before a plan is saved |
| A salvage starts halted; tokens belong to a generation | Each accepted bet; the plan's registry |
| The log is a chain | Each entry's hash, which it computes again |
| A vote respects the floor; a recovery's grant vouches for no wiped voter | The floor in the saved state, and the votes |
| Doing as status says brings every shard back | The operator has ten looks, 3 s apart, and takes the status's `Remedy` and nothing else |

**The operator runs the commands' own code.** `generation.Command` is sequential, so each of its calls lets the world run until the node has answered. We did not need the coroutine that we had
expected to. A fault can strike before any step: the command dies, a node restarts, loses its disk or dies in a write, everything loses power, or a second operator runs the whole command meanwhile.

Every seed founds its cluster, one in eight under such faults. Four seeds in 24 go beyond the fault model. `disaster` and `ruin` lose disks in two sites, and `ruin`, which only a test used to play,
is now among them. `schism` salvages up to three times in the middle of a storm and of swaps, for no reason, and among whichever nodes it draws.

**The old stories are one table.** Fourteen files of tests told how eras, landmarks, reseating, rival registries and parted logs had gone wrong. `testdata/losses.table` has their faults as about 70 short stories, with `salvage`
in place of `--accept-loss`. Stories that differed only in which guard they aimed at became one. Each ends with every node back and the operator doing as status says, and names the bets that must then stand. No story needed a change to the core.

### What it found

| Seed | What went wrong | Fix |
| ---: | --- | --- |
| 71, 109 | **After a salvage, a retry was answered from one copy, or with a false `durableIn`.** An empty witness started its log at the plan's end, and an owner takes whatever a witness has skipped to be in both regions. The plan may keep a tail that only one disk ever had. | It starts where both regions last had the log, and is sent the rest. |
| 2523 | **A node confirmed a registry that lacked revocations.** Its read began while its disk was empty, and the result was dropped as another generation's. The lease on the plan's first tokens was renewed all the same. | Such a read fails. |
| 2197 | A starved node said that a step was on its disk while a replica that its turns had passed over had not written. It could have restarted without the end of the kept log. | A step waits for those entries too. |
| 52 | With `stand_in_after = "never"`, the status said for ever to bring back a region that was running, on disks of another generation. | It says to empty them. |
| 148 | A node of another generation had saved a plan that nobody applied. The status said for ever to finish a salvage, which could never use that node. | Only a plan of the present generation counts. |
| 1249 | The status advised a recovery because a node that was no voter had an empty disk. | Only a voter's counts. |

The referee was wrong eight times, each with a false alarm. It asked one generation's referee about another's horizon. It did not move a call to a new referee when an empty node joined with that call in its inbox.
It held a plan against the disks as they were when the operator agreed, although a second run had freed one; such a plan cannot be saved, and it now checks that. It forgot which sites had held an inherited entry. It held a vote to a floor that its replica got while the vote waited for the disk (seed 7843). It did not see a plan that was saved behind rot. And one plot
went on salvaging after a second operator had done so, and after a fault had taken the last disk.

**Twenty-one bugs were planted in the new rules,** and `make mutants` catches each. Seeds catch five, within the first 50, and the table's stories eight. Eight have a test of their own. We hunted two of those with 1,200 seeds, in vain:
a wiped voter that wins a recovery, and a vote for a log that is short of the floor. Within the fault model any majority has another voter with the floor's entry, so that rule matters only beside a second bad disk.

### Tests that passed by their dice
Founding draws random numbers, so it dealt every scripted test another run, and six then failed. We played each with other dice, on the commit before any of this too.

| Test | Failed before, with other dice | What it was |
| --- | ---: | --- |
| `TestShardsDoNotChaseIndexesThatAreStuckInTurn` | 4 of 4 | Six to eight moves, where its own run had three. Now [a known issue](bugs/shards-tour-disks-that-all-crawl.md), beside a test of the stalls that passes |
| `TestARegionIsEmptiedAndReturnedOverALongPath` | 3 of 4 | Partly the test, whose return could overtake its emptying. With that mended, 2+2+1 still fails with three dice of eight: the home region's nodes call their links slow for good, and are handed nothing. That is [mended too](bugs/a-region-change-waits-for-a-late-link.md) |
| `TestManyShardsTakeBetsOverAVeryThinLink` | 1 of 4 | Now 12 of 12, since each entry is 32 bytes longer. [A known issue](bugs/pairs-miss-the-limits.md) |
| `TestAStallEndsWhileItsFaultLasts`, one cell | 1 of 4 | The same known issue. Its test now plays seeds until one fails |
| `TestAStarvedOwnerBesideAStarvedRegionStopsNoShard` | It passed in 2 of 4 | It is expected to fail, and named three seeds. It now looks for one |
| The script `no-bid-against-a-winner` | 1 of 8 | Its cut ended before the votes that it speaks of were cast |

A test with one seed and a limit that was set from that seed's run measures little. We did not play the others with other dice.

## Bare replicas

The rest of this page is from before, when the simulator ran only the shard, lease, ledger and placement code. The seeds belong to the parent of the commit that names them.

The first search of 100,000 seeds took 6 min 32 s on eight cores: 272 simulated hours, 75 million calls and 396,720
elections. Two seeds failed. They are finding 12 and the last of the simulator's own errors.
With both mended, those two and 55,000 fresh seeds passed.

**On commit `fb6d69a`, seeds 1 to 100,000 passed with no violation:** 271 simulated hours, 76,723,644 calls and 395,579
elections. Four rented 8-core VMs each ran `homeward sim --seeds 25000 --from N`, in 52, 68, 76 and 56 s. Seed 42 gave the same
hash, `f5da466f72187e5c`, on two of them.

### Why it is built this way
- **The referee believes no cursor.** It decodes the stored batches itself, and holds each answer against what is synced
  on the simulated disks at that moment. Answering from the near side, and sparing the witness, were both added later and
  needed no change to it.
- **Each storm has only about a third of the kinds of fault,** and aims up to eleven of them at moments that last a few
  milliseconds: a bid, a vote, an admission, a handover, a change of members. We did not measure this against a storm that
  has everything; the counts of rare states that each search prints are the evidence that it gets there.
- **Every sync leaves a backup.** A disk image is immutable, so rolling back by one sync or to any earlier state is free.
- **Failures that last are a plot of their own.** A storm ends, so it forgives a cluster that makes no progress during it.
  Findings 7, 10 and 11 appeared only once one seed in six kept a single failure in place for ten seconds.

### Found in the core
| | Seed | What went wrong | Fix |
| --- | --- | --- | --- |
| 1 | 8993 | **With three seats, the witness forgot too much.** It dropped what three of four full replicas held, but three seats and the fourth replica are a majority. Had the other three died, acknowledged records would have been on no live disk. The run showed it as witnesses that elected each other for ever. | It forgets only what a majority of the voters holds without it: all four, beside three seats. While any one full replica is down, such a witness now keeps everything. |
| 2 | 8002 | **The same after a swap.** The witness forgot on the strength of the leaver's copy, and then made a majority with a newcomer that lagged. | A swap ends only once the newcomer holds the entry that began it. That [left out a silent newcomer](bugs/swap-onto-a-silent-newcomer.md). |
| 3 | 967 | **`durableIn` named the witness with stand-in switched off.** After a restart the index was ahead of the saved cursor, and the replica guessed. | It repeats an answer only once an owner has said how far is released. |
| 4 | 1092 | An owner that a swap had just removed proposed before its next tick. Raft refused, and the node stopped. | It steps down before it does anything else. |
| 5 | 7 | A voter with out-of-date members never reported to the new voter, so the election after a power cut waited for ever. | It answers anyone who asks. |
| 6 | 8965 | The longest log belonged to a node that knew it was swapped out. The others still needed its vote. Nobody could stand. | Reports say which change of members is committed. |
| 7 | 889 | A slow node stood for ever. Each bid failed, and won promises that kept the healthy replicas from standing. | A replica rests after its second setback. |
| 8 | 3125 | After a recovery the witness stepped down before it had vouched for anyone, and the operator had to recover again. | It leads until a majority is vouched for. |
| 9 | 537 | A seat that led could not start an empty fellow seat. | It seeds from its own base. |
| 10 | 1824, 3327 | An owner with a stopped clock never renewed, and won the shard back each time that it lost it. | Replicas compare the pace of their clocks. |
| 11 | 70882 | An owner whose clock ran ten times too fast gave up each lease at once, and stood again. No bet got in for ten seconds. | One that a majority disagrees with does not stand. |
| 12 | 19075 | After two swaps and old disks, the witness had the longest log, and the two full replicas did not know of each other. It saw no successor, and never stood. | It needs no successor to win an election by everyone. |
| 13 | 113359 | **After a recovery that gave records up, the old owner's cursors outlived its entries.** New entries at those indexes were answered as soon as they were committed, and `durableIn` could name the wrong sites. | Entering an epoch cuts the cursors back to what is committed. |
| 14 | 136811 | Two replicas were admitted by a grant that a later, shorter log replaced. They waited for an index that never came, and the witness led for ever. | A leader lengthens its log until they are vouched for. |

Findings 13 and 14 lay beyond a clean search of the first 100,000 seeds, so there are surely more at that rarity. With both
mended, seeds 1 to 204,000 passed on `f9bfb03`, in under 90 s on each of six 8-core machines.

No run has shown two records under one key, or a stale owner read, in the unchanged core.

Two first attempts failed. Resting for 600 ms, doubling each time, let two replicas behind one flapping link take turns
(7 elections in 10 s), so the rest is now a flat four seconds. And resting alone did nothing for a wrong clock, which timed
its own rest: 7 seeds of 60,000 still failed, up to 23 elections in 10 s, most of them with a clock that raced or stood still.

### Wrong in the simulator
Each of these reported a violation that was none.
- It took a witness that had led for a moment to be "the old region". It now goes by the last full replica to lead.
- It turned a lease into true time while the clock was frozen, and kept that after the clock was mended. It now reads the
  holder's own clock.
- The final audit failed on one `Unavailable`, although a fault's last messages can still cost an owner its lease. It now
  reads again, within ten seconds.
- The workload could reuse the key of a probe with other terms, so the probe got a conflict for ever. Probes have their own keys.
- Its operator typed `recover` while the old owner's lease was still running. It now waits three leases.
- It looked for a unanimous winner's grant on the disk, and a newer epoch had replaced the grant before it was written.
- It missed that the other region was late, when an owner released entries and handed over in one flush.

### A second reading of the changed checks
Someone who had made none of these changes asked of each whether it removed only a false alarm.
- **Six of the seven above did.** The operator's wait of three leases is what `homeward recover` itself sees to, and a
  hasty operator is still a fault of its own.
- **The audit's retry was too loose.** It forgave any `Unavailable`, even for a local read or from an owner that had kept
  its epoch. It now forgives only an owner that has lost the epoch.
- **Two scripts had weakened.** In `lost-appends` the witness's held copy outlived the drop, and answered the bet without
  the timer under test. The drop is now longer, and the first outcome is back. `late-votes` was retimed without showing
  that its candidate had stood, and now shows it. The other two regenerated scripts are stricter than they were.
- **`TestSeeds` is as strict.** It plays the old seeds and 1,600 more. By the Poisson distribution, a state that comes up in
  0.1% of seeds passed 33% of the time and now passes 5%. At 0.25% that is 63% and 56%, and at 0.7% it is 94% and 99.8%.
- **The model admits as the Go does, but the Go trims more.** `seedIndex` may name an earlier epoch's entry on this
  epoch's acknowledgements, and the model may not. We argue that this is safe. The entry is also committed, so every later
  owner has it and no holder replaces it. A holder that loses its disk is vouched for by an entry written after its
  acknowledgement, so later in the log, and has the bytes again by then. The simulator checks each trim against the disks.

### Planted bugs
`make mutants` builds the binary with one bug at a time, and searches from seed 1. The times are for the search alone, at
`a366188`, with six threads on a machine that was overloaded with other work.

| Planted bug | Caught by | Seed | Time |
| --- | --- | ---: | ---: |
| Answer before sync: acknowledge unsynced entries | answers are durable in two sites | 6 | 0.1 s |
| Release without the owner's disk | answers are durable in two sites | 15 | 0.2 s |
| Release with one site | answers are durable in two sites | 2 | 0.0 s |
| Release on any majority | answers are durable in two sites | 2 | 0.1 s |
| Let the witness stand in for a healthy region | progress once faults end | 2 | 0.0 s |
| Answer from the near side before the owner has synced | answers are durable in two sites | 23 | 5.9 s |
| Count a partner's copy without its word | no panic | 52 | 4.4 s |
| Vote during a promise | one lease at a time | 1 | 0.1 s |
| Count the lease from the reply | one lease at a time | 9486 | 126.9 s |
| Forget a promise in a restart | one lease at a time | 43 | 0.3 s |
| Vote before sync | epochs never go back | 48 | 0.2 s |
| Bid before sync | epochs never go back | 7 | 0.1 s |
| Skip vouching | the unvouched stay silent | 2 | 0.0 s |
| Rejoin before the vouching entry commits | the unvouched stay silent | 2 | 0.0 s |
| Vote again before catching up | the unvouched stay silent | 2 | 0.0 s |
| Elect by a majority of the unvouched | one owner per epoch | 55 | 0.4 s |
| Believe what a restarted replica acknowledged | progress once faults end | 15 | 8.2 s |
| Forget an abort | owner reads are linearizable | 2 | 0.0 s |
| Decide a forwarded retry again | one record per key | 2 | 0.0 s |
| Decide before the old epoch's records are applied | no panic | 3 | 0.1 s |
| Serve an owner read unconfirmed | owner reads are linearizable | 392 | 9.7 s |
| Serve an owner read ahead of entries in flight | owner reads are linearizable | 2 | 0.1 s |
| Lose the reads of an owner that steps down | progress once faults end | 3 | 0.1 s |
| Let the witness forget whatever is committed | the witness forgets only what is safe | 2 | 0.0 s |
| Keep an epoch in which nothing commits | bets resume under a lasting failure | 665 | 5.4 s |

"Forget a promise in a restart" survived 8,000 seeds at first. A restarted replica can vote only in an election by everyone,
and a live owner never votes, so that promise matters only when an operator gives up on an owner that is merely cut off.
The storm now has such an operator. "Believe what a restarted replica acknowledged" makes messages breed, and took 100 GB
before it was stopped by hand; a run now has a bound on its steps.

### A million seeds
Bugs had twice turned up just beyond a clean 100,000, so we spread seeds 1 to 1,000,000 over twenty machines (`c351c96`).
Each stopped at its first failure, and 890,000 were played. Four failed, and none of them lost a record.

| Seed | What happened | Change |
| --- | --- | --- |
| 69198, 337533 | North's links flapped. Its first replica lost two leases and rested, and then its second did the same: six elections in 10 s | A replica counts its neighbour's lost lease as a setback of its own. With only that, both pass |
| 400177 | A swap ended, and within 40 ms the owner, which alone knew that, lost its disk. The others still needed the leaver's vote, and it had retired. The shard waited for an operator | A shard is in place, and has every copy, only once its voters know of the last change |
| 533231 | A paused candidate woke, won a stale election by everyone, admitted a replica by its grant, and was deposed before it wrote that grant | Nobody is admitted by a grant until its owner has synced it |

The last two seeds take other paths since, so they do not show that their fixes work. The whole million was then played
again (`aa7539c`), and eight failed, again with no record lost.

| Seed | What happened | Change |
| --- | --- | --- |
| 53501, 123508, 420250, 985078 | The first fix had made things worse. With one node flapping in each region, all four rested, so rank chose the flapping one again | A neighbour's lost lease only uses up the setback that is free |
| 57698, 846878 | After a power cut in the middle of a swap, the witness led for ever. It waited for a majority to be vouched for, and they needed entries that it had forgotten | It steps down when an election by everyone would succeed |
| 480586 | The same, but the newcomer had been made a voter with an old log: a short log always counts as up to date | A newcomer must hold the entry that made it a learner |
| 557224 | After a recovery, the log grew by one entry a round trip toward the one that would vouch for a replica | It grows by doubling |

On the final code (`b146d87`) the million was played a third time: 763 million calls and 4.1 million elections. The first
980,304 seeds are clean. **Seed 980305 fails**, with six elections in 10.5 s under a lasting failure, where five are allowed. It is mended [below](#what-a-review-found-that-it-had-not).
All 25 planted bugs are still caught.

### What a review found that it had not
2027-01-04. A review of 0ee9350 got four wrong answers out of a core that had passed a million seeds. In each case the simulator knew
too much, or looked at too little.

| Wrong answer | Why no seed found it | Now |
| --- | --- | --- |
| [A second ledger](a-second-ledger.md) | It handed each node the true placement. A real node reads that from its own disk, which may be old | The rule no longer rests on placement. Spin gives a candidate a registry of any age |
| [`recover` lost a bet, or hung](a-second-ledger.md#recover) | Its disaster always destroyed the witness's disk too, and it never ran the command | The script `recover-a-stranded-witness`, and tests of the command on real processes |
| [`durableIn` named the witness wrongly](durable-in-both-regions.md#durablein-named-a-witness-that-never-had-the-record) | The referee took all below the witness's base as held | It goes by the entries that each disk was given |
| [A wrong clock judged deadlines](wall-clocks.md) | Clocks were out by a second at most, and no verdict was checked | They may be an hour out, and verdicts are held against true time |

**Seed 980305.** A candidate's report said that its vote was free. A rival counted on that vote, and made a bid that could not win but did
depose the winner. A candidate now reports its vote as taken. The script is `no-bid-against-a-winner`.

**The simulator now has an operator.** A bad disk and enough restarts make a shard wait for one. Once the faults have ended, this operator runs the
recovery that the status asks for, never with `--accept-loss`. The run fails if a shard asks when no voter's disk was ever bad or swapped.

## Twenty bugs, planted blind
2027-01-04. Someone who had read the production code, and none of the tests, wrote twenty harmful bugs, and fixed the list before running anything.
**At `997db8f`, `make test` caught 11 of the 20:** 2 of 7 in the node, 5 of 6 in storage, and 4 of 7 in the shard and its lease. Unit tests ran first
and caught eight, and the simulator caught three of the other twelve. The tests of real processes caught none of the last nine.

| Planted bug | Harm | First try | Test that was added |
| --- | --- | --- | --- |
| Number relayed calls from zero at each boot | A client gets another's record | `TestSeeds` | |
| Count the inbox's frames from boot | After 64 MiB the node hears nobody | **Survived** | `TestTheBoundOnFramesStartsAfreshWithEachTurn` |
| Never give a copy job's place back | After 64 jobs nothing is healed | **Survived** | `TestCopyJobsAreBoundedAndGiveTheirPlacesBack` |
| Confirm the registry by a read begun earlier | A token is judged by a stale registry | `TestAConfirmationServesAllWhoAskedBeforeItBeganAndNoOthers` | |
| Skip a change between two pages of the registry | A revocation is lost | **Survived** | `TestEveryChangeIsReadHoweverManyPagesThereAre` |
| Take a postponed restart during an outage | Shards wait for the dead region | **Survived** | `TestARestartThatCanWaitIsTakenOnlyWhileEveryNodeIsSound` |
| Lose the panic of the last worker | The node runs on past a broken invariant | **Survived** | `TestAPanicIsPassedOnEvenFromTheLastWorkerToEnd` |
| Trust a second sync of the last frame | A frame that is only in the page cache counts as durable | `TestAFailedWriteOrSyncIsFinal` | |
| Heal a hole with another epoch's entry | One replica has another ledger | `TestWithNoCopyToBeHadNothingIsGivenUp` | |
| Miss a link whose tag repeats across pages | A retry is decided again | The index's `TestConformance` | |
| Never unpin a run | Descriptors and disk run out | `TestAReaderOutlivesAMergeAndNotTheStore` | |
| Go on appending after a new manifest has failed | Confirmed writes are lost | `TestNothingIsAppendedAfterANewHeadFails` | |
| Count the queued writes from boot | After 2 GiB a sound disk is failed | **Survived** | `TestAQueueThatKeepsUpNeverFails` |
| Have an owner read wait only for what is committed | It misses an acknowledged bet | `TestSeeds` | |
| Answer a lookup again after it has expired | One call gets many answers | `TestADiskThatHangsCostsOneUndecidedAnswer` | |
| Keep a change of members that was replaced | Replicas disagree on the voters | `TestABootFindsTheUncommittedChangesOfMembers` | |
| Use old entries that were replaced after their read | A deposed owner's entries are sent or applied | **Survived** | `TestEntriesThatWereReplacedAfterTheirReadAreNotUsed` |
| Accept loss in shards that nobody was warned of | `recover` gives up records without a warning | **Survived** | `TestAReplicaAcceptsLossOnlyIfTheOperatorWasWarnedOfItsShard` |
| Answer from the near side before the owner has synced | `durableIn` is false | The script `commit-without-the-owners-disk` | |
| Count an old disk as intact in a recovery | `recover` loses records without `--accept-loss` | **Survived** | Two cases in `TestMandates` |

Each new test fails with its bug and passes without, and all twenty are in `make mutants`. Three of the eleven that were caught turned out to be
there already, or on their way. The harms are argued from the code: for the survivors, no run of a cluster has shown them.

**Why nine survived.** Four need more than any test does in one boot: 64 MiB of frames, 64 copy jobs, 2 GiB of writes, or 101 changes to the registry.
The simulator shrinks segments and runs, but not those bounds. Four lie beside a case that was tested: a panic, but not on the last
worker; entries replaced during a read, but not after it; `Permission.For`, but not its caller; a wiped disk in a recovery, but not an old one.
And nothing checked that a postponed restart waits. The new tests close these nine, so another blind twenty would be the only fair measure of the gain.

**A real defect.** Two of the nine full runs failed `TestFullDisksRefuseBetsUntilThereIsRoom`, for a reason that had nothing to do with their bugs. Replicas
learnt of a full disk at the next tick, and the node's status up to 100 ms later. So a bet was refused for a witness that still said it had room.
The status now changes in the same turn. With that fix alone added, both bugs passed all of `make test`, and they count as survivors.

**Closing the gaps by class.** Node, shard, host and store now count their queues, places and bytes (`Backlog`), and after each run every count
must return to zero. That takes 1% of a seed's time. It catches the three planted leaks by itself, at seeds 1, 1 and 33, and it found a small real one:
a replica that went dormant kept its chunks of old entries. For the rest, a throw-away tool made 3,400 mutants of node, shard, lease, host and store,
each of which forces one condition, drops one statement, or drops one side of a `min` or `max`. Each met its package's tests, and up to 30 of the scripts and
12 of the seeds that reach it. **36% survived.** Mostly a second guard hid the mistake from the referee, or it cost only time, or the parts had tests and the
wiring between them had none. So there are now table tests of one whole replica against scripted peers (`shard/rig_test.go`), of whole nodes
(`node/node_test.go`), and of every step of the store failing in turn. **12% survive now.** Read through, most of those change only a log line, speed, or a
check that another repeats. Neither figure is a rate for all of `make test`, and the tests were written with the survivors in view, so a blind trial is still the fair measure.

## A second blind twenty
2027-01-04. Another reader did the same, without sight of the tests or of the first list. **At `fd3b82a`, `make test` caught 14 of the 20:** 5 of 7 in the
node, 4 of 6 in storage, and 5 of 7 in the shard and its lease. Unit tests caught ten, and the simulator four.

That flatters the gain. Ten of the bugs turned out to be in the first twenty too, and all ten were caught, four of them by tests written for that very bug.
**Of the ten new ones, four were caught.** One of those was a leak of catch-up's places, which only the new counts noticed. The six survivors went through
the whole of `make test` two at a time, having passed their own package's tests alone.

| Survivor | Harm | Why it was missed | Test that was added |
| --- | --- | --- | --- |
| Wait for a command's caller that has given up | The node's loop blocks for good | No test gave up on a command | `TestACommandCanEndAfterItsCallerHasGivenUp` |
| Time leases by the wall clock | A step of the clock stalls the node, or stretches a lease | The simulator brings its own clock | `TestLeasesAreTimedByTheMonotonicClock` |
| Go on reading a damaged file that was replaced | A healed entry stays unreadable | The scrub found the bad sector, so no read had the file open | `TestReadsMoveToTheFileThatReplacesADamagedOne` |
| Count only the last of the queued writes | A stalled disk exhausts memory | The bound was tested with writes that each filled it | `TestSmallWritesAddUpToAQueueThatIsTooFarBehind` |
| End the lease with one voter's promise | Two leases overlap | In the unit tests, voters accepted the same round | `TestALeaseEndsWithTheMajoritysPromisesAndNotTheNewest` |
| Keep the progress of a learner that restarted | A move stalls for as long as the epoch lasts | It needs a learner that loses entries it has acknowledged | `TestALearnerThatRestartsOnAnEmptyDiskIsSentTheWholeLog` |

Each test fails with its bug and passes without, and the six are in `make mutants`. The harms are argued from the code. The clock's test only looks for
the monotonic reading in the driver's starting time: no test steps the clock of a real process.

## With funds and the archive
**One round trip.** The referee required every funded bet to follow a released debit. It now also allows a debit that comes just before its bet in the same entry.
A bet that is sent ahead needed no exception. In `funds.pml`, `ONE_SHARD` interleaves the two logs, and the rule breaks a property as soon as they can be released or lost apart.

**A miss.** A close that overtook the repair after a salvage had rebuildable bets refunded, and no seed said so: a refund balances the books, and no trader closed those markets.
Now traders do, and a lost bet must come back if, and only if, its market was open or suspended in what the salvage kept. The first script of that found that
a shard with no funded record took one refused question for a stopped shard, which is mended. It also showed that a bet whose `Settle` never arrived is aborted, and that
a congested path sheds those. That stands, and [the manual](../docs/after-a-loss.md#reconciling) says so.

**All 218 planted bugs are caught:** 118 by seeds, none later than seed 441, and 100 by the tests that they name. A first hunt of 201 gave each 300 seeds, and 18 survived.
Twelve of those were caught by tests that existed. Three were the same as bugs that such tests catch, and have gone. These three needed a test of their own:

| Planted bug | Test |
| --- | --- |
| Stamp with the newest entry's epoch | `TestAStampCoversOnlyWhatItsReplicaHasApplied` |
| Start a debit's three seconds again under each owner | The script `funds-nothing-is-stranded`. Another script, which is about something else, failed too |
| Count the lease from the reply | `TestALeaseRunsFromItsRenewalAndNotFromTheAnswers`. Our first try passed with the bug, since the owner's own promise bounds the newest round |

A seed that catches a bug is luck: "Judge deadlines by any clock" fell to seed 157, and a few commits later survived 1,000. It now names a script.
"Debit a bet whose record is in flight" costs only a needless debit and its refund, as far as we can tell, so a script pins that too.

**The time of `make test`.** Its tests had grown from 431 s of CPU at `ccb1f64` to 515 s, of which the simulator's took 215 s and those of real processes 153 s.
Collecting garbage at 400% and replaying 4 seeds of the 20 took the simulator's to 130–150 s; we did not time the two apart. Six slow tests and 50 more seeds are left to `make test-long`.
On two cores of a busy machine, with everything compiled, it then took 231 s, and `ccb1f64` took 256 s. Each was run once.

## The last searches, with protocol 14
Each search drew its seeds from the clock, in runs of 1,000. The last two builds have the final core.

| Build | Fresh seeds | Failed |
| --- | ---: | --- |
| `afabfe13` | 8,335 | 17995835340230: [`status` blamed the links](bugs/status-blames-links-for-a-missing-address.md). Mended |
| `47b414d5` | 5,000 | None |
| `748914c9` | 4,000 | None |
| `1d40bb76` | 6,000 | 17995859065235: [a shard came home 71 ms late](bugs/a-return-waits-for-another-shards-owner.md). Mended below |
| `90fadcd9` | 80,407 | 17995871610401: [a replaced founder asked for a recovery](bugs/a-replaced-founder-asks-for-a-recovery.md). Mended below. And the three below |

That is 103,742, and 86,407 of them had the final core. An earlier failure, 17995800001458, was [the referee's](bugs/an-operator-is-asked-for-too-soon.md).

Three more failed at the very end. [All were mended later](#the-six-seeds-of-88e2db18).

- **17995899930374, *disks hold only what was written*, is the checker's fault.** A disk goes back to before its replica existed, and then forward to a later copy. `diskview` kept what it had last seen of that shard's volumes, found no file changed, and so left the packed entries empty.
  A fresh look at the same disk has the entry's 44 bytes. `Look` should forget the volumes of a shard that the log no longer has.
- **17995895710893, *progress once faults end*.** After 10 s north-2 still follows north-3, with the whole log. Not traced.
- **17995903460667, *doing as status says brings every shard back*.** `status` goes on saying that a salvage is not finished. Not traced.

**All 269 planted bugs are caught** at `774559df`: 129 by seeds, none later than seed 207, and 140 by the tests that they name. No pattern was stale. That took 32 minutes on six busy cores, in three parts at once.
A run at `afabfe13` was ended when the referee changed, and had missed none of its first 16.
After the core's last change, at `1d40bb76`, we planted only the 64 that name a test of the simulator, of `replica` or of `peers`. All were caught.

## What it does not cover
- The gateway, the feed, and real connections, goroutines and timers.
- Two background tasks at the same moment, or a turn in the middle of one.
- A slow disk on most voters, or a thin link, as a failure that lasts. They occur only within storms, because fixed time-outs can then defeat every election.
- Load. A run has a few thousand calls, so only full disks and slow turns make a node refuse any.
- Old disks that nobody can notice, and so a second ledger within a generation.
- Disks of an earlier release, and restores.
- A salvage from a disk with rot that no peer can heal.
- The exhaustive model found holes in elections that need several rare steps in a row. Some 70,000 seeds had passed over them.

## The six seeds of `88e2db18`
Each was traced on that commit, and all six pass there with these fixes and no others. The draw and the referee's rules are unchanged.

| Seed | Cause |
| --- | --- |
| 17995903460667 | [`status` advised a salvage on one site](bugs/status-advises-a-salvage-on-one-site.md) |
| 88200007053 | [`status` missed a generation that had gone](bugs/status-misses-a-generation-that-has-gone.md) |
| 17995899930374 | [The referee did not read volumes again](bugs/the-referee-forgets-to-read-volumes.md) |
| 17995871610401 | [An empty founder ignored the witness](bugs/a-replaced-founder-asks-for-a-recovery.md) |
| 17995895710893 | [A swap counted as a setback](bugs/a-swap-counts-as-a-setback.md) |
| 17995859065235 | [A lost append waited for a second probe](bugs/a-lost-append-waits-for-a-second-probe.md) |

**A seed that passes proves little,** since a fix may deal it anew long before its failure. So compare the two `--verbose` runs, and confine the fix to the failing moment if they part earlier. Our first fix for the last seed was exposed in that way.
