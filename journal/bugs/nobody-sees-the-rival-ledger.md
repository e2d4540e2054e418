# A ledger that was given up wins, if no voter can tell that it is a rival

**Open.** `recover --accept-loss` elects the ledger that was given up, although a voter that answers has the later bets. It warns of that, where it should refuse.

## How it showed

In the simulator, with five voters. North recovered with loss, and replaced north-1. The witness alone then got the grant of one more recovery. South gave all those up, drew a lower era, and took a bet.
The witness returned, and so did north-2, on a disk that had North's first grant and did not know that it was committed. The other nodes were empty, but for south-1.

No node said that there were two ledgers. The command said "the log of witness-1 would be kept", that bets may be gone, and that a witness which was given up should be emptied first. With consent, the witness won.

## Cause

Each of the three misses [the rule](chance-chose-between-two-ledgers.md) in `rivalLedgers`:

- The witness has trimmed its log, so South's era could be its own past.
- South-1 looks only at eras below its own.
- North-2 is outranked by the witness, so it speaks only for what it has committed, which is from before both eras.

As a rule north-2 learns from the witness's report that its grant is committed (`learnMembers`), and then objects. Here the report named a later change of members, which north-2 lacks.

## Fix

None has been tried. North-2 holds the entry at which the witness's log starts, which is committed, but no report names that entry. Until then, heed the warning.

## Test

`TestAGrantThatIsNotKnownToBeCommittedDoesNotLetAWitnessChooseALedger`, which is expected to fail.

## Cost

None.
