# One stop

2027-01-08. This stands. It replaces the gates of protocols 6 to 11, and keeps [the negotiation of versions](upgrades.md).

- **Decision:** protocol 12 speaks with no earlier one. The upgrade to it stops the whole cluster once, and rewrites nothing.
- **The number:** at 60,000 bets a second, a real `ccb1f64` cluster was down for 2.7 to 3.5 s. The target was 15.
- **Price:** bets are undecided for those seconds, every node must start before the first election, and only a backup leads back.

## The problem

Six versions had 22 further named gates between them. To work beside `ccb1f64`, a node would have had to keep those, and also eras, landmarks and rival registries, which
are what generations and the chain replace. The gates had bugs of their own, such as [three changes that shared a protocol](bugs/three-changes-shared-a-protocol.md).

## The options

| Option | Built | Verdict |
| --- | --- | --- |
| A seventh gate | No | Both designs would live in one node, and each pair of their rules could meet |
| Back up, and restore into a new cluster | It exists | It takes minutes on a large ledger, new tokens, and a halt |
| Stop, and start the new program on the same disks | Yes | A power cut is a covered fault already, so the start needed no new rule |

The old test's "older releases" were this commit with its later versions left out, and so shared all of its bugs. The new one builds `ccb1f64` from the history. A checkout with no
history skips it, and still opens the recorded disks and backups of four releases.

## Measured

`homeward dev` of `ccb1f64`, with its defaults: 3+3+1 nodes, 48 shards, 35 ms between the regions. Its own `homeward load --duration 30s` sent the peak. About 15 s in, after a backup and an export,
`dev` got SIGTERM, and the new `dev` was started on its folder. All ran on 16 cores of a VM whose other work loaded it heavily, so the times are noisy.

| Run | Stop | Start, until every shard had an owner | p99.9 of all bets | Bets, all answered |
| --- | --- | --- | --- | --- |
| 1 | 1.5 s | 1.4 s | 2.90 s | 1,800,258 |
| 2 | 1.5 s | 1.2 s | 2.83 s | 1,801,606 |
| 3 | 1.5 s | 2.0 s | 3.16 s | 1,798,454 |

The old `homeward audit` passed in runs 2 and 3. In run 1 we kept too little of its output to say. Each time the old export and the old backup carried on, and ended with the same number of records as each other. The ledger held only 900,000 records at the stop. A start replays from each index's last checkpoint,
so a larger one should add little, but that was not measured.

## When to decide again

If a release needs a change so small that one gate covers it. [CONTRIBUTING.md](../CONTRIBUTING.md#changing-what-nodes-send-or-store) keeps both ways open.
