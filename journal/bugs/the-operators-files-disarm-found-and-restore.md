# A missing or left-over file let `found` or `restore` begin a second ledger

**Mended.** A bet of the first could then be accepted again.

## How it showed
By reading the fixes for [`found`](found-beside-an-earlier-ledger.md) and for an interrupted restore.

## Cause
`restore` took any `token-of-generation-ID` for a sign of its own unfinished run, and then replaced the token of a cluster that ran elsewhere. `found` took a folder with no `cluster.operator-token` for a new cluster's, and only warned of a store that it could not read.

## Fix
`restore` excuses only the token of the restore whose disks it finds. `found` refuses any store that no node can read. It also refuses an empty one if it is given another token than the file's.
An empty mount point, together with a `cluster.json` from before the founding, still looks just like a new cluster. That is why a store should be a folder inside its share.

## Test
`TestALeftOverTokenLetsNoRestoreIntoAUsedFolder` and `TestNoLedgerIsFoundedBesideAStoreThatMayHoldOne`.

## Cost
A new cluster whose store is not ready needs `found --give-up`.
