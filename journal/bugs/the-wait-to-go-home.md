# A shard stayed away from a node that had never failed it

**Mended.** Shards stayed away from a healthy home for up to 48 s, and yet went back over a link that flapped.

## How it showed
Seed 16738 of `73b537c` was not at rest ten seconds after its faults. On crowded cores, a new cluster's shards were not home after a minute. In the matrix, a return between two flaps made bets late.

## Cause
The wait doubled whenever a node stalled, whether it owned anything or not. A flap did not count at all, since routing hid it.

## Fix
Only a return that fails doubles the wait (`core/shard/homecoming.go`), and no shard goes back over a link that is relayed or was lately cut (`core/peers/shaky.go`). See [when a shard goes home](../going-home.md).

## Test
The scripts `only-a-failed-return-doubles-the-wait` and `no-return-over-a-link-that-flaps`. They replace the view's test of the old rule.

## Cost
After a cut between the regions, a shard that has left home waits 7.5 s, and not 3.
