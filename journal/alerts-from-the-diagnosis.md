# The alerts go by the diagnosis

2027-01-09. This stands. It overtakes what [one diagnosis](one-diagnosis.md) says of alerts.

- **Decision:** a node that is scraped gathers its peers' statuses, as its console does, and exports the alarms of package `survey`. The rules believe the nodes that reach most of the cluster.
- **The number:** seven rules restated a verdict. Two of them could not fire while a region was down, and two alarms of `status` led only to tickets.
- **Price:** a scrape waits for a round trip, and sends each peer a question at most every 2 s.

## The problem

Whether an entry has a copy left is a fact about several nodes' disks and stores. PromQL could only count the sites that reported any damage. That paged when two sites had different damage,
and kept quiet when the only site in reach had the last copy and it was bad.

## The options

1. **Export more gauges, and write the rules again in PromQL.** Not built. Ranges of lost entries do not fit in gauges, and the copies would drift again.
2. **An exporter that runs `homeward status`.** Not built. It sees across cuts, but is one more process with a token, and its failure silences everything.
3. **Every node diagnoses.** Built. The console's notes already carry statuses, so no protocol changed. For scrapes they are packed and carry no diary, since they share thin links with bets.

A node that is cut off rightly sees every shard stopped. So each node also says how many sites and nodes it heard from, and the rules take the best informed. If those differ, any alarm counts.

Alerts about one machine, such as a full disk or a disputed clock, still read its own gauges, so that they name it. So do those about rates and forecasts.

## What should make us decide again

Clusters of dozens of nodes, where every node's asking every other would cost too much. Or round trips of over 1.5 s, at which each site judges alone.
