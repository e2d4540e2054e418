# `recover` let chance choose between two ledgers

**Mended.** A log that a recovery had given up won, and a node that had the later acknowledged bets set them aside. In one case `status` had said "That loses no answered bet".

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator. North recovered alone, twice. South then gave North up, drew a lower era, and took a bet. North returned with its disk, in a power cut.

- With the witness empty, a plain `recover` elected North.
- With the witness on a disk from before all this, everyone elected North, with no operator.
- With five voters and South dead, `--accept-loss` elected north-2, although north-1 and the witness had the bet. The command only warned.

## Cause

The vote of a log that has [parted](recoveries-share-an-epoch.md) from the candidate's does not count. But an empty or old log has parted from none, and could make up the majority.
And with loss accepted every vote counted, so the higher era won, which is a matter of chance.

## Fix

A replica does not stand or vote, but for a majority that is vouched for, while a voter has committed entries in an era that its own log has not been through.
It says so, and `recover` refuses and names both sides. The operator, who knows which was given up, moves that side's data away.

For that, a replica in a region reports what it has committed while it seeks an owner. A recovery that was cut short has committed nothing, and needs only consent, as before.
A recovery without that consent now needs a majority of voters that are both intact and not parted, where it took one majority of each.

At first a replica still stood if most voters had reached the era of its last committed entry. One old disk could make up that majority: beside a grant that had been cut short,
or if it went back to the ledger that was given up. And only a candidate kept the rule, which a witness that has trimmed its log cannot.

Then only the voters with the highest era kept it. If the witness alone had the grant of one more recovery, that was the witness, and it won: South set its disk aside.
So a replica in a region now keeps the rule even if another voter's era is higher, going by the era that it has committed. If it does not know that, [the witness objects instead](nobody-sees-the-rival-ledger.md).

## Test

`TestRecoverDoesNotChooseBetweenTwoLedgers`, `TestAnElectionByEveryoneDoesNotChooseBetweenTwoLedgers`, `TestAGrantThatWasCutShortDoesNotOutrankALedger`,
`TestAnOldDiskDoesNotBringBackALedgerThatWasGivenUp`, `TestAWitnessThatIsARecoveryAheadDoesNotChooseBetweenTwoLedgers`
and `TestAnEmptyDiskDoesNotOutvoteALogThatHasParted`. `recover.pml` (in `ccb1f64`), in which every grant is committed.

## Cost

The operator must empty a node even when the right log has the higher era and most voters, since the disks look the same either way. So too for a recovery that was cut short, if its grant
is on an earlier build, or [at a witness before protocol 10](a-witness-passes-for-a-second-ledger.md). Those reports are a few dozen bytes longer, in a form that every release reads.

A recovery could [look as if it was cut short](first-bets-outran-their-era.md) although it had answered bets.
