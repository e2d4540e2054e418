# A node that joined after a salvage brought back a revoked operator's token

**Mended.** That token could make an admin token there.

## How it showed
An independent test of [the first fix](a-salvage-revives-the-operators-token.md) lost every disk that knew of the revocation, and replaced the hash on the machines that were up. After the salvage, it started another node empty, with its old configuration.

## Cause
A salvage doubts only the hashes that it is shown. Any other passed for one that an operator had added since.

## Fix
A node that joins a salvaged generation saves the hashes that it came with, beside the plan, and doubts them too. One that is added later is still a full operator's, so a lost admin can be replaced.
To doubt every hash of a joined node would have needed nothing saved. But it would have locked the operators out for good, once each node that took part had been replaced.

## Test
`TestANodeThatJoinsAfterASalvageBringsBackNoOperator`, in `test/e2e`.

## Cost
In a salvaged generation, a node that joins also doubts a sound hash that was added since the salvage. So use such a token to make an admin token, and then use that.
