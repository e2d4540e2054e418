# After the upgrade, no copy told of a restore that the earlier build had made

**Mended.** A backup claimed every record, although that restore had given some up.

## How it showed
An independent test restored with `ccb1f64`, losing five bets, and upgraded. `backup`, `verify` and `restore` named no lost period, and after a second restore nor did `status`.

## Cause
They read only the lineage. That build left a note in each log's first entry instead.

## Fix
Whatever reads that entry puts the restore at the head of the lineage, with no time of its own. A folder that `2920495c` began tells of it in `verify` and `restore`, and not in `backup`, which does not read its old entries.

## Test
`TestARestoreByAnEarlierReleaseIsToldForEver`.

## Cost
None.
