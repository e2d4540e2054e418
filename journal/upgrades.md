# Upgrades with no stop

2027-01-05. The negotiation stands. The gates of protocols 6 to 11 went with [one stop](one-stop.md).

- **Decision:** a build speaks a range of protocol versions, and the registry holds the one in force. The nodes raise it by themselves once every member speaks a newer one.
  Nodes no longer have to agree on the lease.
- **The number:** at the peak, p99.9 was 114 to 126 ms through an upgrade across two protocols, and 124 to 126 ms through a change of the lease and back. No bet took over 232 ms.
- **Price:** once the last node is upgraded there is no way back. Every new frame or record needs a gate, and its old form a reader for good.

## The problem
The handshake refused a peer with any other version of the protocol, or any other lease. So nearly every release, and every change of the lease, needed the whole cluster stopped.
And `node restart --all` learnt of trouble as it went: it found a typo on the fifth host after restarting four, and waited for ever for a node that was down.

## Where the version lives
Only the last was built.

| Option | Why not |
| --- | --- |
| Each link agrees on its own | An entry that is written once is copied to every replica, and frames pass through third nodes. What matters is the oldest node anywhere |
| Each shard's log holds one | Exact, but the gateway would have to know each shard's, and a shard can move to any node |
| A setting, as in older Kafka | Two rolling restarts for each upgrade, and nothing stops the second from coming too soon |
| The registry, raised by a command | It keeps the way back open for as long as one likes. But whoever restarts nodes by other means never runs the command, and never gets the feature |
| **The registry, raised by the nodes** | |

An operator who wants the way back open leaves one node on the old release, which needs no setting. A new cluster must not begin with its features off for the first seconds,
so `init` writes `first_protocol`.

**The gate is asked once, at the entrance, and all else follows the data.** Nodes hear of a raise at different moments, so nothing that a replica applies may depend on it. Readers accept both forms at all times.

**One race is left open, and is safe.** A node can be put back to the old release between another's look and the raise. It is then too old, like any other that is started so.
It exits if its files know the version, or when gossip tells it. Its peers cut its connections at their next heartbeat, and refuse new ones. If an entry reaches it first, it stops at the form that it cannot read.

## The lease
Renewals already said how long a promise they asked for, since [leases grow](slow-is-not-dead.md). So our first guess was that the check in the handshake could simply go. That was wrong in one case.

A voter forgets its promises when it restarts. In an ordinary election that is harmless: it votes only after a newer renewal has bound it again. A recovery has no such renewal, so the voter waits
for the longer of its own lease and the 2 s to which a lease can grow. But the setting goes up to a minute. An owner with 10 s, cut off from voters that restarted with 200 ms, still had 6.7 s of its lease
when they elected another (`lease-is-shortened.txt`). No answer rests on the lease, but the promise that ownership moves only after it has expired did.

| Option | |
| --- | --- |
| Save the longest promise before making it | A new field on disk, and a sync before a renewal is accepted |
| Wait a minute before any recovery | A minute more of outage, for a setting that hardly anybody has |
| Forbid leases over 2 s | It would refuse configurations that work today |
| **An owner relies on no promise for more than 2 s** (built) | One line. Voters stay patient for the whole setting, so a long lease still keeps a paused owner in place. It only has to renew before it decides again |

Storms in the simulator now restart nodes with half the lease, and with 3 s.

## How it is tested
CI has no earlier release, and a binary cannot be committed. So the test builds this commit without its later versions, and the decoders then refuse their forms.
CI upgrades from each older version to the newest. That is a stand-in: it cannot show
a change that nobody thought to gate. The steps of [a release](../CONTRIBUTING.md#making-a-release) therefore include the drill from the real release before. With the gate planted always open, the test fails.

The disks and a backup of `26e6541` are in the tests beside those of `0ee9350`. By hand, a cluster of that build was stopped and started with the new one, and raised its protocol within 8 s.

## At the peak
Three clusters side by side on rented VMs, sharing none: three 4-core machines a region, a 2-core witness and a load machine each, with 35 and 50 ms added outside Homeward, and packets of 1,500 bytes.
The new build was `aafa775`, with one more line of progress. The old one was the same source with `4b5648c` reverted, so it has no code for the asker's name in a record.

    homeward load --duration 70s --suspensions 20 --resolves 0.001 &    # Then the new program, and:
    homeward node restart --all
    homeward load --duration 125s &                                     # Then a lease of 3 s, and again of 200 ms, each with:
    homeward node restart --all

| | Each restart of seven nodes | p50, ms | p99, ms | p99.9, ms | p99.9 in the worst second, ms |
| --- | --- | --- | --- | --- | --- |
| From protocol 6 to 7 | 39 s | 47 | 56, 59, 58 | 126, 125, 114 | 198, 169, 158 |
| The lease, up and down | 39 to 41 s | 47 | 59, 62, 69 | 125, 124, 126 | 171, 228, 174 |

The percentiles are over the whole load, of which the restarts took three fifths. All six audits passed. `homeward drill rolling-upgrade --from PROGRAM` and `homeward drill lease-change` do the same on one machine.

## Decide again if
- two features that are independent must ship in one release, and one be held back;
- an operator needs to go back after the raise, which would take a restore today.
