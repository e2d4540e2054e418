# Ownership: leases over Raft, and one cure for every bad disk

2027-01-04. **Partly overtaken** by [the failover](failover.md), [the shorter lease](lease-length.md) and [one view of each peer](one-view.md).

- **Decision.** Each shard has a lease of our own over a log that Raft copies. Every boot is suspect until a majority vouches for it.
  Failing that, an election needs every voter, with none known to have lost data, or else an operator.
- **The number.** 24 leases move when a region dies, instead of 100,000.
- **Price.** Homeward waits where a system that trusts its disks would go on: after a restart during a region's outage, and
  after [a bad disk and a power cut](a-second-ledger.md).

## The problem

One owner at a time for each of 200,000 markets, a takeover in about a second, and no wrong answer when a clock freezes
or a disk comes back old.

## Shards, not markets

A lease for each market would have the witness arbitrate 100,000 handovers at once. A lease for each of 24 shards makes
that 24, whatever the number of markets, and lets many markets share an entry. The price is that a hot market shares
its owner with a twenty-fourth of its region's markets.

## Raft copies the log, and does nothing else

Repairing logs after a change of owner is subtle and solved, so it comes from etcd's library. Its elections are not
what we need: they run on random timers, know nothing of regions, and accept any majority. The design notes that we
started from list two dozen traps, and about half come from steering the library's own pre-votes, leases, heartbeats and
transfers. So we use none of those. Bids, votes and renewals are our own messages. Raft is shown a bid only when we
have decided to grant it, and votes only when they make a mandate. The wire format has no way to say "snapshot",
"proposal" or "transfer".

Instead of pre-votes, replicas exchange reports while they wait for their promises to run out. That time is idle
anyway, so the election itself is one round trip to the witness, and the grant is another.

## Calls wait where they arrive

The obvious way to serve a bet away from its owner is a remote call: forward, wait, relay the reply. Then a failover
must find and retry every such call, and there are two ways to be answered. Here a call waits at the replica that
received it, and is answered when that replica applies a record with its key. The owner never replies. A failover is
"send the waiting calls again", and an answer cannot show anything that is not in the released log.

## Bad disks: where we left the design notes

The notes give three mechanisms. A restarted replica is vouched for through the log. A disk found empty, damaged or old
takes a new replica id, rejoins as a learner and is swapped in by a joint change of members. And `recover` syncs a
permanent ban on the lost ids.

Working through why vouching is safe showed that it never uses how old the disk is:

- *A forgotten vote.* The bid was made before the restart, so the candidate's log lacks the vouching entry. That entry is
  on a majority of the others. Any majority for the bid includes one of them, which either voted first, and then would
  have refused the entry, or refuses the vote.
- *A forgotten acknowledgement.* Whatever it could still commit is in the log of the owner that vouched, before the
  vouching entry. The replica does not vote until it has synced that far.

So an empty disk needs nothing more, and replica ids never change. Losing a region's disks then involves no change of
members at all, at the very moment when we would least like to make 48 of them. Two small things were needed. The owner
must make Raft forget what the earlier boot acknowledged. And a voter never grants the same epoch twice, even to the
same node, since that node may have forgotten winning it.

Marks and incarnations remain, to *notice* a bad disk. A replica known to have lost data is amnesiac until it is vouched
for, and an election by all voters fails if any of them is. At first it failed only if the amnesiacs were a majority, and that
allowed [a second ledger](a-second-ledger.md).

`recover` became a permission to elect without the named nodes, good until the shard takes bets again. Voters never
shrink, and a node that was given up on may come back. The epoch jumps to the wall clock's milliseconds, in case those
nodes began epochs that nobody left remembers. If one comes back with committed entries that the cluster went on without, it
finds that out at the first append, sets its data aside, and rebuilds. There are two costs, against a permanent ban. If a
survivor restarts again during the same outage, the operator must type the command again; we think that giving up data should
be a decision each time. And repeated recoveries lean on the wall clock, so a node given up on should be wiped before it returns.
*Since replaced:* the jump [used epochs twice with every clock right](bugs/recoveries-share-an-epoch.md). It is now a random draw, and no disk is wiped.

## What the model found

The argument above was right about vouching, and we were wrong three times around it. The simulator missed all three.

- **An election by everyone lost bets with a single old disk.** A candidate froze after one vote. The others elected an owner
  and took bets. One of them restarted on an old disk, and then gave the frozen bid its last vote. We had assumed that all a
  voter forgot is older than the bid. Such a bid now ends if any voter's boot changes.
- **A late report from an owner's earlier boot** freed a voter from its promise to the present one. Promises now name the boot.
- **Two recoveries began the same epoch,** when the jump was to the next million.

## Considered, and refused

A more general election rule: accept any votes that still make a majority after discarding the unvouched voters of any
one site. It is safe if old disks lie in one site at a time, and would elect in some cases where we now wait, such as one
node dead and one restarted in each region. But it leans on the fault model with no slack: two rolled-back disks in
different sites would lose bets silently, where the present rule waits.
