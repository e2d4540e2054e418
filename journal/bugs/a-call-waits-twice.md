# A call that was passed on twice waited twice

**Mended.** It was answered `unavailable` after 3.8 s, where [the API](../../docs/api.md) promises 2.5.

## How it showed
A tester of the core found it with real nodes. The shard could not answer, and the node that held the call died after 1.5 s.

## Cause
The node that had passed the call on sent it to another replica, and started its clock again.

## Fix
The 2.5 s count from the call's arrival. That holds too if it then goes to the node's own replica.

At first such a call was refused instead. Over a link that was 800 ms late a shard then stalled for 15 s, and `TestAnOwnerIsElectedOverALateLink` failed.

## Test
`TestACallThatIsSentAgainWaitsNoLongerInAll` and `TestACallThatHasWaitedElsewhereIsAnsweredOnceAndInTimeByTheNodesOwnReplica`.

## Cost
Such a call is told to try again where it might have been answered a little later.
