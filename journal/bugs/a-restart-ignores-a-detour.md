# `node restart` stopped a node that `status` said not to stop

**Mended.** Every shard had to wait for it. It came straight back, and bets waited under a second.

## How it showed
A tester of the operator's tools found it with real nodes, with North cut off from the witness in 1+1+1.

## Cause
The command spared a node that carried a bad link's traffic only while the witness stood in. A cut to the witness needs no stand-in.

## Fix
It also spares such a node if some shard would stop without it.

## Test
`TestARestartSparesTheNodeThatShardsNeedToGoRoundACut`.

## Cost
That node cannot be restarted by the command until the link is mended.
