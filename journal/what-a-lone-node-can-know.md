# What a lone node can know of a token

**This stands.** A node that hears nobody cannot learn of a revocation, so each thing that it must do alone, it may do for a revoked token. We keep that list short, and `token revoke` fails until no such node is left.
The stricter rule that we built stopped all 24 markets when one shard's nodes were paused, where 8 go on today. The price is the five cases below.

## The argument
Take two runs that differ only in a revocation which a node does not hear of. Its disk, its configuration and its messages are the same in both, so it answers alike in both.
To refuse the token in one is to refuse a good token in the other. So each case is a choice between two promises, and no code keeps both.

| A revoked token can | Because a good one must be able to | What bounds it |
| --- | --- | --- |
| Stop an empty node, and read the stores through it, if it is in that node's `token_hashes` | Found a cluster, or salvage one whose other disks are gone | The node's joining. `token revoke` fails until no node has the hash |
| Salvage nodes that missed the revocation, beside a second token from their `token_hashes` | Salvage when no majority is left | [It takes two](bugs/one-token-stops-a-lone-node.md). `token revoke` has failed, and named those nodes |
| Read, retry and follow the feed at a node that is cut off | Resolve its bets just after a failure | [A minute](bugs/a-revoked-token-still-reads.md), unless the node is frozen with its clocks. The command has failed |
| Bet through missing nodes that can run a shard by themselves | Bet on a shard that has a majority, while the registry's shard has none | The command has failed, and said `may take bets` |
| See the status after a salvage, if it is an operator's and no remaining node knew | Learn that a salvage has happened, from a `cluster.json` that is older | It shows no bet. `token revoke` ends it |

The minute in the third row is also the exception to "a resolve that finds a record always answers". To drop either exception is to make the other unlimited.

## The tests that hold each bound
| Bound | Test |
| --- | --- |
| Once the command has succeeded, an empty node refuses | `TestAnEmptyNodeObeysNoRevokedOperator` |
| It takes two tokens | `TestANodeThatMissedARevocationObeysNoRevokedOperator` |
| Tokens are used 55 s into a cut, and not 61 s into it | `TestANodeThatStaysCutOffStopsUsingItsTokensAfterAMinute`, `TestAStreamEndsOnceItsNodeCannotVouchForAnyToken` |
| The command fails while a node is cut off or frozen | `TestARevokedTokenChangesNothingThroughANodeThatMissedIt`, `TestAFrozenNodeAnswersNoLocalReadForARevokedToken` |
| Only the nodes that it names take bets, and only until they hear | `TestARevokedTokenBetsOnlyWhereAndWhileTheCommandSaysThatItMay` |
| After a salvage, only the status | `TestEveryCallByEveryHolderAtANodeInEveryState` |
| A removed node comes back only if it takes part, and only to drain | `TestARemovedNodeThatTakesPartInASalvageComesBackOnlyToDrain` |

## Options
| Option | Built | Verdict |
| --- | --- | --- |
| Renew the lease on the tokens only from the registry's owner, which closes the fourth row | Yes | With three nodes a region and one copy, we paused both regional replicas of the registry's shard. 8 of 24 markets still took bets, and with this change none did. One run each |
| The same, for the steps of a salvage alone | Yes | Kept. It costs no bet anything |
| An empty node takes revocations from any peer that it hears | No | It helps only once the node has heard one. And a salvage beside an empty node would then be left with no token that the node accepts |
| An empty node looks for revocations in the stores | No | They are optional, lag the log, and may be what is lost |
| A node writes revocations outside its data folder | No | Its other files may be read-only, and a machine that is replaced has the old ones |
| `token revoke` takes the hash out of `homeward.toml` | No | It can reach only the operator's copy |

## Its neighbours
- **A removed node that takes part in a salvage comes back, as draining.** It may have the best log that is left, and only the operator can start it and have it take part. To refuse it would lose those bets.
- **[No one certificate can be revoked](bugs/one-certificate-cannot-be-revoked.md).** A list would reach only the nodes that are in touch, and those already refuse a removed node. For the rest, [replace the authority](../docs/security.md#replace-the-authority).
- **[A flood from a node's own address](bugs/a-flood-from-a-nodes-address.md) delays that node's return.** Until a handshake ends, a peer knows only the address and the hint from `ca.crt`. Telling the two apart sooner needs a secret that all nodes share and no client has, with its own rotation. We did not build that, nor limits on a token's CPU and bandwidth.

## What should make us decide again
A key service outside the cluster, which every node can be required to reach.
