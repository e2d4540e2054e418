# A split vote lasted for seconds

**Mended.** After a power cut beside a slow disk, an election could take 11.5 s.

## How it showed
In 96 simulated power cuts with slow disks, late links and bids that were held up.

## Cause
A campaign that needs every vote waited out its time-out, though a rival had voted for itself. And every time-out allowed for the slowest disk, even if no majority needed it.

## Fix
Such a campaign ends when a rival stands (`core/shard/election.go`: `onRival`). A time-out allows only for the disks whose votes it needs (`group.go`: `syncToAwait`). Both change only when a campaign ends, which the models leave open.

## Test
`TestACampaignThatNeedsEveryVoteEndsWhenARivalStands` and `TestASlowDiskThatNoMajorityNeedsDoesNotLengthenACampaign`.

## Cost
None.
