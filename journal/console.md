# The console

This stands, but the verdict now comes from [one diagnosis](one-diagnosis.md), which `homeward status` shares.

**The problem.** A console matters most when a region is gone, which is when the obvious design is at its worst: asking every
node, as `homeward status` does, waits out a time-out for the dead ones, and needs the browser to reach all three sites.

**One node gathers, over the links between nodes.** It asks only when a page asks it, shares a view for half a second, and
waits only for nodes whose pulses it hears. Carrying the figures in every pulse would have cost something with nobody
looking; that was not built. The statuses go through `internal/survey`, so the console and `status` cannot disagree on a fact.

**A second round goes through a bystander.** When only the link between the regions is cut, both go on taking bets, but South
hears nothing of North. From its own pulses it would announce that North is lost and its shards are stopped. So a node
that is not heard here, but is heard by one that answered, is asked through that one.

**A stopped shard looks like a moving one,** in any single survey. A waiting shard is excused for 3 s after its handover, or
after a node has come or gone. A node that restarts over and over would renew that excuse for ever, so three losses of
one node within 15 s end it.

**The busiest markets come from a sample** whose gaps double after every 64 picks, and start again each second. A fixed one in
64 would see nothing of a developer's handful of bets, and counting every bet would put a map on the hot path. The charts
read the counters that the metrics keep anyway.

**What it costs.** One run of `homeward dev` and `homeward load --duration 36s` on 20 cores, at 60,000 bets a second. The
witness's view was fetched once a second, North was killed after 23 s, and the CPU profiles cover 12 s before that.

| | |
| --- | --- |
| A view, in health and with North dead (38 of them) | 54 to 63 ms, of which 50 are the round trip; about 20 KB |
| The console in north-1's profile | 0.02 s of 12.31 s. The sampler did not appear |
| The console in the profile of the witness, which served it | 0.07 s of 1.49 s |
| The sampler alone, on 10,000 calls that each come by themselves (`BenchmarkSampler`) | 0.15 ms |
| The hot market, sent 25,000 a second, in [the picture](../docs/console.png) | 25,940 |
| The fourth and fifth markets in that picture | In the wrong order: the tail of the list is rough |

**What the screenshots showed.** The first version gave a lag of a shard's whole log when its new owner had never heard from
the dead region; it now gives none. One failover flattened the latency chart, which is now logarithmic. With a region
lost and then a node, the banner timed the region's silence by the node's. To see them all:

```sh
go test -C test/integration ./console -args -screenshots "$PWD"
```
