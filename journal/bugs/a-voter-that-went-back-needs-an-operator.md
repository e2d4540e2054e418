# A voter whose disk went back is counted as lost, and its shard waits for an operator

**Open.** No answer is wrong. `status` names the `recover` that ends the wait.

## How it showed
In two of 30,000 fresh seeds at `bd4696af`: 66000014720 and 66000016213. The referee holds that everyone could elect an owner. The nodes say that one voter has lost its data.

## Cause
Not traced to the end. In 66000016213, rot took both `homeward.mark` and `homeward.peers` of north-1, and its repair went back to before the damage. We have not read 66000014720.
Our guess is that such a disk now [passes for a replaced machine](../an-order-of-boots.md), and that the referee's `looksReplaced` does not know this way of looking so.

## Fix
None yet. First find out whether the peers could tell that disk from a new one. If they cannot, the referee's rule is too strict.

## Test
`TestEveryoneElectsBesideAVoterThatHasGoneBack`, which is expected to fail.

## Cost
The shard takes no bets until an operator runs `homeward recover`.
