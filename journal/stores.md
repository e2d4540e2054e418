# Stores: a copy of the ledger that outlives the nodes

**This stands.** Each region's replicas copy their volumes, and every 15 s the entries since, to a folder or a bucket. Files are named by their hashes, and the log says nothing of stores.
Its price: each record is uploaded twice, as a piece and in its volume, and only the operator can let pieces expire.

## The problem
A cluster that lost both regions had only its last backup. And no local volume can ever be deleted until something else is known to hold it.

## What is uploaded
| Option | |
| --- | --- |
| Volumes alone. Not built | A quiet shard's volume stays open for months, and a store is only as whole as its worst shard. `verify --heads` would nearly always fail |
| The node's own pieces. Not built | They are cut when segments grow old, which an idle node's never do, and they differ between replicas |
| One file for the tail, replaced. Not built | Up to 256 MiB again in every round, and two replicas would replace each other's |
| **A new piece in each round, from where the store ends** | Any replica can carry on from another's. They lie in a folder for each boundary, so a listing never meets old ones, and one rule lets them expire |

## Through what time
A shard's newest record does not say: an idle shard's is old. So in each round a node asks the owners for their ends, as a backup does, and writes a receipt with that time once the store has reached them.

Receipts are replaced, which the plan had ruled out for every file. Never replacing them would add 5,760 a day for each replica. Each generation and node has its own, so a node that a salvage gave up cannot undo a newer one's.
A reader works back by hashes from the receipt's end, and so never meets another history's files.

## Who uploads
The voters of a region take turns by the shard's number. The other one lists the store too, and uploads once that has stood still for three rounds. That needs no message, and covers a dead node, a cut path and a rotten local file alike.
Work that is done twice costs only the work.

A repair writes the same name again. A second name would have left the bad file to fail every later `verify`, since nodes may not delete. The upload withholds its last bytes unless all of them have the name's hash.

## One store, two regions
The first claim stands, in one file that every round reads. A claim for each region would have left both refusing after a race, until somebody deleted one.

## What failed on the way
- The questions to the owners named no generation, so none was answered and no receipt written. The package's tests mock that call, and passed. The test with MinIO found it.
- A volume whose entries the pieces already held was not uploaded until its shard grew again.
- The scrub read a file only as far as its last listed size, and missed a byte added to its end.
- A reader gave up at a spoiled piece, although another that began earlier held its entries. The simulator found that, at seed 15.

## How it was checked
- Each file of a small store is changed, lost, emptied and lengthened in turn. A reader notices, and one round repairs it.
- `TestStoresThatHangForgetAndLie` plays the simulator's seeds with the real archiver on each node. A round there is one event, so it shows nothing of timing, and the referee stands in for the feed.
- `test/integration/archive` freezes a real MinIO under bets, changes a bit in it, and restores from it alone.

What archiving costs a bet has not been timed on an idle machine. Amazon's own S3, and NFS, have not been tried.

What came next is in [evicting volumes](evicting-volumes.md).

Decide again if requests cost too much: an idle replica makes three in each round, beside the scrub's.

## A salvage reads them
At first it did not, and only told the operator to compare times with `verify`. That gave up bets which a store held, and a restore instead would give up those that only the disks held.
A store is now one more tail for the rule that chooses a log, beginning at the best commit index of any full replica. So it can also fill the gap between an old disk and the witness, and then nothing is lost at all.

A receipt lists no epochs, so the tail is read once to learn them and to check its chain, once to judge it, and once to copy it. It goes through the operator's command as JSON. That suits hours of bets, and a restore is quicker for years.
To refuse when a store cannot be read would stop the one command that is for when everything else has failed. So the plan names the store, beside the other losses that the operator agrees to.
