# A spoiled index was kept because the stores were away

**Mended.** No release had this, and no wrong answer was seen.

## How it showed
An independent test of upgrades had `2920495c` [spoil an index](a-rebuild-joins-two-runs.md), and upgraded with both stores' folders empty. After about 35 s the node kept that index, although no entry was lost.

## Cause
After 30 s, any entry that could not be read was taken for lost. [The audit](a-kept-index-may-lack-a-lost-key.md) passed over all such entries, so it could pass a run without checking one record.

## Fix
A failed read of the stores now says whether any of them showed that it lacks the entry, by answering and listing other volumes of the shard. If none did, the stores may be away.
The audit then has no result, and the replica goes on waiting. That holds too when the entry it waits for has rotted on its own disk, and the stores have only the rest.

One store's word is enough, since a region may mount only its own. The other's has then been asked through the peers for 30 s.

## Test
`TestAnUpgradeThatCannotTellStartsWithNoLedgerAndChangesNothing`. The fix above went [once no old index was kept at all](a-kept-index-may-lack-a-lost-key.md).

## Cost
A replica that has evicted volumes serves nothing after the upgrade until a store lists a volume of its shard. That includes the case in which both stores have really lost them all.
