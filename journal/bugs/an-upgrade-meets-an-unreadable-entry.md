# The upgrade could not get past an entry that it could not read

**Mended.** A shard stopped for good, or a node would not start. No release had this.

## How it showed

| Found by | What |
| --- | --- |
| Reading | An entry had rotted on every disk, or inside a volume in both stores. The node deleted its old index, and its replay then waited at that entry for ever |
| An independent test of upgrades | A node that had kept its old index for a lost volume needed a store at every later start |
| Another | Each region mounted only its own store, which lacked one volume. The node waited for the other store, and so never asked its peers |
| Reading | A kept index was trusted at once, and for good once a merge had given it the new format |

## Cause

To learn whether [an old index](../runs-of-format-6.md) could be made again, a node only opened each evicted volume. It had two answers where there are three, and did not remember which it had reached.

## Fix

It now reads every entry that the old index covers before it drops any of that. If one cannot be read, it keeps the runs up to there, beside a note that names the entry.

- The runs must pass [a check against all that can be read](a-kept-index-may-lack-a-lost-key.md). Otherwise they go, and the replica waits for the entry.
- If a store or a peer may have the entry, [the replica waits, and the runs lie unused](an-upgrade-waits-on-a-store-with-no-volume.md).
- A later start reads that one entry. If it can, and all the others, it replays. If it cannot, or no store answers, it carries on.
- Any replay ends in a checkpoint once it has passed the evicted volumes, so that the next start needs no store.

The first build of this missed that a copy had come if its store still lacked an earlier volume, and so refused every bet for good. An independent test of upgrades found that.

## Test

`TestAnUpgradeGetsPastARottenEntry`, and those in `storage/index/untrusted_test.go`.

## Cost

The first start after the upgrade reads the history twice. While a note stands, each start may wait for one read of a store.
