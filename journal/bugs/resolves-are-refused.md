# A key in doubt does not get its turn

**Mended.** Under overload a key stayed in doubt for over 10 s, while its shard took other bets.

## How it showed
On overloaded cores, one key was sent again 13 to 15 times and got `resource_exhausted` nearly every time.

## Cause
A resolve competed with bets at each of three gates. The window gave it no seat if many markets and tokens had filled it, and could also [shut on a long path](slow-answers-shut-the-window.md).
It waited for the disk in the bets' queue. And it was refused together with bets while the other region lagged.

## Fix
In the window, resolves now count only against each other, and bets make room for them. They have [their own queue for the disk](old-key-lookups-collapse.md), and in the SDK
[their own retries](retry-budget-starves-suspensions.md). While a region lags they are taken for a second longer than bets.

At first they were then all refused, until the region had worked off nearly all that it lacked. One that takes an eighth of the load needs over 20 s for that.
So from then on they may append a quarter as many bytes as the region syncs. Its backlog still shrinks. Entries from before the owner's epoch earn nothing, since it does not know their sizes.

Resolves that alone are more than a shard can write, or than that quarter, are still refused in part, since each needs a record. [Full disks](resolve-on-full-disks.md) refuse them too, once they have spent their part of the reserve.

## Test
[Credits](../credits.md) have since replaced the window. Its tests went with it, and their stories are played in `internal/core/credit`.

`TestManyMarketsAndTokensDoNotKeepAResolveOut`, `TestWhatAnOwnerStillTakesWhileItRefusesBets`, `TestAFloodThatWaitsForTheDiskHoldsUpNoResolveOrSuspension`,
`TestAKeyIsResolvedWhileALaggingRegionWorksOffItsBacklog`, `TestAFloodOfResolvesDoesNotKeepALaggingRegionBehind`.

## Cost
A flood of resolves can take up to four fifths of a window from bets, where it took about half. It can leave the other region 4 s behind, and not 3, and make bets wait a third longer for that region.
