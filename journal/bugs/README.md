# Bugs

One page for each: how it showed, its cause, the fix, its test, and what the fix cost. The worst are first in each part. [Twelve lessons](../lessons.md) sums them up.
[A test](../../test/pages/pages_test.go) keeps this list, the pages, the [known issues](../../docs/known-issues.md) and the tests that are expected to fail in step.

## Open
- [A salvage of copied disks takes an earlier salvage's file](a-salvage-of-copies-takes-the-old-file.md)
- [A loss can take a batch's keys](a-loss-can-take-a-batchs-keys.md)
- [A folder that an older `backup` began lacks `plain_accounts`](an-older-backup-command-drops-the-safeguards.md)
- [A funded burst beyond capacity makes bets wait over 10 s](a-funded-backlog-is-not-worked-off.md)
- [Some rebuilds stop at a lost entry, although an index covers it](some-rebuilds-stop-at-a-lost-entry.md)
- [A repair that goes back past two salvages leaves its node in an old generation](a-repair-forgets-two-salvages.md)
- [A rotten piece of a history that was given up holds up a restore](a-rotten-piece-that-was-given-up-holds-up-a-restore.md)
- [A void runs during a hold whose halt was ended by hand](a-void-runs-during-a-hold.md)
- [A page of debts never shrinks for a very thin link](a-page-of-debts-never-shrinks.md)
- [A damaged thin run is mended from the archive, although a peer has a sound one](a-thin-run-is-mended-from-the-archive.md)
- [A file of deposits to new accounts can need a store](a-file-of-deposits-needs-a-store.md)
- [A new key on an old market needs a store](new-keys-on-old-markets-need-a-store.md)
- [A release under a loss limit needs a store](a-release-under-a-loss-limit-needs-a-store.md)
- [Some pairs of faults stop a shard for over 10 s](pairs-miss-the-limits.md)
- [If every disk is slow to search, shards move from one to the next](shards-tour-disks-that-all-crawl.md)
- [A surge begins with a long queue](a-surge-begins-with-a-long-queue.md)
- [The busiest shard bears an overload](the-busiest-shard-bears-an-overload.md)
- [A small disk that was not needed has no room for suspensions once it is](a-spare-small-disk-is-overrun.md)
- [No shard is handed to a region that is over a second away](a-region-change-waits-for-a-late-link.md)
- [A shard's return waits while another shard has no owner](a-return-waits-for-another-shards-owner.md)
- [On busy machines, the limits on time are missed](busy-machines-miss-the-limits.md)
- [A region that turns slow costs more than one that dies](stepping-aside-is-slower-than-dying.md)
- [A bet from long before its market makes that market need a store](an-early-bet-ties-its-market-to-a-store.md)
- [In three places, one bad bit costs a restart or the entries after it](rot-costs-more-than-its-entry.md)
- [A clock that is fast past the end of a certificate refuses it](a-fast-clock-refuses-certificates.md)
- [With a region dead, a shard that needs a full witness again takes no suspension](a-full-witness-is-needed-in-an-outage.md)
- [A node whose add failed passes for a member](a-failed-add-passes-for-a-member.md)
- [An index outgrows the limit on open files](an-index-outgrows-the-descriptors.md)
- [A resolve withholds a payout's record while the account's shard is stopped](a-resolve-withholds-its-record.md)
- [A resolve with a record waits at an owner that cannot release](a-resolve-waits-at-an-owner-that-cannot-release.md)
- [A call waits out the line, and then a replica](a-call-waits-out-the-line-and-then-a-replica.md)
- [Without stand-ins, a lost region cannot be replaced at other addresses](never-cannot-replace-a-lost-region.md)
- [After a loss, one stopped shard keeps every funded request undecided](a-stopped-shard-holds-up-all-funds.md)
- [nginx sends calls to a node that has fallen silent](nginx-waits-for-a-silent-node.md)
- [A flood from a node's own address delays its return](a-flood-from-a-nodes-address.md)
- [Nothing bounds a token's CPU or bandwidth](a-tokens-cpu-has-no-bound.md)
- [A node forgets at a restart that a salvage gave it up](a-given-up-node-forgets-at-a-restart.md)

## Limits
- [A file pays twice if its total or its batch's name is wrong](a-file-is-vouched-for-wrongly.md)
These lie [beyond the fault model](../../docs/promises.md#the-limits-of-the-fault-model), and each page argues why.

- [An entry that has rotted in every copy can stop its shard](rotted-in-every-copy.md)
- [`recover` goes ahead on old disks that no remaining node can tell from sound ones](no-remaining-disk-has-a-sign.md)
- [A machine that was replaced by a copy of itself passes for a snapshot, once it is restarted](a-copied-machine-passes-for-a-snapshot.md)
- [Nodes that a salvage gave up go on if they never hear of it](given-up-nodes-never-hear.md)
- [A salvage may cut off an answered entry that a remaining disk holds](a-salvage-cannot-tell-two-tails-apart.md)
- [In two cases, a node cannot tell a second ledger from its own](a-second-ledger-can-pass-for-the-first.md)
- [A rebuilt record has another position and time than the one that was answered](a-rebuilt-record-is-not-the-original.md)
- [Fast clocks on most voters make a shard's verified time too late](a-fast-clock-dates-a-log-too-late.md)
- [One certificate cannot be revoked](one-certificate-cannot-be-revoked.md)

## Requirements
These are only arithmetic, so each is [a requirement on hardware](../../docs/operating.md#what-the-hardware-must-do). Their tests still run, and are expected to fail.

- [Where a needed disk takes seconds to sync, a failover takes over 10 s](syncs-of-seconds-miss-the-limit.md)
- [A backlog takes as long as its bottleneck needs](a-backlog-needs-its-bandwidth.md)
- [A key stays in doubt once resolves have spent their part of a full disk](resolve-on-full-disks.md)

## Lost data and wrong answers
- [A null lifted a limit, or dropped an exclusion's end](null-lifts-a-limit.md)
- [A restore or a failover changed the safeguards](safeguards-are-only-in-a-file.md)
- [A halt that was denied stopped every market](a-denied-halt-is-in-force.md)
- [A deposit that was never made ended all plain bets](a-deposit-that-was-never-made-ends-plain-bets.md)
- [A held stake passed for a debt](a-held-stake-passes-for-a-debt.md)
- [The release of an older bet made room under a loss limit](a-release-makes-room-under-a-loss-limit.md)
- [A frozen customer could not exclude themselves](a-frozen-customer-cannot-exclude-themselves.md)
- [An export dropped what it had no column for, and exited 0](an-export-drops-what-it-has-no-column-for.md)
- [An export that went on in a new file after a kill had records twice](a-new-file-after-a-kill-repeats-records.md)
- [TypeScript read a `Date` as 1970, and returned the wrong statement](typescript-reads-a-date-as-1970.md)
- [A running export missed an early edit that kept its file's length](a-running-export-misses-an-early-edit.md)
- [The first cursors of `export --from-now` pointed at the ledger's beginning](the-first-cursors-from-now-point-at-the-beginning.md)
- [`books check` named causes that it did not know](books-check-names-the-wrong-cause.md)
- [A frozen owner counts a bet in the period that has ended](a-frozen-owner-counts-a-bet-in-yesterday.md)
- [A sender that was frozen with its owner got a late bet in](a-frozen-sender-vouches-for-a-frozen-owner.md)
These, and all below, are mended.

- [A file paid once `books resend` had failed, and its next run paid on top](a-file-pays-once-a-resend-has-failed.md)
- [Old and new commands shared no turn across batches](old-and-new-commands-share-no-turn.md)
- [A long file took only 64 accounts' turns](a-long-file-takes-few-accounts-turns.md)
- [Files that could pay the same money shared no turn](files-shared-no-turn.md)
- [A corrected id was paid again in its own batch](a-corrected-id-is-paid-again.md)
- [After a salvage, a respelt copy of a file paid twice](a-salvage-lets-a-respelt-file-pay-twice.md)
- [A line that said `declined` or `withdraw` was deposited](a-declined-line-is-deposited.md)
- [A file and its correction were each paid in part](a-file-and-its-correction-are-mixed.md)
- [`resettle --void` took back the payouts of a file that was running](a-void-takes-back-a-running-files-payouts.md)
- [A payout that had been reversed was called accepted](a-reversed-payout-is-called-accepted.md)
- [A file of deposits paid again after its saved copy](an-original-pays-after-its-copy.md)
- [A file and its saved copy that ran at once both paid](two-files-at-once-pay-twice.md)
- [A replaced machine that still ran voted in an election by everyone](a-replaced-machine-votes-again.md)
- [A replaced machine that still ran could fork the ledger, or answer for a bet that was then lost](a-replaced-machine-outruns-the-news.md)
- [A replaced machine of the last release was believed by a node that never met it](an-unmet-boot-of-the-last-release.md)
- [An index that was kept for a lost entry could lack that entry's keys](a-kept-index-may-lack-a-lost-key.md)
- [A piped export skipped records when its reader died](a-piped-export-skips-records.md)
- [The export's `statement` view gave a funded account a wrong balance](the-exported-statement-ignores-funds.md)
- [An older export went on writing after its schema was migrated](an-older-export-outlives-the-migration.md)
- [A repeated `reopen --prefix` ended a later suspension](a-repeated-reopen-ends-a-later-suspension.md)
- [Stops that are made before the upgrade ends count as one](old-stops-count-as-one.md)
- [The command of `2920495c` skips a market that has several suspensions](an-older-command-skips-a-market.md)
- [A machine that was replaced from a copy of its own disk is forgotten](a-cloned-machine-is-forgotten.md)
- [`recover` lost bets that the remaining nodes had known of](evidence-of-a-commit-is-forgotten.md)
- [A replaced machine that came back let both regions accept one key](a-replaced-machine-comes-back.md)
- [A restore left out bets that its stores held, and exited 0](a-restore-drops-what-the-stores-hold.md)
- [A salvage gave up bets that a store, a backup or a rebuilding node held](a-salvage-passes-over-copies.md)
- [A restore took a salvage that had been abandoned, and left out every later bet](a-restore-prefers-an-abandoned-salvage.md)
- [One rotten piece made a restore take the history that a salvage had given up](a-restore-revives-a-given-up-history.md)
- [`found` began an empty ledger beside stores that held the old one](found-beside-an-earlier-ledger.md)
- [Nodes that a salvage had given up heard of it, and went on taking bets](given-up-nodes-go-on.md)
- [Backups over a rotten part succeeded, and none could be restored](backups-over-a-rotten-part.md)
- [A time from a clock that ran ahead hid what a salvage gave up](a-repeated-time-dates-a-log.md)
- [A closed market with many removed selections hid others, or crashed its shard](a-long-row-spoils-the-index.md)
- [A rebuild copied half each of two index runs](a-rebuild-joins-two-runs.md)
- [A market that `2920495c` opened again did not know its earlier bets](a-market-that-began-again.md)
- [A second ledger of an earlier build can pass for a recovered one](a-plain-era-passes-for-a-clocks.md)
- [A node may follow a second ledger that it cannot tell from its own](the-guard-has-blind-spots.md)
- [A node with no room to set one log aside keeps restarting](no-room-to-set-a-log-aside.md)
- [A node whose log has parted gives up what it shares with the cluster too](a-parted-node-drops-what-it-shares.md)
- [Reconciling read a damaged entry as an empty one](reconciling-passes-over-a-bad-entry.md)
- [A store that could not be read still counted as a copy](a-store-that-fails-counts-as-a-copy.md)
- [Nodes that were rolled back replaced the stores' longer receipts](a-rollback-replaces-longer-receipts.md)
- [The TypeScript SDK believed errors and requests that it should not have](typescript-believes-too-much.md)
- [After a loss, money that had been handed over could be spent again](a-loss-lets-money-be-spent-twice.md)
- [A lost bet of 1 reversed a payout of 2,000,001](a-lost-penny-reverses-a-payout.md)
- [After a loss, accepted bets were refunded and not named](refunds-after-a-loss-go-unnamed.md)
- [A local read stated a later epoch than that of its contents](a-local-read-states-a-later-epoch.md)
- [A file with rounded ids was paid twice, and ordinary ids were refused](rounded-ids-are-paid-twice.md)
- [With older receipts and a missing file, a restore brought back what a salvage gave up](nothing-shows-where-a-salvage-cut.md)
- [A restore passed over a second history that lay only in old pieces](a-fork-in-old-pieces-goes-unseen.md)
- [Lines were paid under names that a spreadsheet or a cut had changed](resend-sends-changed-names.md)
- [A freeze from before the upgrade hid an exclusion](an-old-freeze-hides-an-exclusion.md)
- [`recover` lost bets over a copy from a quiet spell, and passed over the stores](an-idle-copy-passes-for-the-disk.md)
- [`recover` lost a bet although a remaining node had been shown the proof](a-mark-is-thrown-away.md)
- [Some writes still said that they had recorded nothing](more-writes-hide-their-doubt.md)
- [The SDKs dropped a bet's conditions and some shards' books, and a command an empty id](sdks-drop-fields.md)
- [A renewal ended a wider suspension](a-renewal-ends-a-wider-suspension.md)
- [A damaged index gave a key's second record, and a bad one cost every shard's](a-second-record-behind-damage.md)
- [A key that `2920495c` had decided twice could get its second record](a-second-record-from-memory.md)
- [A salvage passed over a running node that no remaining registry listed](a-salvage-passes-over-an-added-node.md)
- [With one token, `recover` skipped the stores, and went on from old disks](recover-with-one-token-skips-the-stores.md)
- [A name that `restore` had offered brought back bets that a salvage gave up](an-offered-name-places-a-cut.md)
- [`checkOnly` passed a market that it could not read](check-only-passes-an-unread-market.md)
- [A withdrawal's whole id let rounded deposits be sent](a-withdrawal-vouches-for-rounded-deposits.md)
- [A reopen of one prefix ended an older command's suspension of another](a-reopen-guesses-a-prefix.md)
- [A list with an amended market was half made, and an old node took a check for a creation](lists-of-markets.md)
- [A refused halt gave the wrong reason, or said that it had recorded nothing](a-halt-misreports-its-refusal.md)
- [A cut file paid 25 for 2500, and `okt-1` was paid again as `01-okt`](a-cut-amount-is-paid.md)
- [A file that joined an original and its reformatted copy paid twice](a-joined-file-pays-twice.md)
- [A joined copy that keeps its ISO date is paid again](a-joined-copy-keeps-its-iso-date.md)
- [A date with a weekday was paid again](a-date-with-a-weekday-is-paid-again.md)
- [Some commands hid what they had done, or had left undone](commands-leave-part-undone.md)
- [Resent money passed every guard, with no loss](resent-money-needs-no-loss.md)
- [An earlier loss's file ended a later loss's hold](an-old-file-ends-a-new-hold.md)
- [A second restore of one backup took the first one's file](a-second-restore-takes-the-old-file.md)
- [Winnings that came back after a loss made room in a later period](a-resent-payout-counts-in-a-later-period.md)
- [A reversal in an upgraded hold left its payout's room](an-upgraded-holds-reversal-leaves-room.md)
- [`books resend` had a withdrawal or a payout that was paid rejected for good](resend-has-true-lines-rejected.md)
- [The hold ended although a market had paid both sides of a resettling](a-hold-ends-without-a-reversal.md)
- [A hold misjudged what an earlier loss or an earlier release had left](a-hold-misjudges-an-earlier-loss.md)
- [`books resend` left two things unsaid, and refused a rise that it had aborted](resend-leaves-an-overdraft-unnamed.md)
- [After a loss, a reversal's debt passed for lost money](a-reversals-debt-passes-for-lost-money.md)
- [During the hold, a new deposit passed an exclusion or a limit that had been lost](a-deposit-passes-a-lost-exclusion.md)
- [`books resend` claimed lines that it had not put back](resend-passes-over-terms.md)
- [A rebuilt payout blocked the lost one that it corrected](a-rebuilt-payout-blocks-the-one-that-it-corrected.md)
- [`books resend` succeeded without a listed suspension](resend-passes-a-rejected-suspension.md)
- [`books resend` ended the hold without some of a file's lines](resend-ends-the-hold-without-some-lines.md)
- [A funded bet whose rejection was lost was decided afresh](a-lost-rejection-is-decided-afresh.md)
- [A bet from the hold got past a freeze or an exclusion that was resent](a-bet-from-the-hold-gets-past-a-resent-stop.md)
- [A void that was made again after a loss paid a plain wallet twice](a-repeated-void-pays-a-wallet-twice.md)
- [`books resend` refused suspensions and releases that had survived](resend-takes-a-blanket-for-a-suspension.md)
- [`books resend` took a reopen or an amendment for a listed suspension](resend-takes-a-reopen-for-a-suspension.md)
- [`recover` took a slow link for a dead store, and read a slow store for 43 s](recover-times-a-store-from-afar.md)
- [`books resend` advised a write-off that returned a stake twice](resend-advises-paying-a-void-twice.md)
- [A reopen ended a suspension that it did not name](a-reopen-ends-another-suspension.md)
- [Ending a freeze lifted a self-exclusion](ending-a-freeze-lifts-an-exclusion.md)
- [A freeze that was eased to an exclusion took a self-exclusion with it](an-eased-freeze-lifts-an-exclusion.md)
- [An upgrade forgot the leap that an earlier loss owed](an-upgrade-forgets-a-leap.md)
- [A damaged file of payments paid the wrong money](a-damaged-file-pays-the-wrong-money.md)
- [A file that a spreadsheet had saved paid again](a-respelt-file-pays-again.md)
- [An empty id or a null amount was taken for the default](nothing-is-taken-for-a-default.md)
- [A repeated settlement succeeded before the money had arrived](a-settlement-succeeds-before-its-credits.md)
- [A refused file of deposits, or list of markets, was half made](a-refused-list-is-half-made.md)
- [The answer to a halt could be wrong either way](an-ended-halt-succeeds.md)
- [During the upgrade, a halt that had been ended succeeded](an-ended-halt-succeeds-in-an-upgrade.md)
- [During the upgrade, ending a freeze lifted a self-exclusion](a-freezes-end-lifts-an-exclusion-in-an-upgrade.md)
- [A stock client's retry hid an accepted bet](a-stock-retry-hides-an-accepted-bet.md)
- [An export's files could differ from what its cursor said](an-export-beside-its-cursor.md)
- [A reopen of everything that left no mark can undo a later emergency stop](a-reopen-without-marks.md)
- [`recover` said that nothing was lost, on former voters with old disks](an-old-file-recovers-former-voters.md)
- [A renewal from an old copy of the folder forgot that a founder was added again](an-old-folder-forgets-an-add.md)
- [`mend` wrote a damaged backup's bytes into every replica](mend-takes-a-damaged-backup.md)
- [A retry was charged twice after one bad bit in an index](retry-charged-twice.md)
- [Founders that were added again started an empty ledger](node-add-hands-out-first-disk.md)
- [Any owner could make a node give up committed records](the-right-copies-are-set-aside.md)
- [A node that met a second ledger started again if it could not write](a-hold-needs-room.md)
- [A renewal let a founder that was added again start on its first disk](a-renewal-forgets-an-add.md)
- [One ledger's entries were appended to another's](ledgers-of-the-same-epochs.md)
- [Uncommitted entries of another ledger slipped past the landmarks](uncommitted-entries-pass-the-landmarks.md)
- [A cursor went on in a second ledger of the same epochs](a-cursor-crosses-ledgers.md)
- [A backup or an export from before protocol 10 went on in a second ledger](an-old-export-crosses-ledgers.md)
- [A cursor was refused although a recovery gave up no record](a-cursor-names-a-lost-election.md)
- [A cursor from before protocol 10 went on in a second ledger](an-old-cursor-crosses-ledgers.md)
- [A cursor that had passed a lost recovery was refused, although no record was given up](a-cursor-names-a-lost-recovery.md)
- [A backup could end on the side that a recovery gave up](a-backup-ends-on-the-lost-side.md)
- [A witness misjudged the landmarks that it had skipped](a-witness-misjudges-landmarks.md)
- [One old disk, around a swap, elected an owner without acknowledged bets](forgotten-vote-for-an-outsider.md)
- [`recover` let chance choose between two ledgers](chance-chose-between-two-ledgers.md)
- [A recovery that had answered bets passed for one that was cut short](first-bets-outran-their-era.md)
- [Two recoveries shared an epoch](recoveries-share-an-epoch.md)
- [`recover` gave up shards that it never listed](recover-widens-accept-loss.md)
- [Old and new voters both recovered one shard](old-and-new-voters-both-recover.md)
- [The old voters recovered beside those that a reseating had chosen](old-voters-recover-beside-a-reseating.md)
- [A voter forgot its vote for a reseating, and helped the old voters](a-reseating-is-forgotten.md)
- [`recover --accept-loss` elected old voters beside new ones that were only out of reach](silent-voters-may-be-running.md)
- [`recover --accept-loss` counted the log of a node that was cut off](recover-counts-a-node-that-is-cut-off.md)
- [An empty replica turned old after `status` had shown every copy](an-empty-replica-turns-old-unseen.md)
- [`status` showed every copy before an old disk had saved what it learned](every-copy-before-a-save.md)
- [`recover` ignored damage, and the pages had the last sound copy erased](recover-ignores-damage.md)
- [A snapshot passed for intact, and `recover` then lost bets](copy-of-an-earlier-incarnation.md)
- [A restore held no lock](restore-holds-no-lock.md)
- [A swap could leave bets on one region's voters alone](swap-onto-a-silent-newcomer.md)
- [`status` let a second site's disk go bad too early](every-copy-before-retiring.md)
- [`recover --url` started a second ledger on former voters](recover-starts-a-second-ledger.md)
- [A late reopen undid the emergency stop](late-reopen-undoes-suspend-all.md)
- [An owner that had been frozen accepted bets long after their deadline](frozen-owner-judges-deadlines.md)
- [A restore used versions again](restore-reuses-versions.md)
- [A reopen of everything that was still running undid a later emergency stop](running-reopen-undoes-suspend-all.md)
- [A reopen of everything took another's mark for its own](a-reopen-loses-its-mark.md)
- [A recovery that gave up marks let a reopen undo the emergency stop](a-recovery-gives-up-marks.md)
- [After a recovery, a stop's end mark vouched for a reopen that was still running](an-end-follows-another-mark.md)
- [`reopen --all` and `suspend --all` could miss each other's marks](a-reopen-goes-on-unordered.md)
- [A reopen with no version ended a later suspension](reopen-reads-its-version-late.md)
- [The documented wallet charged a double click twice](double-click-charged-twice.md)
- [`status` said that no bet was lost, with every copy gone or out of reach](no-bet-lost-with-every-copy-gone.md)
- [`recover` and `status` overlooked the witness's entries](recover-overlooks-the-witness.md)
- [`status` advised a `recover` that could not help](recover-advised-under-never.md)
- [An interrupted copy ruined the copy before it](interrupted-copy-ruins-offsite-backup.md)
- [A copied backup was called good before it was on the disk](copied-backup-not-synced.md)
- [A restore ignored HOMEWARD_DIR](restore-ignores-homeward-dir.md)
- [A restart replayed an entry that had rotted everywhere](a-restart-replays-a-hole.md)
- [An index from another history was believed, if it differed only in a rotten entry](an-index-that-differs-in-a-hole.md)
- [An index from another history was believed beside a hole, if no epoch told them apart](an-index-without-a-telling-epoch.md)
- [Rot that the scrub missed](rot-that-the-scrub-misses.md)
- [A log that had parted was deleted](parted-log-deleted.md)
- [Through a pool, the export wrote into another schema](export-through-a-pool.md)
- [An export wrote on in a file that another program had touched](export-into-a-touched-file.md)
- [The export made a huge version negative](export-negative-market-version.md)
- [An owner read named its successor's epoch](owner-read-names-the-next-epoch.md)
- [A deposed owner's tail let a recovery keep less than its survey saw](a-deposed-tail-lowers-the-floor.md)
- [Behind HAProxy, an accepted bet was answered `unauthenticated`](a-proxys-retry-is-refused.md)
- [A ledger that was given up won, if no voter could tell that it was a rival](nobody-sees-the-rival-ledger.md)
- [A deposed owner's tail passed for the log that a recovery had counted](a-deposed-tail-passes-the-floor.md)
- [A recovery that was cut short gave up bets in a later one that said it would lose none](a-cut-short-recovery-wins-later.md)
- [After a recovery that was cut short, `recover` promised another log than the one that won](a-cut-short-reseating-keeps-less.md)
- [`recover --accept-loss` listed two shards, and lost bets in two others](a-set-aside-disk-takes-other-shards.md)
- [After a recovery that was cut short, the next lost bets that a remaining node held](a-cut-short-recovery-costs-other-shards.md)
- [`recover` misjudged two kinds of recovery that were cut short](a-cut-short-recovery-is-misjudged.md)
- [Behind HAProxy, an accepted bet was answered `unauthenticated` by way of a hidden retry](a-library-repeats-what-a-proxy-lost.md)
- [A command's first attempt, left in a paused node, undid a later command](a-paused-attempt-undoes-a-later-command.md)
- [A real bad sector was never mended, and the disk still counted as a copy](a-real-bad-sector-is-never-mended.md)
- [A copy of a paid line was paid if the file had enough other lines](other-lines-hide-a-joined-copy.md)
- [The TypeScript SDK removed other selections than were meant](typescript-takes-a-string-for-a-list.md)
- [`recover --give-up` let money be withdrawn twice](recover-gives-up-a-generation.md)
- [A `void` line about one bet voided its whole market](a-void-of-one-bet-voids-its-market.md)
- [`recover` compared no store through nodes of `2920495c`](recover-reads-no-store-through-old-nodes.md)
- [A replaced machine that ran the last release was never refused](a-replaced-machine-of-the-last-release.md)
- [A spoiled index was kept because the stores were away](an-old-index-is-kept-while-the-stores-are-away.md)
- [Until protocol 13 was in force, a narrower reopen ended a wider suspension](protocol-12-keeps-one-suspension.md)

## Stalls
- [Going back to `88e2db18` broke the rota of deposits](going-back-breaks-the-rota.md)
- [Payouts spent a full shard's room for resolves](payouts-spend-the-room-for-resolves.md)
- [The line held writes for longer than their proxy waited](the-line-outlasts-its-proxy.md)
- [A short burst handed a shard to another token's flood](a-short-burst-hands-a-shard-to-a-flood.md)
- [A cancel overtook its own bet in the line](a-cancel-overtakes-its-bet.md)
- [A reversal let huge bets fill a market's escrow](a-reversal-lets-huge-bets-fill-the-escrow.md)
- [A cut after a rise that had come due waited for a clock](a-cut-after-a-rise-waits-for-a-clock.md)
- [A deposit beyond `max_accounts` stayed in doubt](a-deposit-beyond-max-accounts-stays-in-doubt.md)
- [One `ListMarkets` stopped a shard's owner, and then the next](a-long-list-overfills-a-frame.md)
- [The line took waiting for work](the-line-takes-waiting-for-work.md)
- [Copies of relayed calls filled a hot shard's queue](relayed-calls-were-started-again.md)
- [A window stayed narrow for as long as a region was rebuilt](a-window-stayed-narrow-in-a-rebuild.md)
- [An exclusion with an end waited behind ordinary calls](a-dated-exclusion-is-not-a-stop.md)
- [A reader of the feed on a thin link never got a page](a-reader-on-a-thin-link-gets-no-page.md)
- [A Go reader of the feed never tried the nodes that its file left out](a-reader-never-tries-unlisted-nodes.md)
- [The Go SDK retried on a connection that had stalled](go-retries-on-a-stalled-connection.md)
- [With a region dead, a bet that was shed waited out its relay](a-shed-bet-waits-out-its-relay.md)
- [A rebuild crawled beside a starved node](a-rebuild-crawls-beside-a-starved-node.md)
- [A voter that had been vouched for was taken for a replaced machine](a-voter-that-went-back-needs-an-operator.md)
- [A region that relays for the witness catches up by one append a second](a-relay-catches-up-one-append-a-second.md)
- [A stop waited behind its program's other traffic, and a feed that paused was cut](a-stop-waits-behind-bulk-work.md)
- [Go's `Halt` never returned while a region was cut off](a-halt-is-outrun-by-its-hedge.md)
- [A short start of a second machine in an outage stopped every shard](a-deaf-machine-stops-every-shard.md)
- [A node of the last release stayed refused after a spare had run](a-sound-old-node-stays-refused.md)
- [An owner withholds entries from the region that it waits for](a-shard-has-not-settled-after-its-faults.md)
- [A replaced machine that its supervisor starts again stops its replacement](a-supervised-old-machine-stops-its-replacement.md)
- [Two added nodes that never ran stopped shards after a power cut](adds-that-never-ran-block-a-start.md)
- [Each refusal of a salvage changed the name that it asked for](a-salvages-names-keep-moving.md)
- [One lost request for a vote held up an election for 9 s](a-lost-vote-holds-up-an-election.md)
- [A node that had been cut off drove its neighbour's shards away](a-neighbour-back-from-a-cut.md)
- [`books check` killed the owners of a cluster with many shards](the-books-overfill-a-frame.md)
- [A rebuild waited for a store that it should not need](a-rebuild-waits-for-a-store.md)
- [A node that lost its stubs filled its disk for good](lost-stubs-fill-the-disk.md)
- [Two slow voters and a dead owner elected nobody](a-slow-vote-looks-free.md)
- [A roll of the authority voids the letters of introduction](a-roll-voids-the-letters.md)
- [A dead newcomer blocks the election after a power cut](a-dead-newcomer-blocks-the-election.md)
- [Before protocol 10, a witness takes lagging witnesses for another ledger](lagging-witnesses-before-protocol-10.md)
- [A merge of two recoveries removes a voter that was not drained](a-merge-removes-a-voter.md)
- [An older release's recovery can pass for a second ledger](an-old-recovery-passes-for-a-second-ledger.md)
- [Two ledgers wait for an operator](two-ledgers-wait-for-an-operator.md)
- [An owner whose ledger had stopped kept its shard](a-stuck-owner-keeps-its-shard.md)
- [An owner that could not search its index kept its shard](an-owner-that-cannot-search-keeps-its-shard.md)
- [A hot capped market fell behind on a starved owner](capped-market-on-a-starved-owner.md)
- [One full witness of three stopped every shard](one-full-witness-of-three.md)
- [Slow answers shut the window](slow-answers-shut-the-window.md)
- [An overload costs capacity](an-overload-costs-capacity.md)
- [A surge never ends](surge-never-ends.md)
- [An overload on starved cores was shed too late](overload-on-starved-cores.md)
- [One slow node after another](slow-node-after-another.md)
- [A slow region](slow-region.md)
- [A region is cut off twice](region-cut-off-twice.md)
- [Markets that stay passed 250 ms in the second of a region's loss](markets-that-stay-pass-250-ms.md)
- [The drills' load did not enter at its `via`](load-leaves-its-via.md)
- [The emergency stop asked only one region](suspend-all-asks-one-region.md)
- [A thin link stopped every shard](thin-link-stops-every-shard.md)
- [A suspension waited for seconds behind a thin link](suspension-behind-a-thin-link.md)
- [A shard went home over a thin link, and stalled for 10 s](going-home-over-a-thin-link.md)
- [A change of path let a crowd into a thin uplink](a-crowd-follows-a-change-of-path.md)
- [A crowd of waiting bets was sent to a starved voter that every majority needed](a-crowd-reaches-a-starved-voter.md)
- [A starved relay was kept beside one that was well](starved-relay-is-kept.md)
- [A thin witness dropped the heartbeats that would have spared it](a-thin-witness-drops-heartbeats.md)
- [A ring of one-way cuts stopped every shard](ring-of-one-way-cuts.md)
- [A link that flapped quickly was never left](a-link-that-flaps-quickly.md)
- [A link that was cut for every other beat was left late](a-link-that-flaps-with-the-beat.md)
- [The rules for relays kept bets waiting beside a sound majority](relays-kept-bets-waiting.md)
- [A witness gave way to a learner, again and again](witness-gives-way-to-a-learner.md)
- [A region that could not receive blocked its own failover](deaf-region.md)
- [A site that missed a replacement could not take over](newcomer-is-turned-away.md)
- [A catch-up over a thin link never ends](catch-up-never-ends.md)
- [A follower far behind a hot shard never caught up](throttle-never-ends.md)
- [The SDK sends bets to a node that is cut off](sdk-routes-to-cut-off-node.md)
- [No owner was elected over a late link](late-link.md)
- [No shard was handed over across a long path](no-handover-over-a-long-path.md)
- [No shard had every copy while the other region was far away](a-distant-region-is-no-copy.md)
- [A near voter that restarted stopped shards whose other voters were far away](a-restarted-voter-hides-the-distance.md)
- [An owner with a full disk would hand over to no slower node](a-full-owner-is-never-replaced-by-a-slower.md)
- [Bets in flight spent the room that a small witness budget keeps for resolves](bets-in-flight-spend-the-resolves-part.md)
- [A late frame made a sound disk old](late-proof.md)
- [A disk that is offered too many old keys answers none](old-key-lookups-collapse.md)
- [A key in doubt does not get its turn](resolves-are-refused.md)
- [An old cluster file hides a region's new nodes](old-cluster-file-no-failover.md)
- [One stopped shard spends every shard's retries](retry-budget-starves-suspensions.md)
- [A lost attempt is never repeated](lost-attempt-never-repeated.md)
- [A node hung on its log, and stayed ready](hung-node-stays-ready.md)
- [A restart waited for a region that lagged](restart-behind-a-laggard.md)
- [A split vote lasted for seconds](split-vote-lasts-seconds.md)
- [A starved node found itself punctual](starved-node-finds-itself-punctual.md)
- [Nodes added to a queue that they knew of](queues-multiplied-stalls.md)
- [A region's return stalled the shard that had left it](return-by-way-of-the-witness.md)
- [A region that came back left new bets unanswered](backlog-taken-for-a-queue.md)
- [A witness kept the log of a shard that had left it](former-seat-keeps-its-log.md)
- [A shard went home to a node that could not reach the other region](handover-reach.md)
- [A shard stayed away from a node that had never failed it](the-wait-to-go-home.md)
- [A shard changed owner more often than its faults called for](moves-that-were-not-needed.md)
- [One disk from before a move left shards waiting for an operator](old-disk-from-before-a-move.md)
- [The SDK preferred a node that it had never asked](a-node-never-asked-draws-bets.md)
- [`recover` was agreed to, and nobody stood](recover-stalls-beside-another-era.md)
- [`status` said that nodes would elect an owner by themselves, where none could win](status-waits-beside-a-cut-short-recovery.md)
- [A witness took lagging witnesses for another ledger](a-witness-disowns-lagging-witnesses.md)
- [A region that was given up returned with a removal that the recovery lost](a-lost-removal-returns.md)
- [A change through a node that had just been given up removed a voter](a-change-outruns-the-note.md)
- [A node that returned before the recovery's note finished its merge](a-merge-outruns-the-note.md)
- [The copy of a node that returned before the recovery's note was taken](a-copy-outruns-the-note.md)
- [A later recovery brought back a removal that was lost, and cut off a voter](a-later-recovery-removes-a-voter.md)
- [A copy of the registry that was being given up took a removal out of one that was kept](a-given-up-copy-undoes-a-removal.md)
- [A removal that outlasted a recovery cut off a node that was not drained](a-removal-outlasts-a-recovery.md)
- [A resting replica waited for ever for one that would never stand](waiting-for-a-wrong-clock.md)
- [An uncommitted entry beside a bad sector restarted its node for ever](an-entry-beside-a-bad-sector.md)
- [An owner whose clock was just too fast refused every deadline, and stayed](a-clock-at-the-edge.md)
- [An owner with a wrong clock would hand over to no slower region](an-outvoted-owner-keeps-its-shard.md)
- [Bets spent the reserve of a full witness](bets-spend-a-full-witness.md)
- [After a power cut, one exhausted disk blocked every election](an-exhausted-voter-blocks-the-election.md)
- [After a power cut, a shard waited for room if an exhausted disk alone had its newest entry](an-exhausted-voter-has-the-newest-entry.md)
- [Disks that took over 1.2 s a sync stopped a shard for good](slow-disks-elect-for-ever.md)
- [A write that joined a sync late made a slow disk look quick](a-late-write-hides-a-slow-sync.md)
- [A recovery kept waiting the empty voter that it needed](a-recovery-waits-for-a-skip.md)
- [An old disk with no generation stopped its shards, and no cure was offered](an-old-disk-with-no-generation.md)
- [A rebuild waited for ever for its log to reach a copied index](a-copied-index-outruns-its-log.md)
- [`status` did not name the owners that kept an empty node from joining](a-stranger-owns-another-generation.md)
- [A node stopped if a shard left it while a checkpoint waited](a-checkpoint-meets-a-forgotten-log.md)
- [With slow disks at the witness, one restart kept keys in doubt for 16 s](slow-disks-prolong-the-doubt.md)
- [Beside slow disks at the witness, a restarted owner keeps keys in doubt for up to 13 s](resolves-take-turns-beside-slow-disks.md)
- [A slow disk took over 10 s to catch up on a few seconds of bets](a-slow-start-on-a-slow-disk.md)
- [A full owner would hand over to no region with a wrong clock](a-full-owner-wants-a-true-clock.md)
- [Settings that a node accepted broke the 10 s](settings-outlast-the-ten-seconds.md)
- [A path counted as narrow for as long as its node had run](narrow-for-as-long-as-the-node-had-run.md)
- [A recovery that came to nothing cost a replica its vote](a-failed-recovery-costs-a-vote.md)
- [Failovers doubled the wait to go home](failovers-doubled-the-wait-to-go-home.md)
- [The witness stood in for a starved owner's own delay](a-stand-in-for-the-owners-own-delay.md)
- [A node whose links flapped drove the shards from its neighbours](a-flapping-node-drives-shards-away.md)
- [An election by everyone did not wait for a far voter](everyone-includes-the-far-voter.md)
- [A recovery's grant that only the witness had passed for a second ledger](a-witness-passes-for-a-second-ledger.md)
- [With true clocks, bets with a deadline were never decided beside a voter that kept stalling](deadlines-beside-a-stalling-voter.md)
- [After a failover, padding and a needless election kept a thin link to the witness full](padding-fills-a-thin-link.md)
- [A call that was passed on twice waited twice](a-call-waits-twice.md)
- [Shards that could not answer held up the emergency stop of sound ones](a-stuck-shard-holds-up-every-page.md)
- [Behind HAProxy, a stream was not cut when its node died](a-stream-hangs-behind-the-proxy.md)
- [The feed waited for the lease on the tokens](the-feed-waits-for-the-tokens.md)
- [One shard with no owner stopped an old export for every shard](an-old-export-waits-for-one-shard.md)
- [Beside an exhausted witness, one restart stopped shards for up to 18 s](a-restart-beside-an-exhausted-witness.md)
- [Beside two wild clocks, a shard changes owners again and again](wild-clocks-move-a-shard.md)
- [A node's graceful stop hung or ended a TypeScript program](typescript-meets-a-goaway.md)
- [Reads of a market with many removed selections broke a stock gRPC stream](removed-selections-burst-a-message.md)
- [A node whose disk had hung held its calls for 2 s](a-hung-disk-holds-its-calls.md)
- [An emptied region took over, but none of its nodes was ready](an-emptied-region-is-never-ready.md)
- [After a restart, an owner gave a shard back to a node that kept turning slow](a-restart-forgets-failed-returns.md)
- [Two tokens could share one allowance of credits](two-tokens-share-one-allowance.md)
- [A call that a hung disk had freed was answered again](a-freed-call-expires-too.md)
- [A node that took a removed name could be turned away by a peer that missed its add](a-reused-name-has-an-early-certificate.md)
- [nginx kept calling a dead region, and dropped a call that had Proxy-Connection](nginx-keeps-calling-a-dead-region.md)
- [The Go SDK learnt no node from one that was listed with its site](go-learns-no-node.md)
- [A new reader of the feed hears nothing while its node waits for a dead peer](the-feed-waits-for-a-silent-peer.md)
- [The only detour between the regions is rested for up to 16 s](the-only-detour-rests.md)
- [Detours by way of a thin witness crowd out its own copy](detours-crowd-a-thin-witness.md)
- [The upgrade could not get past an entry that it could not read](an-upgrade-meets-an-unreadable-entry.md)
- [An upgraded node that could not read its history stayed down, or took a shard that it could not serve](an-upgrade-waits-on-a-store-with-no-volume.md)
- [No node could be rebuilt past an entry that had rotted everywhere](no-rebuild-past-a-lost-entry.md)
- [A sparse market whose volumes were in S3 could not be voided, or paid out from a file](a-season-long-market-cannot-be-paid-out.md)
- [A void of a large old market gave up partway](a-void-gives-up-behind-itself.md)
- [A suspension by prefix sent one call after another](a-prefix-is-suspended-call-by-call.md)
- [One stopped shard kept a whole match from being suspended](a-stopped-shard-stops-a-prefix.md)
- [A shard that stopped after its list held up a change by prefix](a-prefix-waits-for-a-shard-that-stops-late.md)
- [HAProxy's last resort and the feed's prefix left accounts out](two-lists-leave-accounts-out.md)
- [Behind nginx, one unready node stopped stock gRPC clients](a-watch-through-nginx-stops-a-client.md)
- [Sixteen bets that needed a store stopped all funded bets between two shards](stuck-bets-stop-a-whole-lane.md)
- [One token's bulk work shared an owner's queues with others' bets and suspensions](bulk-work-needs-no-credit.md)
- [A burst on one market overran its owner, and deposed it](a-burst-overruns-its-owner.md)
- [A stopped shard held up its token's batches for other shards](a-stopped-shard-holds-up-batches.md)
- [A node that crashed hung if its log was not read](a-crash-waits-for-its-log.md)
- [A region that is 900 ms away and a little behind needed over 10 s to take over](a-slow-start-over-a-long-path.md)
- [A narrow path was given a whole crowd of bets, or the same ones twice](a-narrow-path-is-flooded.md)
- [An idle path to a starved node passed for wide](an-idle-path-to-a-starved-node.md)
- [A witness was elected again and again, since only slow nodes got its log](a-witness-is-elected-again-and-again.md)
- [An owner that was restarted handed nothing over across a long path](a-restart-hands-nothing-over-a-long-path.md)
- [Behind nginx, a stream stayed silent for two minutes after its node died](a-stream-hangs-behind-nginx.md)
- [A wall clock outside the certificates' dates cuts its node off](a-wild-clock-refuses-certificates.md)
- [A shard that went on without a full witness took no suspension once it needed it](a-full-witness-is-needed-again.md)
- [A short start of a replaced machine, while a region was down, stopped every shard](a-stray-start-stops-every-shard.md)
- [A refused machine kept cutting off its replacement](two-machines-cut-each-other-off.md)
- [An upgraded replica ignored a mend once it had chosen to keep its old index](an-upgraded-replica-ignores-a-mend.md)
- [After a stall, sweeps overtook the bettors' retries and aborted their bets](sweeps-overtake-retries.md)
- [An append that was known to be lost waited for a second probe](a-lost-append-waits-for-a-second-probe.md)
- [An owner that left in a swap rested as if it had failed](a-swap-counts-as-a-setback.md)

## Security
- [A settler kept a cashier's turn from ending](a-settler-keeps-a-turn-from-ending.md)
- [A rejected bet could block a market's files, or end their turn](a-bettor-blocks-a-markets-payout-file.md)
- [Lists within a request's lists cost a node gigabytes](lists-within-lists-cost-gigabytes.md)
- [`token revoke` succeeded although an empty node would obey the operator's token](a-lone-node-obeys-a-revoked-operator.md)
- [The steps of a salvage showed every bet to a revoked token, and to the operator's](obey-shows-bets.md)
- [One bad bit in homeward.registry brought back a revoked first-admin](a-bad-registry-revives-a-token.md)
- [A salvage brought back a revoked operator's token](a-salvage-revives-the-operators-token.md)
- [A revocation that waited in a paused node ended the next token of that name](a-late-revocation-ends-a-namesake.md)
- [The record of actions lacked every salvage, and could lack a recover](actions-lack-a-salvage.md)
- [A wallet's copy of cluster.json could make an admin token](a-wallets-file-makes-an-admin.md)
- [A few malformed requests made nginx refuse everybody's bets](a-stranger-empties-nginx.md)
- [Behind HAProxy, an unread redirect held up everybody's bets](an-unread-redirect-holds-up-bets.md)
- [One malformed header ended every call on its connection](a-bad-header-ends-a-connection.md)
- [Behind nginx, a refusal could break off, or fail another client's bet](a-second-reset-breaks-a-refusal.md)
- [A node with an empty disk believes a removed node's old letter](an-old-letter-is-believed.md)
- [A node that cannot know of a revocation answers the token's local reads and feed](a-revoked-token-still-reads.md)
- [Connections that hung up stayed in memory](hang-ups-stay-in-memory.md)
- [One malformed frame switched off the count of requests](one-frame-past-the-limit.md)
- [A revoked token could make an heir, or place a bet](revoked-admin-makes-an-heir.md)
- [A node that was cut off took `recover` from a revoked token](revoked-admin-permits-a-recovery.md)
- [A node that was given up brought back a revoked token](a-given-up-registry-returns.md)
- [A node whose clocks both stopped kept a revoked token](stopped-clocks-keep-a-token.md)
- [A revoked token read from other nodes through one that had been frozen](a-revoked-token-reads-through-a-frozen-node.md)
- [A revoked token read from a node that had been paused](a-revoked-token-reads-after-a-pause.md)
- [A rival copy of the registry brought back a revoked token](a-rival-registry-is-believed.md)
- [A recovery from a log that was older than two rival registries merged neither](a-log-older-than-both-rivals.md)
- [A merge of two registries forgot all but the last 512 revocations](a-merge-forgets-old-revocations.md)
- [A node that was given up finished its merge as it returned](a-given-up-node-finishes-its-merge.md)
- [A rival registry let a removed node back in](a-rival-lets-a-removed-node-in.md)
- [A merge of two registries removed a node that was in service](a-merge-removes-a-live-node.md)
- [A restart in the middle of a recovery brought back a revoked token](a-restart-loses-a-merge.md)
- [A rival's lease let a frozen node use its own](a-rivals-lease-vouches-for-a-frozen-one.md)
- [An owner took a revoked token that it no longer remembered](an-owner-forgets-a-revoked-token.md)
- [Each shard's vote carried its own copy of the registry](each-vote-carried-the-registry.md)
- [A rival registry's stamp passed for having a revocation](a-rival-stamp-confirms-a-revocation.md)
- [A token could block its own revocation](a-token-blocks-its-revocation.md)
- [One token's pages held up another's](pages-share-one-queue.md)
- [A trading token could make nodes drop each other's packets](a-mark-spoils-a-packet.md)
- [Changes to the registry piled up](registry-backlog.md)
- [A page of actions after a huge position held old ones](actions-wrap-around.md)
- [A roll could keep the authority that it was to replace](a-roll-keeps-the-leaked-authority.md)
- [Stopping very many markets could spend a full disk's reserve](many-markets-spend-the-reserve.md)
- [A trading token could spend the reserve](trading-spends-the-reserve.md)
- [The last defence dropped the innocent, and raised its allowance without limit](the-guard-drops-the-innocent.md)
- [A stranger could close a connection that tokens shared](strangers-close-shared-connections.md)
- [Behind HAProxy, a client that read slowly stopped other clients' bets](a-slow-reader-stops-bets-behind-the-proxy.md)
- [Behind HAProxy, an unread answer held up other clients' calls of its kind](calls-of-a-kind-wait-behind-the-proxy.md)
- [A signal, a lost log or an interrupted call ended a node](a-signal-ends-a-node.md)
- [A node misjudged its descriptors and its volumes](descriptors-and-volumes.md)
- [A crowd of valid callers evicted itself](a-crowd-evicts-itself.md)
- [gRPC's own retries never happened](grpc-never-retries.md)
- [Markets, and their filters, had no bound](markets-without-bound.md)
- [A revoked token kept its memory and its connections](a-revoked-token-keeps-its-memory.md)
- [`OPTIONS *` never waited for its turn](options-outside-the-quota.md)
- [Three limits of the client port were not kept](small-limits.md)
- [A call whose token was revoked under it got no answer](a-revoked-call-panics.md)
- [With a long record of actions, no token could be revoked](a-long-record-stops-every-change.md)
- [Through a tunnel, an operator's commands gave the token to whatever listened on their own host](a-survey-through-a-tunnel.md)
- [With `--url` at a tunnel, the SDK gave its token to whatever listened on its own host](a-tunnel-leaks-the-token.md)
- [During an upgrade, `token revoke` believed a node that had not waited for the others](an-older-node-confirms-a-revocation.md)
- [An error quoted a long header whole, and could so hold up bets behind HAProxy](an-error-quotes-a-long-header.md)
- [Nodes that had lost their registries vouched for each other's revoked tokens](lost-registries-vouch-for-each-other.md)
- [A node that joined after a salvage brought back a revoked operator's token](a-returning-node-revives-an-operator.md)
- [A node whose registry had rotted believed a peer that had missed a revocation](a-stale-peer-ends-a-doubt.md)
- [One revoked token could stop and read a node that had missed its revocation](one-token-stops-a-lone-node.md)
- [An early answer in HTTP/2 hid a fault in the rest of its request](an-early-answer-hides-a-fault.md)
- [A revocation went to a node that was cut off](a-revocation-goes-to-a-cut-off-node.md)
- [An operator's token could not be revoked once one node had dropped it](a-token-that-one-node-lacks-is-not-revoked.md)
- [After a salvage, a new disk put a new operator's token in doubt](a-new-disk-doubts-a-new-operator.md)
- [`token revoke` denied a token that only a silent node listed](a-revocation-overlooks-a-silent-node.md)

## Commands and repairs
- [The current version ended another token's freeze, and then another's exclusion](the-current-version-ends-anothers-stop.md)
- [Ordinary references passed for dates](ordinary-references-pass-for-dates.md)
- [Two ordinary files waited for each other's turns](two-files-wait-for-each-others-turns.md)
- [A resent deposit was judged as a new one while its loss's opening was in flight](a-resent-deposit-meets-an-opening-in-flight.md)
- [`status` said to wait, for ever, for a node that heard nobody](status-says-wait-for-a-node-that-hears-nobody.md)
- [`status` gave the witness three times as long as it had, and said that plain bets went on](status-promises-more-than-is-left.md)
- [Two commands passed for what they had not done, and an old role gained a right](a-command-passes-for-a-safeguard.md)
- [`books check` took money that was held up for money that was lost](books-check-takes-a-wait-for-a-loss.md)
- [`books check` never ended with 512 shards, and was quadratic in debts](books-check-does-not-scale.md)
- [In gRPC, one item with an unknown field ended its whole stream](an-unknown-field-ends-a-stream.md)
- [The export's migration waited for ever, and left two reasons as numbers](a-migration-waits-in-silence.md)
- [In Go, the longest `Patience` gave every call up at once](the-longest-patience-overflows.md)
- [In TypeScript and Java, `write` drew no request id](write-draws-no-request-id.md)
- [A statement's bounds lost their nanoseconds](a-statements-bounds-lose-their-nanoseconds.md)
- [An amendment changed the version that reopens a market which was created suspended](an-amendment-renames-a-suspension.md)
- [A salvage takes a read that failed for a sign of another history](a-failed-read-passes-for-another-history.md)
- [A node that a repair emptied forgets the plan that it has saved since](a-stale-copy-undoes-a-saved-plan.md)
- [A salvage called entries gone that its backup had](a-salvage-calls-gone-what-its-backup-has.md)
- [A repair that goes back to before a salvage leaves its node in the old generation](a-repair-forgets-a-salvage.md)
- [A peer that missed a catch-up calls a sound disk old](a-mark-from-before-a-catch-up.md)
- [`status` advises a salvage for a moment, while only the witnesses know of a swap](only-the-witnesses-know-of-a-swap.md)
- [`market list` left out that a market was for funded accounts only](the-list-hides-funded-only.md)
- [A `books check` that was paused reported lost money](a-paused-check-reports-lost-money.md)
- [A salvage that was interrupted after "has begun" was refused when run again](a-salvage-forgets-it-is-unfinished.md)
- [A restore replaced a node's linked folder, and could never fill a mount point](a-restore-replaces-a-link.md)
- [The backup from before an upgrade lost its way back, and could mend nothing](a-backup-from-before-an-upgrade.md)
- [A backup of funded bets was refused by the cluster that was restored from it](a-funded-backup-ends-at-its-restore.md)
- [A salvage keeps no copy of the rest of a volume that it cuts through](a-salvage-cuts-through-a-volume.md)
- [After the upgrade, no copy told of a restore that the earlier build had made](an-upgrade-forgets-a-restore.md)
- [`verify` passed a receipt that had been replaced by another node's](a-receipt-passes-for-its-twin.md)
- [`recover` said that nodes agreed which ignored it](recover-says-all-agreed.md)
- [A recovery undid changes to the registry](recovery-cuts-off-a-voter.md)
- [A change that outlasted a recovery mixed two registries](a-change-outlasts-a-recovery.md)
- [`recover --accept-loss` waited for a voter that had been removed](recover-waits-for-a-removed-voter.md)
- [`--accept-loss` hung, or stopped the witness, beside a drained node](rewind-to-a-drained-node.md)
- [After `--accept-loss`, a shard took no bets until its log had its old length again](recovery-pads-the-log.md)
- [One of an earlier release's recoveries in 1,024 passed for none](a-clocks-era-passes-for-plain.md)
- [With old disks in every site, elections went round for ever](old-disks-in-every-site.md)
- [Two bad bits left a node out of disk](cut-back-needs-a-second-log.md)
- [One entry with no copy stopped the mending of others](fetched-copy-unused.md)
- [A second `node add` made two running copies of one node](second-add-moves-a-member.md)
- [`suspend --all` sent its marks to nodes that could not read them](marks-under-protocol-8.md)
- [Commands that ran at once overwrote each other's files](adds-at-once-overwrite-the-folder.md)
- [An add that was interrupted could not be run again](an-interrupted-add-stays-unlisted.md)
- [An add moved replicas between other nodes, once a founder had gone](add-moves-other-replicas.md)
- [`region empty` said that a region could be stopped when it could not](region-empty-says-may-be-stopped.md)
- [A restart stopped a node for good](restart-onto-a-bad-address.md)
- [The feed took direct links only](feed-takes-direct-links-only.md)
- [One frozen export locked out every other](export-lost-in-copy.md)
- [A burst of resolves or creations outran a small disk's reserve](a-burst-outruns-the-reserve.md)
- [A burst overran the reserve of a peer whose disk was far smaller](a-smaller-peer-is-overrun.md)
- [A merge of the index filled the disk](merge-spends-the-reserve.md)
- [One failed open, or one bit in a mended footer, stopped a node](needless-restarts.md)
- [A node looked well while it could no longer write](failed-roll-kept-quiet.md)
- [A repair tried a failed sync again](a-repair-retries-a-failed-sync.md)
- [With many shards, a change to the registry outlasted the lease](arrange-stalls-the-loop.md)
- [`node remove` misled its operator in two ways](node-remove-and-add.md)
- [`node remove --url` changed the files of another cluster](a-url-edits-another-folder.md)
- [One unanswered survey ended an operator's command](one-unanswered-survey.md)
- [`status` advised `recover` with no need](status-needless-recover.md)
- [Founders that came back empty asked for a recovery](returning-founders-ask-for-recovery.md)
- [`status --json` gave epochs that jq rounds](status-rounds-epochs.md)
- [`status` counted on a voter whose disk was full](slack-counts-full-disk.md)
- [A stand-in that flapped flooded the log](stand-in-flood.md)
- [The longest log was on a node that is no voter](the-longest-log-is-no-voters.md)
- [Most voters of the log that was left had been removed](most-voters-were-removed.md)
- [With no log left, `status` said to wait](no-log-left-and-status-says-wait.md)
- [Empty voters outran the node that had the log](the-voters-outrun-a-reseating.md)
- [A recovery went on without a log that it had counted](a-recovery-forgets-a-node-that-it-counted.md)
- [A recovery kept less than the command had said](a-recovery-keeps-less-than-it-said.md)
- [A local read went to a replica that had left](local-read-from-a-leaver.md)
- [`status` said that a sound node had lost data](a-retired-voter-is-called-lost.md)
- [`status` said that a shard took bets without having asked its owner](status-speaks-for-a-mute-owner.md)
- [`region return` waited for the other region](a-return-waits-for-the-other-region.md)
- [`region return` did not end for a region that was far from both other sites](a-return-waits-for-a-far-region.md)
- [The emergency stop called a new token revoked](a-new-token-is-called-revoked.md)
- [Commands took a load balancer for one of the nodes](a-proxy-passes-for-a-node.md)
- [The SDK reported a creation that may have committed as a failure](a-creation-is-never-in-doubt.md)
- [`status` advised a `recover` that could elect nobody](a-recovery-without-a-majority.md)
- [`status` said that shards may start by themselves, when they could not](status-waits-for-no-election.md)
- [A move that waited for a dead node held up replacements in the other sites](a-dead-learner-holds-the-turn.md)
- [A roll dropped the operator's own authority from `cluster.json`](a-roll-drops-the-operators-authority.md)
- [Slow readers of the feed fell behind, or were reset](slow-readers-of-the-feed.md)
- [An export or a backup that was slower than the bets never ended](a-slow-export-never-ends.md)
- [An upgrade within protocol 10 ended exports, and broke backups](three-changes-shared-a-protocol.md)
- [An interrupted add was made after `node remove` had undone it](a-removal-leaves-an-add-alive.md)
- [One item that did not fit its type ended a JSON stream](a-bad-json-item-ends-its-stream.md)
- [During an upgrade, two `suspend --all` at once left markets that `reopen --all` would not open](two-blankets-make-a-traders-suspension.md)
- [`region empty` counted on a voter whose disk had hung](status-counts-on-a-hung-disk.md)
- [`first_protocol` in one node's file stopped the older nodes](one-file-raises-the-protocol.md)
- [`node restart` stopped a node that `status` said not to stop](a-restart-ignores-a-detour.md)
- [A node whose index folder was lost exited, and did not rebuild it](a-lost-index-folder-stops-the-node.md)
- [A removal waited for a move in another site](a-removal-waits-for-another-site.md)
- [A hung disk kept the removal of a node in another site from ending](a-hung-disk-holds-up-a-removal.md)
- [A restore that is killed as it puts the disks in place cannot be run again](a-killed-restore-cannot-go-on.md)
- [After an interrupted salvage, the next one began nothing](a-second-salvage-only-finishes-the-first.md)
- [Refunds of over 9 × 10¹⁸ wrapped a balance while shards reconciled](huge-refunds-wrap-a-balance.md)
- [Three wrong beliefs about S3 servers](s3-as-it-is.md)
- [`node restart` began although a store was down](a-restart-beside-a-dead-store.md)
- [`status` exited 0 in doubt, and lost bets paged nobody](doubt-exits-zero.md)
- [Three checks passed, and the step after them stopped a node or every bet](checks-that-passed-wrongly.md)
- [`certificate roll switch` went on after a `roll add` that had failed](a-switch-follows-a-failed-add.md)
- [`mend` could not bring back five lost volumes](mend-sees-only-four-volumes.md)
- [Reconciling that could not end said only "Wait"](reconciling-cannot-fail.md)
- [`books check` waited for the same dead node again and again](each-short-read-waits-for-a-dead-node.md)
- [Batches within the documented bounds were refused](a-full-batch-is-refused.md)
- [After nine suspensions of a prefix, its reopen left the markets shut](a-ninth-suspension-outlasts-its-prefix.md)
- [Suspensions took a page of markets over 4 MiB](suspensions-burst-a-page.md)
- [A missing or left-over file let `found` or `restore` begin a second ledger](the-operators-files-disarm-found-and-restore.md)
- [`serve --check` passed a `data_dir` that `serve` refused](serve-check-passes-a-bad-data-dir.md)
- [A reopen of many markets left some shut](a-reopen-of-many-leaves-some-shut.md)
- [`mend` did nothing, and exited 0, just after volumes were lost](mend-comes-before-the-listing.md)
- [`node restart` stopped two regions at once, or refused for ever](a-rolling-restart-misjudges-the-copies.md)
- [An export cut off added text, and spelt one id in two ways](an-export-cuts-off-added-text.md)
- [An export stopped for good at a repeated position, and a large cluster's cursors did not fit a request](an-export-cannot-carry-on.md)
- [A salvage began its generation with the protocol of the command, whatever the nodes spoke](a-salvage-minds-no-release.md)
- [A salvage failed for want of a store that it had been told to give up](a-salvage-needs-an-evicted-entry.md)
- [Rot in a store's identity and its first receipt stopped all uploads for good](a-rotten-receipt-keeps-an-identity-rotten.md)
- [`books resend` had more accepted requests rejected for good](resend-uses-up-more-keys.md)
- [Stakes that overfilled an escrow were refunded, or kept reconciling from ending](huge-stakes-stop-reconciling.md)
- [`books check` passed during the hold if every account had been lost](books-check-passes-with-every-account-lost.md)
- [A reader that was paused called its node silent](a-paused-reader-calls-its-node-silent.md)
- [No salvage could restart a shard beside a replica that had been cut back](a-salvage-cannot-count-a-cut-back-replica.md)
- [A running node undid the cure for its lost registry](a-node-undoes-the-cure-for-its-doubt.md)
- [Before a salvage, `mend` missed a lost volume and exited 0](a-stopped-shard-hides-a-lost-volume.md)
- [For 15 s, `node restart` took two dead stores for lost volumes](dead-stores-pass-for-lost-volumes.md)
- [A backup that could not be saved counts as taken](a-failed-backup-counts-as-taken.md)
- [`status` says that shards which wait for room may start by themselves](stopped-for-room-may-start-by-themselves.md)
- [During a halt, the console shows the sign that bets go on](a-halt-is-only-a-warning.md)
- [`/readyz` says 200 at a node that can get no bet answered](ready-while-no-bet-is-taken.md)
- [Files that no spreadsheet had touched were refused](untouched-files-are-refused.md)
- [An interrupted file of daily payments is refused](a-file-of-dates-cannot-be-finished.md)
- [A half-paid file for one account is slow to check](a-half-paid-file-is-checked-pair-by-pair.md)
- [A comment became part of a store's key](a-comment-becomes-part-of-a-key.md)
- [`books check` named no rebuilt record](books-check-names-no-rebuilt-record.md)
- [A witness keeps the last entries of a shard that has left it](a-former-seat-keeps-its-tail.md)
- [`status` said "safe" and "every copy" for want of bad news](safe-for-want-of-bad-news.md)
- [The alerts, the console and the exit code each had a verdict of their own](alerts-judge-for-themselves.md)
- [`status` advised a `recover` that was refused, and a restore that gave up more than a salvage](advice-that-cannot-be-followed.md)
- [A node that had met a second ledger passed for any dead node](a-fork-passes-for-a-dead-node.md)
- [`status` advised a `recover` that a node with a lost registry refused](status-advises-a-recover-that-is-refused.md)
- [`mend` and a salvage said nothing of a volume that no node had yet missed](an-unmissed-volume-goes-unmentioned.md)
- [`recover` failed beside an abandoned salvage, or a node that had just caught up](recover-refuses-what-it-should-do.md)
- [A salvage saved the old admin token as the operator's](a-salvage-saves-the-wrong-operators-token.md)
- [A node that a salvage had given up went on rewriting its disk](a-given-up-node-packs-its-log.md)
- [`books check --keys` did not name a bet whose rejection was lost](a-lost-rejection-is-not-named.md)
- [`reopen --prefix` exited 0 and left a suspension that had been merged](a-reopen-by-prefix-passes-over-a-merged-suspension.md)
- [An empty file passed for a volume, and a slow store for one that had lost them](a-listing-misjudges-evicted-volumes.md)
- [A salvage calls entries gone that the other region's store has](a-slow-other-store-counts-as-empty.md)
- [In an upgrade, a lone new node that was cut off paged for shards that took bets](a-lone-upgraded-node-pages-falsely.md)
- [A reopen by prefix failed beside traders' merged suspensions](traders-merged-suspensions-fail-a-reopen.md)
- [TypeScript's `readFeed` dropped a misspelt cursor](typescript-feed-drops-its-cursor.md)
- [`status` blamed the links where a node only lacked an address](status-blames-links-for-a-missing-address.md)
- [`status` advised `recover` for ever, beside a node that a lost generation had given up](status-misses-a-generation-that-has-gone.md)
- [`status` advised a salvage that refused for want of a second site](status-advises-a-salvage-on-one-site.md)
- [A replaced founder that comes back empty asks for a needless recovery](a-replaced-founder-asks-for-a-recovery.md)
- [`recover` failed for a node that was slow to agree](recover-fails-for-a-slow-node.md)

## Checks
- [`status` goes on advising a salvage, to the simulator's operator](status-advises-a-salvage-for-ever.md)
- [A backup with a key twice was called good](duplicates-go-unnoticed.md)
- [The audit ignored a suspension's mark](audit-ignores-blanket.md)
- [Checks that failed by chance, or could not fail](checks-that-failed-by-chance.md)
- [The referee forgot the first of two salvages](the-referee-forgets-the-first-salvage.md)
- [The referee missed a refused boot, and took a call for an operator as needless](an-operator-is-asked-for-too-soon.md)
- [The upgrade tests failed when a revoked token's bet took two attempts](a-test-wants-a-denial-at-the-first-attempt.md)
- [`audit` reported broken promises for a load that ran through the upgrade](audit-fails-an-old-history.md)
- [A test that was expected to fail could fail in any way](a-mark-excuses-any-failure.md)
- [The referee took a disk's packed entries for empty](the-referee-forgets-to-read-volumes.md)
