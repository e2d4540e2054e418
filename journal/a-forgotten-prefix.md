# A forgotten prefix

**Stands.** The first deposit ends plain bets in the whole cluster, unless `plain_accounts` is `"always"`.
What settled it: `ana`, sent for `north.ana`, had a bet of a million pounds accepted with no money.
Its price: the answer to a cluster's first deposit waits for a change to the registry, and one that mixes the kinds must say so.

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| Reject a plain name if a funded account has the same one | Every plain bet would ask two other shards. `north_ana` and `anna` would still bet on trust |
| Make new markets `fundedOnly` once there is money | Markets from before the deposit would stay open to the mistake |
| Refuse plain bets at the gateway | A retry must get its original record, and a refusal with no record is not final |
| Choose the kind at `init` | The default would have to break either the first plain bet or the first deposit |
| Let heartbeats say which shards hold money | A node that has heard nothing cannot tell, and the first deposit would be answered before the others knew |
| **Record the first deposit in the registry** | Chosen. The registry is durable, is gossiped, and comes with every vote |

## What is left
- The answer to an accepted deposit waits until the nodes that its own node hears have the registry, and for at most a second. An owner that is cut off from that node hears through the others, a beat or two later.
- A registry with this note needs protocol 14. Money that is already there, after an upgrade or a restore, is recorded by the first node that applies it.
- A test deposit in a cluster of plain accounts ends its bets, until the setting is given. Only the role `funds` can make one.

Decide again if operators need the choice for each token or each market.
