# Faults on separate machines

The drills run on one machine, where a killed process keeps its page cache. They cannot show that an answer waited for
a real sync, or that a region can be rebuilt on machines that have never seen the cluster. So we did both on rented VMs.

**In eleven runs and 19.3 million requests, nothing acknowledged was missing, nothing went unanswered, and every audit
passed.** While a safe majority was left, no bet waited more than 1.9 s. No run was left out.

## The setting
- **Machines.** Three rented VMs in each region and one or three at the witness, each with 2 cores (AMD EPYC) and 8 GiB.
  The load came from another, with 8 cores and no delay to any site.
- **Network.** Round trips of 35 ms between the regions and 50 ms to the witness, added outside Homeward.
- **Load.** 15,000 bets a second, 5 in 12 on one market and half entering away from home, with 1,000 reads and 20
  suspensions a second. One bet in 100 raced a resolve. Healthy, with one witness node, p50 was 41 ms and p99 about 55 ms.
- **Power loss** ends the process without closing its connections, and drops the writes that it had not synced. The
  machine then resets whoever calls it. Where a fault is *silent*, we cut its network first, so nobody is told.
- **Commits.** Each run had a fresh cluster. All but the last were made on `d853bbc`, and again on `44070dd`, which
  drives the replicas from one loop and spares the witness most entries.

A **stall** below is the longest that any one bet waited for its final answer, from when it was due.

## Power loss
One run of 110 s on each commit, with 1,782,659 and 1,781,233 requests. The faults came in this order.

| Power lost by | For | Stall, `d853bbc` | Stall, `44070dd` |
| --- | --- | --- | --- |
| north-1, silently | 7 s | 0.79 s | 0.70 s |
| North, silently | 10 s | 1.08 s | 0.88 s |
| South | 7 s | 1.40 s | 0.81 s |
| All three sites, within half a second | under 1 s | 1.90 s | 2.02 s |
| All three sites again, 18 s later | under 1 s | 1.92 s | 2.00 s |

The last two rows include the time for which the machines were down. No operator was needed.

## Both regions lost, one after the other
North was cut off and its machines were destroyed. 110 s later three new ones started, with the configuration and
their credentials, and no data. Once `homeward status` said that every shard had every copy, South was lost for good.
The audit then read North alone, so every record that it found was on a machine that did not exist when the run began.

| | `d853bbc` | `44070dd` |
| --- | --- | --- |
| Requests | 3,566,258 | 2,918,477 |
| Stall when North was cut off | 0.92 s | 1.14 s |
| From empty to every copy, about 1.9 million records, under load | 6 s | 7 s |
| Bets that waited over 0.3 s meanwhile | none | none |
| How South was lost | silent power loss, 36 s later | machines destroyed, within a second |
| Stall when South was lost | 1.11 s | 1.16 s |

## North dead, and then a node of South
**With three witness nodes,** bets resumed by themselves each time. The runs had 1,620,675 and 1,622,038 requests.

| Fault, with North down throughout | Stall, `d853bbc` | Stall, `44070dd` |
| --- | --- | --- |
| North loses power, silently | 0.92 s | 0.93 s |
| south-1 loses power, and returns 8 s later | 0.81 s | 0.74 s |
| south-2 is killed, and restarted at once | 0.85 s | 0.82 s |
| south-3 loses power silently, and returns 8 s later | 1.39 s | 0.85 s |
| witness-1 loses power, and returns 4 s later | under 0.3 s | under 0.3 s |

**With one witness node,** south-1 lost power and was back in 2 s. The 16 shards that it does not keep went on. The
other 32 waited, as they must, since nobody was left to vouch for its disk. The status said so:

```
stopped: waiting for an owner; silent: north-1, north-2; restarted and not yet vouched for: south-1
```

| The way out | Requests | Until all the waiting bets (about 190,000) were answered |
| --- | --- | --- |
| North returns, 15 s later | 971,995 and 970,679 | 2.7 s and 1.9 s from its start |
| `homeward recover --without north`, 12 s later | 1,131,979 and 1,132,483 | 4.1 s and 4.3 s from the command |

After the recovery, North came back with its old disks and caught up within 3 s. The audit read both regions.

## Disks and clocks
One run on `44070dd`, with 1,784,839 requests. Each node owned eight shards when its fault came.

| Fault | What happened | Stall |
| --- | --- | --- |
| north-1's disk capped at 200 operations a second, for 12 s | p99 rose to 123 ms. | under 0.3 s |
| north-3's disk capped at 10, for 12 s | It stepped down: "its disk has stalled". | 1.86 s |
| north-2's wall clock set an hour ahead, an hour behind, and right | It kept its shards. | none of its own; see below |
| south-3's disk filled | It stopped, naming the file and the next step. Given space and restarted 28 s later, it caught up in about a second. | 0.78 s |

## What we found
- **A node that had just started reported routes with no shard,** and the status counted "48 of 49 shards". Fixed in `e5b2774`.
- **Three seats cost latency when all is well:** p50 was 51 to 74 ms from one second to the next, against 41 ms. A bet
  that enters away from home is answered early only if the copy made there completes a majority. That copy and the two
  at home are three of seven, so it waits for the owner's word, a round trip later. We read this from the code, and
  had not changed it by `44070dd`.
- **Five stalls, of 0.3 to 1.2 s, had no fault of ours behind them.** In the three that we traced, one node lost or gave
  up its shards for a moment. One of those began on north-3, 0.6 s before north-2's clock was first set, and overlaps
  it. The VMs were 60 to 100% busy, mostly in the kernel and their virtual network, so we suspect the machines, but did not prove it.

## What this does not show
The VMs' disks sync in under a millisecond, and their power loss never tears a 4 KiB block. Torn writes are left to
the store's crash tests and the simulator. Each fault was tried once or twice, so the stalls are samples, not bounds.

## To repeat it
```sh
homeward init --dir c --north N1,N2,N3 --south S1,S2,S3 --witness W1   # Or --witness W1,W2,W3.

# On each machine, with homeward.toml and the node's folder. For a replacement, copy only NODE/credentials.
homeward serve --config homeward.toml --node north-1

# On the load's machine. Inject the faults while it runs.
homeward load --cluster c/cluster.json --duration 110s --rate 15000 --markets 20000 --accounts 500000 \
  --reads 1000 --suspensions 20 --resolves 0.01 --conflicts 0.001 --history run.history
homeward status --cluster c/cluster.json
homeward recover --cluster c/cluster.json --without north   # Only in the run that needs it.
homeward audit --cluster c/cluster.json run.history         # Add --without south if South is gone.
```
The load prints each second's percentiles. We took the stalls from the due and answered times in its history.
