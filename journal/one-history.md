# One history under one name

**This stands.** It replaces eras, landmarks, reseating, rival registries, setting a parted log aside, and letters of introduction.

- **Decision.** A generation names one history, and within one nothing committed is given up. Loss is accepted by one plan, made in one place. The log is a hash chain.
- **What settled it.** Known issues had gone from 17 to 25 to 34 while we added guards. By keyword, 41 of the 65 mended bugs that lost data or gave a wrong answer were in that machinery.
- **Price.** A node that was given up must be emptied. Sound shards stop during a salvage. Tokens are made again. Each entry has 32 more bytes. The upgrade takes one stop.

## The problem
`recover --accept-loss` let each of 48 shards elect an owner from whatever was left, under the same cluster name. A node that it gave up could return with its disk, after any number of
recoveries that knew nothing of each other. Everything listed above existed to tell those histories apart afterwards, in the election, the append, the witness's trim, the healer, the index, the registry,
the cursor and the backup. Each was a guess from partial evidence, and each fix showed the next case.

## Options
| | Built | Outcome |
| --- | --- | --- |
| More guards | For three rounds | See above |
| Delete eras, and keep `--accept-loss` | No | Two owners can share an epoch |
| Delete eras, and keep only the lossless `recover` as it was | As a model | **Loses bets.** A wiped voter's forgotten vote elects a candidate in a higher epoch, while the recovery's grant lets that voter help commit. 900 seeds had passed that way |
| No loss at all without a backup | No | An operator with one good region would wait for a restore, and lose everything since the backup |
| A generation, and a salvage in place | Yes | Chosen |

## Choices within it
**The hash is in the entry's data.** The other place was a field of the segment's record. In the data, the segments, the healer, the scrubber, backups and the simulator's disk needed no change, and
Raft carries it for us. The cost is that Raft opens an epoch with an empty entry, which we fill in before it is stored. A test pins that.

**An old entry's hash leaves out the cluster's id.** With the id in it, a restored cluster, which has another id, could not check the first chained link. So a cursor at an old entry still checks the id itself.

**No turn reads the disk for a hash.** The state has the hash at the commit index and at the base, and memory has all from there on. Two things need an older one: a trim point while a region
lags, and the check of a restarted witness. Both ask for a read, and go on meanwhile with an earlier place. We considered putting the hash in every acknowledgement, which is 32 bytes in
18,000 messages a second, for a case that is rare. Hashes in the segments' footers would have changed that format, and still needed a read.

**Votes and acknowledgements carry no hash.** The chain is checked where data moves. To be vouched for, a full replica must link the entry that names its boot to its own log, so it cannot
pass a fork. A witness skips, so the owner shows it the hash at its commit index. A vote for a candidate of another ledger changes no log, and the first append stops the voter.

**The generation is in each packet, and not in the handshake.** An empty disk takes a generation while its connections are up. With the handshake it would have had to redial, and a frame could have crossed in between.
It costs 9 bytes a packet. The simulator gets the rule for free, since it runs the same code.

**The plan is kept in the log,** as the state of a shard that does not exist. A file of its own could be lost or rolled back apart from the log, and each such pair would have been a case. In the log it is
ordered with the replicas' writes, so "before it saves anything else" needs no wait.

**Replicas enter a generation as they boot.** Applying a plan is one write and a restart. Doing it in a running node would have meant resetting the ledger's draft, the registry, the routes and the gateway's tokens.

**The first election is an ordinary one.** We first meant to give each replica a standing permission to recover without the dead seats. But a region that is put back to just after the salvage would
have that permission again. So the command passes on a normal `recover`, which lapses.

**Letters of introduction went.** An empty disk now takes its registry only from an owner, which ends the harm in believing an old letter. A caller with a good certificate, under a name that the reader
has never known, now introduces itself. We first believed no name that the reader had as removed. The outside check then stalled a safe majority, with a witness whose name
was used again during a cut. Such a name is now believed under a certificate that was issued after the removal. That compares the operator's clock with an owner's: a slow one only brings the stall back.

**A dead newcomer.** Waiting for silent newcomers protects against old disks in every site only if the newcomers could have run the shard by themselves. So the wait is now unbounded only then.
The script in which all the old voters are put back still elects nobody.

**Control messages stay hand-written.** With the gates gone, those that no beat sends are about 80 lines. Protobuf would have added more than that, and a field that an old node ignores in a vote needs a gate anyway.
The new ones, the plan and the steps of a salvage, are JSON.

## What it costs
Three runs each, in turns, on a 32-core machine that ran nothing else: `drill peak --duration 12s`, and `drill region-loss --duration 22s --fault-at 5s --outage 10s`.
The host was short of CPU in the second run of `b8e9e12d` and the third of `ccb1f64`.

| | `ccb1f64` | `b8e9e12d` |
| --- | --- | --- |
| The peak: p50, ms | 47.8, 47.3, 50.4 | 47.3, 47.4, 48.4 |
| p99.9, ms | 62, 57, 96 | 58, 60, 61 |
| CPU seconds a million bets | 77, 66, 82 | 66, 71, 79 |
| Bytes on disk a bet | 74.8, 74.9, 74.8 | 77.7, 77.7, 77.8 |
| A region's loss: recovery, s | 0.36, 0.39, 0.39 | 0.41, 0.49, 0.40 |
| p99.9 around the loss, ms | 354, 374, 382 | 390, 462, 370 |
| Markets that stay: p99 in the worst second, ms | 179, 180, 180 | 180, 209, 177 |

The chain costs 3 bytes a bet at the peak, and no CPU that these runs can show. Recovery may be about 20 ms slower, which three runs do not settle.

Other faults at the peak, by `drill --trace` and `--faults`, likewise in turns, in ms. For a cut it is the p99 of the markets that stay, and for a slow part the worst second's p99 from 3 s after each fault:

| | Limit | `ccb1f64` | `4f2bb79e` |
| --- | --- | --- | --- |
| A region is cut off | 250 | 213, 186, 189 | 201, 194, 206 |
| It is cut off twice | 250 | 198, 188, 198 | 210, 227, 204 |
| One node is slow after another | 400 | 126, 124, 128 | 128, 147, 160 |
| A region is slow | 400 | 196, 192, 192 | 195, 198, 210 |

Every median is higher, by 6 to 21 ms, and three are outside the old range. We have not traced that.

## What we got wrong
- **"The highest epoch, then index" can cut an answered bet.** Spin found it within minutes: it is figure 8 of the Raft paper, with the winning logs lost. The plan now takes the highest log that has every entry which
  some disk knows to be committed. If no disk knows, the entry may still be cut, and is then exported.
- **A witness that restarted at the plan's end** passed for a copy of entries that one disk alone had held, so a retry was answered from one copy. Seeds 71 and 109 showed it. It now restarts where both regions last had the log.
- **A recovery's candidate must be intact,** since an owner counts its own copy. The design had only said that of the voters for whom the grant vouches. Spin loses an entry without it.
- **`recover` went on past proof of a loss.** A tester put two sites on old disks and damaged the third. That node was given up, but ran, and knew of committed entries that the winner lacked. Now no such election is held
  while any replica that answers knows more. It only withholds an election, so the models are unchanged.
- **One rotten entry in a witness's tail stopped every shard for good.** The tail was first read after the plan had been saved, and each later run made the same plan. It is now read before, and the log ends short of the rot.
- **"Run it again" could give up a node that the first run had kept.** If one died before any had begun the plan, `status` listed it in `--without`, and the new plan lost its shards. It now says to bring such a node back first, and what may be lost.
- **`status` took a generation for a ledger.** An empty node that had begun a salvage, while the only full one had not, made `status` advise giving that one up, and every bet with it. A node now counts only if it holds entries.
- **A second salvage brought back a tail that the first had cut off.** Seed 2027011437341 lost the kept log before Raft had replaced a deposed owner's tail, which was then the best log left. The operator had been handed
  those records as lost. A plan now names the first entry of each such tail, and no replica offers it again. Truncating it at boot would be simpler, but the log can only replace entries, and has none to put there.
- **An empty node took itself for an upgraded one.** Told that its disk was old, it saved its replicas' states, and crashed before it had a plan. Any state without a plan passed for an earlier release's, so its peers
  refused it for good (seed 1799420458169, before later changes dealt it anew). Only a state in the old format now counts.
- **`status --json` gave scripts the step for when silent nodes are lost,** where the printed advice was first to bring them back. A script that obeyed it lost 61 of 122 bets. That step is now `if_lost`.
- We first let a run of the index stand whenever the log before its rotten end was chained. An existing test showed that this keeps a run of another ledger whose election lies inside the hole. Such a run is dropped, and so replayed. That stops a shard whose first record after an election has rotted in every copy, which landmarks had prevented.
  We tried keeping 48 bits of the epoch's grant in each run instead (`0d2300c8`), and took it out: two forks had the same grant, and a tester had one key accepted twice. It took every site rolled back, an index of the other fork, and rot in its last entry.
  The cause was that two forks could share the first entries of an epoch. An epoch's first entry now names its owner's boot, which is random, so forks part there. Each run keeps 48 bits of that entry.

## When to decide again
Each entry carries its whole hash on the wire, which is over a quarter of an append with one bet, and [costs bets on the thinnest links](bugs/pairs-miss-the-limits.md). A follower computes the hash anyway, so 8 bytes of the last one
would do for each append, except where a witness starts after a gap. That is not built.

If operators find that they salvage often enough for the stop of sound shards to hurt, plan by shard. If old disks in two sites turn out to be common, have `recover` check the archive's heads.
