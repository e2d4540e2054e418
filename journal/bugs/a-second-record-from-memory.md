# A key that `2920495c` had decided twice could get its second record

**Mended.** A retry, a cancel or a release went by the second record.

## How it showed
By reading, and then in tests. A bet got its second record for as long as that was among a replica's newest entries. A deposit or a withdrawal always did.

## Cause
A lookup in memory took the newest link, and stopped at any record that it found. A search of a statement also takes the newest, which is right only for debits and credits.

## Fix
Both now begin with the oldest. No entry says which build decided it, so a replica doubts all that it has until protocol 13 is in force and it hears a serving owner.
Memory answers with a record from those entries only if it can rule out an earlier one. Otherwise the index is searched.

To doubt every entry for ever would be simpler, but most retries after a failover would then read the disk.

## Test
`TestASecondRecordInMemoryIsNoAnswer`, `TestADepositThatWasMadeTwiceGivesItsFirstRecord` and `TestEntriesAreDoubtedUntilNoOldOwnerCanHaveDecidedThem`.

## Cost
A new bet costs the same. A retry of a recent one may take a search during the upgrade, or at a replica that has restarted since it was decided.
