# `node restart` stopped two regions at once, or refused for ever

**Mended.** No bet was lost.

## How it showed
An independent test interrupted `node restart --all`, and ran it again at once. In one run of six, both regions restarted together. In another, both stores had lost a volume, and no restart or upgrade could be made again.

## Cause
A node counts as a copy while it hands over its shards. And no shard has every copy while any disk has a hole.

## Fix
It waits while any node says that it is stopping, and a node drops a request whose caller has gone. Two runs from one cluster file take turns. Runs from two machines that begin in the same instant still do not.
If both stores answer and lack a volume, it asks only that every voter is current, and that each disk is verified but for holes which no peer can fill. The status has `lasting_holes` for that, so nodes of `2920495c` must still be restarted by hand.

## Test
`TestNoNodeIsRestartedWhileAnotherIsStopping`, `TestARollingRestartWaitsForAnotherFromTheSameFile` and `TestAVolumeThatIsLostForGoodStopsNoRestart`.

## Cost
Beside a lost volume, each node takes over 30 s.
