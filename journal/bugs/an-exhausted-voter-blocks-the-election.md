# After a power cut, one exhausted disk blocked every election

**Mended.** Every node answered, and no shard with a seat on that disk had an owner until it had room. Nothing was lost.

## How it showed
A tester found it with real nodes, once [bets had filled a witness](bets-spend-a-full-witness.md). Only an owner could trim that log, and `status` said that the shards would elect by themselves.
The simulator then showed it in three layouts, with a disk that another program had filled, at the witness or in a region.
No power cut is needed: it is enough that so many voters restart that the rest are no majority without the exhausted one.

## Cause
After a power cut an election needs every voter. An exhausted replica reports itself as stalled, and nobody stood in the hope of a stalled replica's vote. But it does vote: the last part of its reserve is kept for that.

## Fix
A replica that is stalled and full counts towards the prospect of an election by everyone, if those that take entries are a majority (`lease.Poll.tally`). Its vote does not end such a campaign early with a mere majority.
A tester of that fix found that it blocked `recover` too, so it counts towards a recovery likewise. `status` [now says which will help](status-waits-for-no-election.md): room, or a recovery.
The rules for votes and mandates are as they were, and the model already lets any replica stand, and lose any append. [exhausted.pml](../../model/exhausted.pml) checks the prospect.

If the exhausted replica alone has the newest entries, it will vote for nobody else. It [now stands then](an-exhausted-voter-has-the-newest-entry.md), to pass them on.

## Test
`TestAnExhaustedVoterLetsTheOthersElectAfterAPowerCut`, `TestAnExhaustedVoterLetsRestartedOnesRejoin`, `TestAnExhaustedVoterLetsARecoveryElectAnOwner`, and the tester's case.

## Cost
If a full disk has also stopped finishing writes, campaigns are held that cannot be won.
