# Slabs, measured

2027-01-10. **Stands.**

Every run of `f1015449` against `f1b6246f`, which [moves bets as slabs of bytes](slabs.md), and of each step between. Each pair was alternated on a quiet 32-core machine, a VM that ran nothing else.
The newer build's `homeward drill` sent the load to both, with `--program`. Every run was audited, and none had a wrong answer.
Each cell has three runs, in order. Times are in milliseconds unless they say otherwise. CPU is that of all the nodes.

The drill calls a run *void* if its load was late, or if the VM's host stole CPU. Its audit stands, but its waits compare with no other run's.

## One market

`drill one-market`, on 2+2+1 nodes. Every bet had a deadline of 5 s. For 10 s, more was offered than either build could take, so these are not rates at which p99.9 is within 250 ms.

| | `f1015449` | `f1b6246f` |
| --- | --- | --- |
| `--rate 700000`: decided a second | 328,167; 395,443; 398,757 | 473,359; 460,419; 459,705 |
| CPU µs a bet | 13.8, 10.2, 10.2 | 9.5, 9.7, 9.7 |
| The largest node, MB | 620 to 650 | 424 to 426 |
| `--capped --rate 400000`: decided a second | 252,438; 257,669; 262,344 | 340,116; 338,328; 317,891 |
| CPU µs a bet | 15.0, 14.9, 14.2 | 13.6, 13.5, 14.4 |

The middle run decided 16% more, and 31% more when capped. **Both miss their goals,** of 1,000,000 and 600,000.
Five of the six runs of `f1b6246f` were void, since the load was late with 0.1 to 0.4% of its requests. Owners changed in two runs of each build. In the first run of `f1015449`, a bet waited 13.5 s.

**Deadlines may flatter some of these figures.** A bet that expires in the queue is rejected, and counts as decided. So a run tends to end 5 s after its load does.
That alone would give 467,000 a second, and 267,000 when capped. The new build's plain runs and the old build's capped ones are close to those, and we did not keep their counts of rejections.
The best plain runs in which none expired are those of `c5dd010f`, below.

## Each step by itself

`drill one-market --rate 700000 --seed 7`, with deadlines of 5 s. The last step has `--capped --rate 400000`. Rates are thousands decided a second.
Each pair had a VM of its own, so compare only along a row: `38f97b15` gave 329 to 347 on one, and 277 to 324 on the next.

| Step | Before, after | Load, s | Rate before | Rate after | CPU µs before | CPU µs after |
| --- | --- | ---: | --- | --- | --- | --- |
| Slabs in the core | `67355394`, `19a11a79` | 5 | 288, 331, 335 | 349, 349, 351 | 14.0, 10.9, 10.7 | 10.5, 10.5, 10.7 |
| Packed answers | `19a11a79`, `38f97b15` | 3 | 289, 320, 303 | 331, 347, 329 | 13.7, 11.0, 11.6 | 10.8, 10.7, 11.0 |
| The streams' edge | `38f97b15`, `16ca4624` | 3 | 277, 324, 298 | 286, 321, 289 | 14.9, 11.2, 12.4 | 11.9, 10.5, 12.1 |
| Deadlines wait in front of the queue | `4aed192b`, `c5dd010f` | 5 | 349, 329, 337 | 416, 404, 433 | 12.0, 11.3, 11.1 | 10.1, 10.7, 9.9 |
| Hashes and varints | `c5dd010f`, `f1b6246f` | 5 | 262, 266, 278 | 298, 296, 290 | 18.1, 15.3, 15.3 | 14.1, 14.3, 15.4 |

| Step | Rejected before, thousands | After | Void runs before; after | Runs in which owners changed | Largest node, MB |
| --- | --- | --- | --- | --- | --- |
| Slabs in the core | 1,715; 869; 1,253 | 345, 195, 229 | 3; 2, 3 | 1; 3 | 573 to 621; 468 to 489 |
| Packed answers | 0 | 0 | None; 1, 2 | None; 3 | 441 to 446; 429 to 443 |
| The streams' edge | 0, 0, 0.8 | 0.1, 0, 0 | All; 2, 3 | 2, 3; 3 | 428 to 431; 381 to 388 |
| Deadlines | 443, 838, 583 | 0 | 1, 2; all | None; 1 | 392 to 405; 400 to 406 |
| Hashes and varints | 27 each | 27 each | All; 1, 3 | 1; 3 | 417 to 429; 421 to 428 |

The runs are numbered 1 to 3. The load was late with 0.1 to 2.6% of the requests in the void ones, but for two of the last step, where the host stole 1.1 and 1.4%.

- **Slabs in the core** decided 5% more in the middle run, but expiry held the rate near 350,000. The better sign is that 90 to 94% of the 3.5 million bets were accepted, against 51 to 75%. We cut the next two loads to 3 s for this reason.
- **Packed answers** gained 9%.
- **The streams' edge** gained no rate. It saved a tenth of the memory, and some CPU in each pair.
- **Deadlines** gained 24%, and no bet expired any more.
- **Hashes and varints** gained 11%.

The first run of each older build cost the most CPU. It was also the first on its VM, and there was no warm-up. A healthy `drill peak` was not timed.

## A region's loss at the peak

`drill region-loss --seed 7`, on 3+3+1 nodes: 60,000 bets a second for 45 s, with north dead from 12 s to 27 s. No bet had a deadline. Each run decided all 2,701,243 bets.
Steady bets leave out only the 10 s after the loss. So they include the end of the outage and north's return, and their p99.9 is not that of a healthy peak.

| Plain | `f1015449` | `f1b6246f` |
| --- | --- | --- |
| Void | All three | The second |
| Seconds for which the cores waited for the host's | 418, 575, 20 | 215, 239, 1 |
| Steady p50 | 53.8, 78.0, 42.7 | 42.5, 49.7, 42.3 |
| Steady p99.9 | 190, **519**, 126 | 127, 136, 125 |
| Every market takes bets again, s | 0.36, 0.43, 0.39 | 0.35, 0.49, 0.41 |
| p99.9 around the loss | 350, 561, 373 | 334, 445, 392 |
| Markets that stay: p99 in the worst second | 177, **327**, 184 | 178, 223, 177 |
| The longest wait | 2,783; 576; 396 | 356, 462, 412 |
| CPU µs a bet | 61.4, 56.4, 55.9 | 52.8, 70.6, 50.5 |
| The largest node, MB | 469, 492, 475 | 450, 423, 438 |

Bold figures missed the drill's limits, of 400 and 250 ms. The host was busy, so **these runs do not show a gain.**
It stole 30.2% of the CPU from the first run of `f1015449`, and 6.9% from the third. In the second run of each build, the load was late: with 1.74% and 0.41% of its requests.
The calmest pair is the third, where the waits are alike and the new build used a tenth less CPU.

| With `--funded` | `f1015449` | `f1b6246f` |
| --- | --- | --- |
| Void | None | None |
| Seconds for which the cores waited for the host's | 11, 7, 29 | 25, 2, 3 |
| Steady p50 | 88.0, 88.1, 88.3 | 91.3, 88.4, 89.7 |
| Steady p99.9 | 341, 237, 241 | 276, 217, 245 |
| Every market takes bets again, s | 0.50, 0.55, 0.46 | 0.51, 0.50, 0.89 |
| p99.9 around the loss | 455, 473, 420 | 463, 441, 510 |
| Bets whose account and market stay: p99 in the worst second | 234, **251**, 242 | 235, 230, **509** |
| The longest wait | 522, 556, 481 | 530; 519; 2,867 |
| CPU µs a bet | 121.2, 121.1, 119.5 | 125.1, 119.9, 121.0 |
| The largest node, MB | 1,119; 1,102; 1,077 | 994; 1,012; 1,021 |

**Funded bets gain no CPU and no time,** and the median is 0.3 to 3.3 ms worse in each pair. The goals for the funded peak are 60 µs and 600 MB.
The third run of `f1b6246f` was slow to recover on a calm host, and a bet waited 2.9 s. [A shed bet](bugs/a-shed-bet-waits-out-its-relay.md) is the likely cause.

## Again, at `bd4696af`

That adds the last changes to elections and to narrow paths. The method is the same, on a calm host, and each run drew its own seed.

| `drill region-loss`, with no deadlines | `f1015449` | `bd4696af` |
| --- | --- | --- |
| Plain: steady p50 | 42.6, 42.4, 42.6 | 42.4, 42.4, 42.3 |
| Steady p99.9 | 128, 129, 181 | 127, 128, 127 |
| CPU µs a bet | 57.9, 50.8, 49.4 | 51.5, 52.7, 52.3 |
| Funded: steady p50 | 87.2, 86.0, 85.2 | 87.6, 88.1, 87.8 |
| Steady p99.9 | 281, 357, 198 | 237, 229, 220 |
| CPU µs a bet | 117.6, 113.1, 110.1 | 117.0, 118.9, 117.8 |

No run was void or had a wrong answer. `bd4696af` missed no limit. The second funded run of `f1015449` missed the 250 ms, with 508.
**At the peak slabs save no CPU, and funded bets cost about 4% more.** We suspect that the slabs are too small there to pay for decoding a request again.

| `drill big-day --duration 30s` | `f1015449` | `bd4696af` |
| --- | --- | --- |
| All bets: p50 | 154, 130 | 134, 128, 118 |
| p99.9 | 3,840; 3,207 | 1,087; 1,070; 1,184 |
| Around the loss between bursts: p99.9 | 1,982; 1,381 | 992, 471, 470 |
| Around the loss in a burst | 4,022; 3,318 | 1,139; 1,110; 1,313 |
| CPU µs a bet | 128, 124 | 122, 126, 124 |
| The largest node, MB | 963; 1,019 | 673, 656, 620 |

A first run of `f1015449`, on a busy host, did not end within our 100 s. The other five had no wrong answer. **All five were void,** since the load was late with 0.4 to 1.6% of its requests, and all missed the day's limits.
The load took 3.8 to 4.1 cores on average, against its goal of 3.
