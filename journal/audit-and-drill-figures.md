# How a run is judged

This stands, except that [time is now part of the verdict](checks-that-can-fail.md), and a refusal in a surge ends a wait.

## The problem
A ten-minute peak is 36 million bets, 15 million of them on one market. Every answer has to be held against the ledger,
and keeping those answers must not slow the load whose latency is being measured.

## What we chose
**The history is packed bytes.** Entries go into 256 KiB chunks with no pointers, which the collector never scans. A record
that repeats its request's key and terms does not store them again. Adding an entry took 206 ns on one core (`BenchmarkAdd`,
on a busy machine). Market names are stored in full: interning them would save about ten bytes an entry, and cost a shared map
on the hot path and a renumbering whenever files are merged. We did not measure that alternative.

**No search for an order.** The ledger states its own order, in positions. So each promise about real time reduces to one
question: how far was this market known to have got before this request was sent? An owner read must show at least that, and a
new record must lie beyond it. One sort per market answers it. Across machines, only answers older than the stated skew count.
Checking a market of a million bets took 3.8 s (`BenchmarkHotMarket`), and a whole audit of 100,000 markets and 400,000
records took 13 s, both on a machine that had two to three times as much work as cores.

**A first version missed a lost market.** It audited only the markets that a history named, and a bet rejected for an unknown
market is consistent with a ledger that has lost the creation. A drill now passes the audit every market that it created.

## Where the report's definitions needed a reading
- A storm's deliberate retries are timed apart from the bets. Their median was 1.4 ms against 74 ms for bets, in one region
  loss at a fiftieth of the peak, so mixing them in would flatter every percentile.
- A steady bet is one that was not *due* in the 10 s after a fault. That includes the bets in doubt when the fault began, so in
  a short drill the steady p99.9 shows the failover: 761 ms in that run, whose seconds before the fault were all under 82 ms.
- A shard moved for a fault if its epoch changed within 10 s, or if a bet due in those 10 s was decided in a later epoch. The
  second rule keeps a slow takeover from dropping out of `recovery_s`. A move is left to the next action if the old owner
  lived through the fault and the new one appeared only after that action.
- A request that was never answered counts as answered when the load gave up, so it cannot improve a figure.
- `redundancy_s` is null if the scenario leaves something broken. The drill mends it for the audit, but does not time that.
