# A recovery that had answered bets passed for one that was cut short

**Mended.** `recover --accept-loss` dropped the first bets after an earlier recovery, in favour of a log that had been given up. A remaining node had them.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in the simulator. North recovered alone. South, which had only been cut off, then gave North up, and drew a lower era. The power failed
as it answered its first bet. North returned with its disks, and the command warned of a loss, where it should have [refused](chance-chose-between-two-ledgers.md).

## Cause

A log counts as another ledger only if it says that an entry of its era is committed. A winner that is vouched for sends its first bets right behind its grant.
They were committed together, and answered before any disk said so.

## Fix

The first owner of an era takes no request until an entry of that era is committed. A replica stores that with the first bet, if not before.

At first it stored only the commit of a grant. But Raft's empty entry comes before that, and can be committed alone. A tester found this with real nodes, by delaying the connections
that carry entries by 10 ms, once [the witness went by its commit too](a-witness-passes-for-a-second-ledger.md): three acknowledged bets were lost, in six runs of six. A replica now stores any commit that enters an era.

A second tester then lost bets that the recovery had inherited: its grant committed them, and their retries were answered at once. So a new owner that inherits unreleased records from an earlier era
releases nothing until an entry has committed that was sent after the era's first commit (`inherited.go`). That only delays a release, which the models allow at any time.

## Test

`TestTheFirstBetAfterARecoveryMakesALedger`, `TestADiskWithTheFirstBetOfAnEraSaysThatTheEraTookEffect` and `TestADiskWithABetThatARecoveryInheritedSaysThatTheEraTookEffect`.

## Cost

One round trip after a recovery, or two and one more entry if it inherits records. A winner that had restarted already waited for it. An owner on an earlier build does not wait.
