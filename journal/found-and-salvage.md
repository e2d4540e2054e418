# The operator's side of found and salvage

**Stands.** The status names one next step, as a typed value, and `salvage` is the only command that can give up a bet.
The survey's planning fell from 1,039 lines to 748, generations included, since it no longer predicts which of several histories an election would keep.
The price is two tokens in `cluster.json`, and one more command for a new cluster.

## The problem

`recover --accept-loss` ran one election for each shard, and the survey had to foretell each: which log would win, which would be set aside, and what that would cost other shards.
It learnt some of that by matching the English of a replica's status, such as `gave up in a recovery that was cut short`. A new wording silently changed what counted as safe.

## What the survey decides now

One question for each stopped shard: could a recovery lose a record? It could if most voters have lost their data or are silent, if some node knows of a committed entry that no voter has,
if an entry is damaged in every copy, or if a replica that hears everyone says so. The nodes enforce the same rule, so a survey that is too hopeful costs a wait and not a bet.

The advice then takes the mildest step that would work: wait, make room, recover, start nodes empty, salvage, restore. It is a `Remedy`, which the simulator's operator follows to the letter.

## Where the new token goes

The cluster keeps only a token's hash, which is in the plan. None of these but the last was built.

| Option | Fails when |
| --- | --- |
| Write it to `cluster.json` after the nodes apply the plan | The command dies between the two. Nobody has the token |
| Write it there before | The command dies, or another run wins. The old token is gone, and the old generation goes on |
| Put no token in the plan, and make one afterwards with the operator's | The operator's has been revoked, as a careful operator may do |
| Hold it in a file named for the generation, and adopt it afterwards | It does not. Runs that race each have their own file |

A survey offers each node the file's token, the operator's, and every held one, until one is accepted. So `status` sees a cluster that is half way between two generations, and says to run the command again.

## Wrong guesses

- **The survey first counted every voter's log** as one that a recovery could keep. But no election takes the log of a voter that has lost its data. With one disk damaged and the witness's put back, `recover` gave up
  entries which the damaged node still knew to be committed. It now refuses, and a salvage keeps that log. `TestTheLogOfAVoterThatHasLostItsDataMakesNoRecoverySafe` plays it.
- **"Verified through" first came from each ledger.** After a restart a ledger has applied only up to its saved commit index, so sound disks showed an early time, or none. The nodes now read the end of the log.
- **One time stood for all shards.** `recover` gave the newest, which hid shards whose disks were old. A salvage gave the oldest, but passed over shards that kept nothing. Now `recover` lists each, and a shard with no record is named.
- **The latest generation was always the one to keep.** When only the witness was left of it, the status said to empty the region that held the last ledger. It now says to empty the witness, and salvage again.

## Which generation is the cluster?

Nodes of several may answer. One that descends from another wins. Of two that know nothing of each other, the one that accepts the file's token wins, since that is the one that this operator made.
A node of any other counts as silent, so its longer log or newer list of members misleads nothing.

## What the commands claim

No command can tell that every disk in reach is old. So `recover` and `salvage` give the time through which the disks are verified, and `status` says only that no node knows of a lost bet.
A salvage is verified through its quietest shard's newest record. That understates, since a quiet shard may have taken nothing later, so the latest shard's time is given too.

## Decide again if

Something outside the nodes, such as an archive, keeps the ledger's newest places. A command could then compare, and say more.
