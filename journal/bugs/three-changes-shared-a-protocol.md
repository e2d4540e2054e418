# An upgrade within protocol 10 ended exports, and broke backups

**Mended.** While a cluster of `769c7f7` was upgraded, `export --follow` exited with "that is not a cursor", and the older program called a sound backup damaged. No record was lost or wrong.

**Since replaced.** The gates of protocols 6 to 11 went with [one stop](../one-stop.md).

## How it showed
A tester of the operator's tools found it with real nodes. One node was upgraded, gave a reader a cursor with [fallbacks](a-cursor-names-a-lost-election.md), and was restarted. No other node could read that cursor.

## Cause
Three of our fixes shared protocol 10, on the ground that it had not been released. But a build that speaks 10 was there to be run, and knows none of them.
The others were [a witness's report of its commits](a-witness-passes-for-a-second-ledger.md), to which that build would rewind, and [the setting aside of one log](a-cut-short-recovery-costs-other-shards.md), which it ignores.

## Fix
All three wait for protocol 11. A backup's cursor has fallbacks only if its program asks for them, and its manifest is then in format 3.

A second tester found a fourth: [the landmark in a run of the index](an-index-without-a-telling-epoch.md). A node that was taken back called each such run damaged, and rebuilt it. That waits too.

## Test
`TestACursorHasFallbacksOnlyIfEveryNodeAndItsReaderCanParseThem` and `TestARunHasNoLandmarkUntilTheProtocolAllowsIt`. `TestAnUpgradeNeedsNoStop` now upgrades from protocol 10 too.

## Cost
One more version, a field in `ReadLogRequest`, and a format of the manifest. Those four fixes take effect only once every node has been upgraded.
