# A shard's return waits while another shard has no owner

**Open.** A shard may come home more than 10 s after the last fault. It takes bets in the other region meanwhile, and nothing is lost.

## How it showed
`homeward sim --seed 17995859065235` fails at `748914c9` and at `1d40bb76` with *progress once faults end*.
The faults end at 11.207 s. north/0 takes bets under south-1 from then on, and is handed to north-2 at 21.278 s, which is 71 ms too late. We saw that with a build that waits for 20 s.

## Cause
Just after the faults end, south-1 finds its path to north-2 narrow. No shard returns over such a path, and the verdict lasts for 5 s.
Time in which any shard of the node has no owner does not count, since the path may be clear only because a crowd is waiting: see `core/peers/congestion.go`: `judgeWidth`.

Here south/0 does not serve until 16.230 s. Its first owner steps down at 12.5 s, since the witness takes none of its entries, and stands again 3.2 s later. That was [a bug of its own](a-lost-append-waits-for-a-second-probe.md), and with its fix the seed passes.
Each wait is within the limit, and their sum is not.

## Fix
None. Both rules are there to keep a crowd off a thin link, and a late return costs no bet. A change to either needs the whole matrix played again.
The simulator's limit stays as it is, so a fresh seed can fail in this way if something else leaves a shard without an owner for 5 s.

## Test
`TestAShardReturnsSoonAfterAQueueWhileAnotherHadNoOwner` keeps the other shard without an owner by dropping its messages, and is expected to fail. `TestAShardReturnsSoonAfterAQueue` is the same story without that, and passes.
