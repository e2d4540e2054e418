# A revocation went to a node that was cut off

**Mended.** `token revoke` failed however often it was run, and the token went on working.

## How it showed
An independent test of tokens cut North off and killed a node in South, which stopped some shards but not the registry's. The command called a node in North each time.

## Cause
It preferred a node that heard every owner. With one shard stopped none did, so all ranked alike, and it took the first.

## Fix
It takes the node that hears the most owners. That also passes over an empty node, which has no routes and so missed no owner.

## Test
`TestARevocationGoesToNoCutOffNodeWhileAShardIsStopped`.

## Cost
None.
