# `recover --url` started a second ledger on former voters

**Mended.** Given only a URL, it went ahead on nodes that had been replaced long ago, and said that nothing was lost.

## How it showed

Two replaced founders, one of them wiped, ran beside a witness on an old disk. They [cannot tell](../a-second-ledger.md) that from a power cut, and ask for a recovery.

## Cause

The one defence is the operator's cluster file, which lists nodes that these have never heard of. With `--url` there is no file, and the check passed for lack of anything to compare.

## Fix

If a node has lost its data and there is no file, every shard is at risk. The command refuses, and asks for `--cluster`.

At first the file too was looked at only if a node had lost its data. But the node that knew of the replacement may as well be stopped as erased. So a silent node in the file
that no member has heard of now puts every shard at risk in any recovery. A status lists the removed nodes, so that a file which still has one of those raises no alarm.
For the same reason, `--url` alone is refused whenever a node is named, and not only beside one that has lost its data.

## Test

`TestReplacedNodesDoNotStartASecondLedger`, `TestOnlyANodeThatNobodyHasHeardOfPutsEveryShardAtRisk`.

## Cost

Every recovery needs a `cluster.json`, or `--accept-loss`. A node whose add never finished must be taken out of the file first. `GetStatus` has a new field.
A file that is as old as the former voters [still cannot show it](an-old-file-recovers-former-voters.md).
