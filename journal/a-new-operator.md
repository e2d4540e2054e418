# A new operator, with only the documents

Someone who had not seen the source set up `aecd803` on nine 2-core machines, 35 and 50 ms apart, with TLS, as `deploy/` says.
The machines had no running systemd, so the unit's command was run by hand as its user.

## What failed

1. **A power cut lost an acknowledged bet, and a restored ledger with it.** The operator copied each node's folder with `cp -R`,
   started the nodes, placed a bet, and cut the power everywhere half a minute later. The copied files were empty at every
   site. A node synced all that it wrote, and its newest segment at boot, but trusted the other files that it found. Every
   earlier test had made its disks in place, or synced them. A node now syncs its whole data folder, its configuration and its
   credentials before it uses them. `TestACopyThatWasNeverSyncedOutlastsAPowerCut` fails without that.
2. For the same reason a region's nodes would not start after a power cut: their configuration and renewed credentials were empty.
3. **`recover` said that one site still had its data when none had,** and opened an empty ledger for bets. It counted the
   sites that were not named, and did not ask what they held. It now refuses that, unless given `--accept-loss`.
4. Most commands in the documents failed as written, because the default folder was `dev`'s. `HOMEWARD_TOKEN` was ignored beside
   a cluster file, so a wallet's command ran as admin. An interrupted `node add` could not be undone. All are changed.

Left: a node that has been removed is not told so, and logs that it cannot keep a connection.

## What worked

Under 3,000 bets a second for seven minutes (1,260,752 bets, p99.9 169 ms, audit clean): adding a node took 3 s, removing a
founder 2 s, restarting or upgrading all seven 31 s, emptying a region 2 s and its return 4 s. All seven took up new
certificates within 3 s, and refused a revoked token within one. A region's power loss made one slow second, with a p99.9 of
586 ms. A backup of the seven nodes was restored onto five, and answered an old request id with its original record.
