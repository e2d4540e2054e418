# An append that was known to be lost waited for a second probe

**Mended.** A shard had no owner for 5 s after the last fault. Nothing was lost.

## How it showed
`homeward sim --seed 17995859065235` fails at `88e2db18` with *progress once faults end*. We had put that down to [the rule for returns](a-return-waits-for-another-shards-owner.md), without asking why the other shard had no owner.

| At | On 1+1+1, with North still catching up |
| ---: | --- |
| 11.29 s | south-1 is elected by the witness, whose path counts as narrow. So it has one append in flight at a time |
| 11.35 s | That one is refused, and the owner ignores the refusal: see below |
| 12.16 s | A probe is refused too, which proves that nothing is in flight. The owner still sends nothing |
| 12.51 s | It steps down, since no majority is taking its entries, and stands again at 15.7 s |

## Cause
A throttle rewinds Raft after each append. Raft therefore takes the refusal of a later probe for an old one, and ignores it. The entries went only with the next probe. Probes back off, and on a narrow path that every majority needs they pause as well.

## Fix
Until a new owner has committed its grant, such a refusal makes the next probe due at once, in `followers.onAck`. One append is in flight at a time, as before. It changes when entries are sent and no rule of safety, so no model changes.

At first every owner did so. One of the 256 seeds of `TestADetourByAThinWitnessCostsNoBetInAnySeed` then had 978 of its 1,000 bets accepted, which we did not trace. An owner that serves now waits for its next probe, as before.

We first mended the step at 11.35 s. The opening probe to a witness is held back until after its vote, then takes the throttle's one place, and its refusal is ignored because the vote foretold it.
Dropping that probe made the seed pass, but only by dealing its earlier elections anew. With the change confined to this election, the path changed 30 ms later and lost the next append, and the seed failed as before.
So that change was not kept. The probe still costs such an election one interval between probes. The fix that was kept makes the seed pass when it is confined in the same way.

## Test
`TestANewOwnerSendsALostAppendAgainAtOnce`.

## Cost
None was measured.
