# A restore or a failover changed the safeguards

**Mended.** A week's cooling-off became a day after a restore, or a second when the other region took over.

## How it showed

Two independent tests found it. One restored a backup by the manual's steps. The other left a test's `cooling_off` and `plain_accounts` in South's file, and killed North.

## Cause

Each owner went by its own `homeward.toml`. Nothing compared the files, and no backup had them.

## Fix

Both settings are in the registry, from protocol 15, and a file only asks for them.

- `found` takes the strictest of the regions' files. So does an upgraded ledger, once every node has recorded its own.
- Each changes when every active node of both regions has asked for the same. At first they were compared as a pair, and an independent test showed that a dispute over one vetoed the other. A file that leaves one out asks for no change. A node whose file differs says so in its log.
- Each generation's summary has its first values, and the registry's market has each change. So `restore` finds them in any backup or store.

| Option | Why not |
| --- | --- |
| Refuse a peer whose file differs | The setting could then change only with a stop, and a restore would still lose it |
| Let the strictest file always win | One node that lacked `plain_accounts = "always"` would end every plain bet |
| A command that sets them | Operators' steps would change, and the files would go on saying something else |
| Record them in a note at every founding | Until that was written, a node would again go by its own file |

`max_accounts` stays in the files. It is about a host's memory, its refusal is not final, and it must be possible to raise it while a node is dead.

## Test

`TestSafeguardsChangeOnlyWhenEveryNodeAsksForTheSame`, and `TestSafeguardsBelongToTheLedgerAndNotToAFile` with real restores.

## Cost

To go back to a default, name it. A change takes effect about a second after the last node has restarted, and not while a member is dead. A backup from before protocol 15 has no values, and [one that an older command began](an-older-backup-command-drops-the-safeguards.md) may lack `plain_accounts`. `restore` then says so, and goes by the new files.
