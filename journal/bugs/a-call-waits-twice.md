# A call that was passed on twice waited twice

**Mended.** It was answered `unavailable` after 3.8 s, where [the API](../../docs/api.md) promises 2.5.

## How it showed
A tester of the core found it with real nodes. The shard could not answer, and the node that held the call died after 1.5 s.

## Cause
The node that had passed the call on sent it to another replica, and started its clock again.

## Fix
The 2.5 s count from the call's arrival. A call that has waited for over 0.5 s is not given to the node's own replica, which might hold it for 2 s more.

## Test
`TestACallThatIsSentAgainWaitsNoLongerInAll`.

## Cost
Such a call is told to try again where it might have been answered a little later.
