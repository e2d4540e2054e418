# Bets in flight spent the room that a small witness budget keeps for resolves

**Mended.** With a region dead and a small `witness_budget` spent, keys stayed in doubt until the region returned. And for up to 100 ms after bets were refused, `status` said that betting went on.

## How it showed
The outside check's scenario `spent-budget`. With 4 MiB the witness came to rest at 106 to 110%, and 150 keys were not resolved in 10 s. With 32 MiB they were. In three runs `status` exited 0 just after a bet was refused.

## Cause
Resolves may take a witness a sixteenth past its budget. But an owner hears late that the budget is spent, and the bets that it took meanwhile can be more than a sixteenth of a small one.

A replica described itself only every 100 ms, while it refused bets as soon as it heard.

## Fix
The sixteenth is counted from where the log stands a second after the budget was spent (`resolvesFrom`, in `server/host/storage.go`). The disk's own reserve bounds it as before.

A replica that finds no room for a bet describes itself in the same turn (`reportRefusal`, in `core/node/status.go`).

## Test
`TestAKeyIsResolvedAlthoughBetsInFlightOverdrewASmallBudget` and `TestTheStatusTellsOfASpentBudgetAsSoonAsABetIsRefused`. `TestResolvesTakeAWitnessOnlyALittlePastItsBudget` holds its limit still.

## Cost
A witness may keep what arrives in that second, and a sixteenth more. It does not remember where it stood, so each restart with its budget spent allows resolves another sixteenth.
