# A short start of a replaced machine, while a region was down, stopped every shard

**Mended.** While the sound node is in touch, its peers ignore that machine until it hears somebody. [A simpler rule](a-deaf-machine-stops-every-shard.md) has since replaced this one.

## How it showed
An independent test of replacements killed North, and ran a replaced machine of South's for 2 s. It had no address, and could only dial out. No shard took bets 36 s later.

## Cause
[Any boot superseded](../an-order-of-boots.md) at its first heartbeat. The sound process started again, and no majority was left to vouch for it.

## Fix
While a peer is in touch, a node drops the frames of another boot of it whose disk is a different or an older one, until that boot says that it hears somebody.
An ordinary restart, and an empty disk, are taken at once as before.

## Test
`TestAStrayStartInAnOutageStopsNoShard`. The simulator's referee now lets a node stay with one boot until the next hears somebody.

## Cost
A node that restarts on an old disk within 200 ms may be heard a heartbeat later.
A stray machine still supersedes if peers can reach it, or if its disk cannot be told from the running one. So does one with an empty disk, or beside a short silence of the sound node: that was [mended later](a-deaf-machine-stops-every-shard.md).
