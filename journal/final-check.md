# The final check

The checker's own report comes first, as it was written. [What we then changed, and the same check again](#after-the-fixes), follows it.

Release `3196894` was checked by someone who had only its documents, its schema and the program, with a client and a checker
written for the purpose. Twelve runs at the peak sent **33.8 million requests, of which 29.6 million were new bets**.

**No bet was lost, doubled or changed, and every bet in doubt was settled in time. One promise about tokens was broken,
and the limits on waiting were missed around some faults.** Six runs passed every check. No run was repeated.

## Findings

1. **A revoked token placed bets.** On separate machines, a node was started with an empty disk. From 2.5 to 3.4 s later it
   took three bets with two tokens whose revocation had been acknowledged, one of them at least 300 ms earlier. Its log shows
   that it learnt of changes about 400 ms after its neighbour. All nodes refused the tokens at the end. An added run on one machine did not show it.
2. **When a region died on separate machines, the markets that stayed had a p99 of 353 ms** for one second, against a
   promise of 250. Later in that run the servers were measured at about 90% of their CPU. On one machine it was 190 to 204 ms.
3. **Bets stall for a second or two when a cut heals.** This happened at all five heals: the p99 of markets that had not moved
   reached 317 to 1,071 ms. In the two worst cases over nine in ten slow bets were on the hot market, which its owner's own region
   delayed or refused. The documents promise 250 ms only for a dead region; this check held every fault to it.
4. **A killed region's return stalled the hot market too,** on one machine, and put that run's p99.9 at 628 ms, against 400. On separate machines it held.
5. **During a rolling restart with a node killed, both regions' markets stalled once,** for a p99 of 780 ms. The cause was not found.

The one machine was shared, and lost 4 to 21% of its CPU time to its host, which may account for some of 4 and 5. Findings 1 to 3
were seen on separate machines. Four trials of an earlier release, on a busier host, kept the ledger sound; three missed on time.

## The load

60,000 new bets a second, open loop, over 200,000 markets, with 25,000 a second on one, and half entering at each region.
One key in twenty was also sent to the other region, as a retry, a resolve, or with other terms. Beside that ran 2,000 reads and
20 suspensions or reopenings a second, markets with limits, malformed bets, a feed reader, and two new tokens a second.
When a region fell silent, 40,000 more retries a second followed for 5 s. Afterwards every record was read through all six regional nodes.

## The promises

| Promise | Result |
| --- | --- |
| An acknowledged bet is in both regions' ledgers, exactly once | Held |
| A retry in either region gets the original record; other terms get `already_exists` | Held |
| A resolve gets the record or aborts the key, for good | Held |
| Every answer names two sites, and never one that was dead or cut off | Held |
| Positions have no gaps, epochs never go back, and escrow is the sum of liabilities | Held |
| One epoch commits at a time, and a stale owner's writes are never seen | Held |
| An owner read includes all that was acknowledged before it | Held |
| A local read is a prefix of the ledger, from its own region, with epoch and position | Held |
| No bet gets past an acknowledged suspension; every rejection has a true cause; bad input records nothing | Held |
| The feed gives each record once, and each market's in order | Held |
| Old, empty and damaged disks are rebuilt with no operator, and every copy returns | Held |
| Within 10 s, every key in doubt is final and every shard takes bets | Held: 1.4 s at worst, or 3.3 s from restarting everything |
| A new token works at once, and a `bets` token cannot change a market | Held |
| A revoked token is refused from then on | **Broken** (1) |
| Markets that stay keep p99 under 250 ms | **Missed** (2, 3, 5) |
| 99.9% of bets are answered within 400 ms, leaving out the 10 s after a fault | Held in ten runs; **missed** in one (4); see * |

## The faults

Waits run from when a bet was due. The p99 is the worst second of the ten after each fault. Bold figures failed.

| On one machine, 25 to 40 s each | Requests | Over in, s | Staying p99, ms | p99.9, ms |
| --- | ---: | ---: | ---: | ---: |
| North killed and returned | 1,822,986 | 0.78 | 198 | **628** |
| South wiped and returned | 1,822,986 | 0.72 | 204 | 197 |
| A node paused in each region | 1,818,232 | 0.84 | 193 | 130 |
| North cut off; the regions cut apart | 1,948,217 | 0.73 | **317; 1,054** | 236 |
| North to South cut one way; all that South sends cut | 2,148,217 | 0.68 | **397; 1,071** | 157 |
| North back on old disks; a node's disk damaged | 2,148,217 | 0.77 | 195 | 127 |
| Everything killed at once | 1,822,986 | 3.27 | none stayed | **3,140** * |
| A rolling restart, and a node killed | 1,948,217 | 0.81 | **780** | 241 |
| A node added and one removed, and South killed | 2,148,217 | 0.71 | 190 | 139 |
| North emptied, and South killed | 2,148,217 | 0.82 | none stayed | 204 |
| A node wiped (added after finding 1) | 2,598,782 | 0.61 | 169 | 76 |

\* The checker failed this run, but its rule is at fault: all 845 slow bets were in flight when every node was killed.

| On separate machines: one run of 170 s, 11,453,686 requests, p99.9 191 ms | Over in, s | Staying p99, ms |
| --- | ---: | ---: |
| North partitioned and powered down, and back after 20 s | 1.03 | **353** |
| South cut off for 6 s, with clients still reaching it | 1.41 | **385** |
| The node north-1 paused for 6 s | 0.65 | 172 |
| A power cut everywhere, dropping unsynced writes | 3.17 | none stayed |
| A node powered down and emptied of its disk | 0.61 | 208 |

Those were three 4-core virtual machines a region, a 2-core witness and an 8-core client, under TLS, with 35 ms between the regions and 50 ms to the witness. Such machines vary in speed by up to a factor of two.

## Could the checker fail, and what was not checked

26 errors were planted in a passing record, one at a time, among them a lost bet, a doubled one, a stale owner, a stale read,
a wrong sum, a gap in the feed and slow answers. The right check caught each.

Not checked: clocks that drift or jump; full or stalled disks; lossy links; three witness nodes; the witness's budget;
`stand_in_after = "never"`; `recover`; backup and restore; export; certificates; JSON; `GetBet`; the SDK; the console; overflow of sums; runs over
three minutes. Leases, the witness's vote and the syncs behind `durableIn` cannot be seen from outside, and were judged only by their effects.

## After the fixes

| Finding | Change |
| --- | --- |
| 1 | The node had heard of the revocation, and waited for its busy disk before it acted. Tokens now change as the news arrives (`b146d87`) |
| 3, and probably 4 | Stale bets flooded the owner: see [When a cut heals](when-a-cut-heals.md) (`8fe2251`) |
| 2, 5 | None. We did not find their causes |

We then ran the checker's scripts again, unchanged and once each: 31.4 million requests. The first six runs used `8fe2251`, and the
rest the final code, `b146d87`, which differs only by the change to tokens. The added wipe was not repeated.

**Every promise about bets, reads, the feed and the ten seconds held in all eleven runs. Four runs still missed a limit on waiting.**

| On one machine | Over in, s | Staying p99, ms | p99.9, ms |
| --- | ---: | ---: | ---: |
| North killed and returned | 0.68 | 186 | 160 |
| South wiped and returned | 0.66 | 190 | 153 |
| A node paused in each region | 0.65 | 170 | 124 |
| North cut off; the regions cut apart | 0.70 | **270; 308** | 213 |
| North to South cut one way; all that South sends cut | 1.37 | **252**; 246 | 173 |
| North back on old disks; a node's disk damaged | 0.79 | 189 | 125 |
| Everything killed at once | 2.42 | none stayed | 126 |
| A rolling restart, and a node killed | 0.64 | 170 | 170 |
| A node added and one removed, and South killed | 0.62 | **262** | **1,201** |
| North emptied, and South killed | 0.74 | none stayed | 243 |

The bold p99s are all in the second or two in which a cut heals or a region returns. The 1,201 ms is from the run's first two
seconds, before any change or fault. The witness stood in for all 48 shards at the same instant, which points to the disk that all the nodes share.

| On separate machines: 11,653,686 requests, p99.9 149 ms | Over in, s | Staying p99, ms |
| --- | ---: | ---: |
| North partitioned and powered down | 1.29 | **293** |
| South cut off, and healed | 0.75 | 194 |
| The node north-1 paused | 0.64 | 164 |
| A power cut everywhere | 2.26 | none stayed |
| A node powered down and emptied of its disk | 0.65 | 175 |

**The 293 ms misses the promise of 250.** It came in the fourth second, during the storm of retries; the first second had 246. This
client sends each bet to any node of a region, and the machines were over 80% busy. Through the SDK, machines of the same size had 179 ms.

No revoked token was taken 300 ms after its revocation. Two of 1,356 were still taken by a call sent the moment that the revocation was
acknowledged, which the checker does not count. `RevokeToken` waits only a second, and only for nodes that it hears; the documents now say so.
