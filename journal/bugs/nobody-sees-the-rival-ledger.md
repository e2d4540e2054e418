# A ledger that was given up won, if no voter could tell that it was a rival

**Mended.** `recover --accept-loss` elected the ledger that was given up, although a node that answered had the later bets. It should have refused.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator, with five voters. North recovered with loss, and replaced north-1. The witness alone then got the grant of one more recovery. South gave all those up, drew a lower era, and took a bet.
The witness returned, and so did north-2, on a disk that had North's first grant and did not know that it was committed. The other nodes were empty, but for south-1.

No node said that there were two ledgers. The command said "the log of witness-1 would be kept", that bets may be gone, and that a witness which was given up should be emptied first. With consent, the witness won.

A search for relatives found a shorter way. North replaced south-1 while it went on alone. South then gave North up, and only south-1 kept that ledger. The command did not even mention it.

## Cause

[The rule](chance-chose-between-two-ledgers.md) in `rivalLedgers` gave the benefit of the doubt twice:

- A witness passed over any era from before its first entry, and left that to the regions. But north-2 was outranked, so it spoke only for what it had committed, which was from before both eras. South-1 looks only at eras below its own.
- Each replica looked only at its own log's voters. Two ledgers need not have the same.

## Fix

A log that could be kept must be shown to have been through every era that another replica has committed. What cannot be shown counts as a rival.

- A witness leaves an era to the regions only if a voter there has committed as far as the era of its first entry (`aloneKnowsItsPast`). Otherwise only a landmark clears it. A witness that no log reaches cannot win, and says nothing.
- Every replica that reports counts, unless it is no voter and has retired or lost its data. A former voter retires once it sees the shard go on without it.

After one side is emptied, the nodes' registries may list different members. `status` took that for a cut link, and the nodes refused a `recover` that named a member of the other copy. Neither does so now.

## Test

`TestAGrantThatIsNotKnownToBeCommittedDoesNotLetAWitnessChooseALedger`, `TestRecoverSeesALedgerOnANodeThatTheOtherHasReplaced` and `TestARecoveryMayNameAMemberOfARivalRegistry`. `recover.pml` (in `ccb1f64`) has the witness's rule.

## Cost

The [wait for an operator](two-ledgers-wait-for-an-operator.md) now also happens beside a replaced node that has just returned with another ledger.
A witness may take a laggard of its own past for a rival, if that shows no landmark and no other voter knows better. To empty the laggard then loses nothing. Nothing changes on the wire or on disk.
