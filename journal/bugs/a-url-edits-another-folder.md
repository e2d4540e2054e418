# `node remove --url` changed the files of another cluster

**Mended.** It took the node of that name out of whichever cluster's folder was at hand, and said that all was done.

## How it showed

By reading, and then in a test: `node remove north-2 --url` for one cluster, with `HOMEWARD_DIR` set to the folder of another. That folder lost its own `north-2`, from `homeward.toml` and from `cluster.json`.
Its certificate would not have been renewed, and `recover` [goes by that list](an-old-file-recovers-former-voters.md). `node add --url` took the wrong folder in the same way.

## Cause

`--url` chose the cluster, but the folder was still found as if no flag had been given.

## Fix

With `--url`, a folder counts only if it has the id of the cluster that answers. Otherwise `node remove` changes no file, and `node add` refuses.
If no node answers when it asks, `node remove` fails, and says to run it again. At first it left the files as they were, and said that all was done.

## Test

`TestACommandForOneClusterLeavesTheFolderOfAnotherAlone`.

## Cost

None.
