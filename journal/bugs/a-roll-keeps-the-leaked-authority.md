# A roll could keep the authority that it was to replace

**Mended.** Every step of `certificate roll` could succeed and leave only the leaked key trusted, a power cut could undo `switch`, and `drop` after an interrupted `switch` disowned nodes.

## How it showed
- No page named `next-ca.key`. If it was not there at the second step, `switch` issued from the old key, and `drop` dropped the new authority.
- On btrfs, a power cut just after `switch` brought the old `ca.key` back.
- `drop` went ahead when `switch` had reissued only some certificates.

## Cause
`switch` took a missing `next-ca.key` for a step that was being repeated, and `drop` kept whichever authority signed. The rename of that file was never synced. And it was the first thing that `switch` did, while `drop` took it as proof of the last.

## Fix
Both steps refuse any key but the newest authority's. `switch` renames the key last, and syncs the folder. `drop` also checks each certificate that is in the folder. `add` replaces a new authority whose key was lost. A new node's folder is synced too.

## Test
Those in `internal/ops/bootstrap/rotate_test.go`, and `TestARollSwitchSyncsTheNewKeysName` (`test/e2e`).

## Cost
None.
