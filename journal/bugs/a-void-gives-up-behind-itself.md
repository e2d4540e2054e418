# A void of a large old market gave up partway

**Mended.** The rest of its escrow stayed held until the command was run again.

## How it showed

An independent test of large jobs voided 100,000 bets, in about 50 volumes that had left the disks. On a sound and idle cluster, `market void` exited 1 with 80% of the escrow left.

## Cause

`SendAll` keeps 6,000 requests open, and a shard queues 1,024 for its stores. It refuses the rest, which come back in no order.
Each had 30 s from its first sending, so an unlucky one ran out of time while thousands of others were answered. Files of payouts and deposits, and `books resend`, are sent in the same way.

## Fix

A request of a `SendAll` gives up only once its shard has answered none of that job's requests for the whole of its patience.

We did not make the number of open requests follow the shard's speed. A void goes from quick records to slow ones, and would by then have 6,000 open already.

## Test

`TestSendAllOutlastsASlowShardButNotASilentOne`. The first case then ended with no escrow, in a run of 209 s on three busy cores.

## Cost

A request that can never be answered, as when its volume is lost, is reported only after its shard's other requests.
