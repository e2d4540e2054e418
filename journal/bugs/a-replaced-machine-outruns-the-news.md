# A replaced machine that still ran could fork the ledger, or answer for a bet that was then lost

**Mended.** News of a boot now travels with the entries that depend on it, and is saved ahead of them. [The design](../an-order-of-boots.md) has the options.

## How it showed
A review cut off the witness of 1+1+1, left it running, and started a replacement that reached only North. Between 6 and 44 ms later it split North and the replacement from South and the old witness.
Both sides accepted one key. On real processes, with the cut made as the replacement logged that it was vouched for, `f1015449` forked in 4 runs of 6, and the fix in none of 8.

We then wrote down all that the argument in `boots.go` assumes, and found two more ways. Both failed at `f1015449` at the first try.

## Cause and fix
| Cause | Fix |
| --- | --- |
| A node told its peers of a new boot at the next heartbeat. South had helped to vouch for it by then, and still took the old machine | Every frame carries the boots that its receiver has not confirmed |
| Boots were saved in the background. If both regions lost power first, they elected an owner with the old machine, and had forgotten the other | The boots also go into the log, ahead of the next write |
| A replica in the other region releases an entry by counting its own copy. An old machine that nobody heard was never told to stand aside, and answered for a bet that only it and the owner held | The frame with a vouching entry or a grant names its receiver's newest boot |

## Test
`TestNoCutJustAfterAReplacementLetsAKeyBeDecidedTwice`, which failed at 40 of its 100 cuts, `TestAPowerCutDoesNotMakeTheRegionsForgetAReplacement` and `TestAReplacedMachineThatNobodyHearsReleasesNoBet`.
[twice.pml](../../model/twice.pml) forks without any one of the three rules. The simulator's referee checks the first on every frame of entries.

## Cost
For a round trip and a beat after a restart, every frame is 13 bytes longer for each boot that its receiver has yet to confirm. So is one with a grant.
A node of `f1015449` reads all of this, but follows the rules only once it is upgraded.
