# `recover` failed for a node that was slow to agree

**Mended.** It exited 1, although the node had agreed and the shards came back.

## How it showed
`TestAPowerCutAndAnEmptyDiskWaitForAnOperator` failed once in CI, on two busy cores: `north-2: no answer in 1s`. That node's log shows the permission just afterwards.

## Cause
A permission got the second that a status gets. But the node first waits to hear from its peers, and then for a note to reach its disk.

## Fix
A node that runs out of time is asked again, up to five times. A permission is safe to repeat. One longer time-out would make every `recover` wait 3 s for a node that is out of touch.

## Test
`TestANodeThatIsSlowToAgreeIsAskedAgain`.

## Cost
If a node hangs just after giving its status, `recover` says so after 5 s, and not 1.
