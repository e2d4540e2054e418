# Reconciling that could not end said only "Wait"

**Mended.** If a half that was needed lay behind an entry that could not be read, the shards went on for ever, and `status` said that it would end by itself. Nothing named the requests.

## How it showed
A review of the design, after [one bad bit](reconciling-passes-over-a-bad-entry.md) had left two shards' books apart for good.

## Cause
Only equal sums ended the work, and nothing looked at whether it was getting anywhere.

## Fix
Once a pass has gone as far back as it can, and no flow has changed for ten seconds although every shard answers, the owner says so. `status` shows it, and `HomewardReconcilingInVain` fires. The passes go on.
`books check --keys` reads the feed, and names each transfer that has one half. It cannot while the feed is stuck at the same entry, and then says that.

## Test
`TestReconcilingThatCannotEndSaysSo`, `TestWithAnyEntriesUnreadableReconcilingEndsOrSaysThatItCannot` and `TestTheRequestsBehindAGapAreNamed`.

## Cost
Nothing on a bet's path.
