# Slabs, measured

2027-01-10. **Stands.**

Every run of `f1015449` against `f1b6246f`, which moves bets as slabs of bytes. The two were alternated on a quiet 32-core machine, a VM that ran nothing else.
The newer build's `homeward drill` sent the load to both, with `--program`. Every run was audited, and none had a wrong answer.
Each cell has three runs, in order. Times are in milliseconds unless they say otherwise. CPU is that of all the nodes.

The drill calls a run *void* if its load was late, or if the VM's host stole CPU. Its audit stands, but its waits compare with no other run's.

## One market

`drill one-market`, on 2+2+1 nodes. Every bet had a deadline. More was offered than either build could take, so these are capacities, and not rates at which p99.9 is within 250 ms.

| | `f1015449` | `f1b6246f` |
| --- | --- | --- |
| `--rate 700000`: decided a second | 328,167; 395,443; 398,757 | 473,359; 460,419; 459,705 |
| CPU µs a bet | 13.8, 10.2, 10.2 | 9.5, 9.7, 9.7 |
| The largest node, MB | 620 to 650 | 424 to 426 |
| `--capped --rate 400000`: decided a second | 252,438; 257,669; 262,344 | 340,116; 338,328; 317,891 |
| CPU µs a bet | 15.0, 14.9, 14.2 | 13.6, 13.5, 14.4 |

The middle run decided 16% more, and 31% more when capped. **Both miss their goals,** of 1,000,000 and 600,000.
Five of the six runs of `f1b6246f` were void, since the load was late with 0.1 to 0.4% of its requests. Owners changed in two runs of each build. In the first run of `f1015449`, a bet waited 13.5 s.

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
The third run of `f1b6246f` was slow to recover on a calm host, and a bet waited 2.9 s. We have not found why.
