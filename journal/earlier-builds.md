# What earlier builds got wrong

A record, and no decision. It is for an operator who has run an earlier build, and wants to know whether a bug touched that ledger. [The changelog](../CHANGELOG.md#check-your-ledger) has the short version.
Each fix is described as it was made. Much of what they mended, such as `recover --accept-loss`, has [since been removed](one-history.md).

"The parted line" is `this node's log has parted from the cluster's`, in a node's log. "Resolve" means the keys that your wallet holds as accepted: one that comes back aborted was lost.

## In no release

Between `ce36eadb` and `d1b38ca7`, [a frozen owner could let a bet past an account's limit](bugs/a-frozen-owner-counts-a-bet-in-yesterday.md). Only if a machine was frozen across midnight UTC: look at the limited accounts' last debits of that day.

Only builds after `88e2db18` that were never released [misjudged a hold](bugs/a-hold-misjudges-an-earlier-loss.md), or [overdrew a plain escrow unseen](bugs/resend-leaves-an-overdraft-unnamed.md). After a loss on one, look for a market whose `escrow` is below its `fundedEscrow`.

## Could harm a ledger, up to `88e2db18`

| What could happen | How to find out whether it did |
| --- | --- |
| [A null in JSON lifted a limit](bugs/null-lifts-a-limit.md), or dropped an exclusion's end, a deadline or a version | Compare the liftings, and the exclusions with no `until`, with what your customers asked for |
| [A restore or a failover changed `cooling_off` or `plain_accounts`](bugs/safeguards-are-only-in-a-file.md) | Compare every node's file, and the one from before any restore. A rise's `appliesAt` shows how long it waited |
| [A halt was in force although it had been denied](bugs/a-denied-halt-is-in-force.md) | `homeward status` names every halt |
| [A deposit that was aborted or rejected ended plain bets](bugs/a-deposit-that-was-never-made-ends-plain-bets.md) | `homeward actions` has a first deposit, and `books check` shows none. Set `plain_accounts = "always"` |
| [A held stake passed for a debt](bugs/a-held-stake-passes-for-a-debt.md), so a request was rejected as frozen, or a deposit passed an exclusion or a limit | A statement has entries with a `debt`, which a refund then ends |
| [The release of an older bet](bugs/a-release-makes-room-under-a-loss-limit.md) let bets past a loss limit | The limit's `used` went below zero with no payout, or a bet was accepted under a limit of 0 |
| [A frozen customer's self-exclusion was rejected](bugs/a-frozen-customer-cannot-exclude-themselves.md), and their deposits went on | A statement has a rejected exclusion. Make it again |
| A respelt copy of a file paid again, [after a salvage](bugs/a-salvage-lets-a-respelt-file-pay-twice.md) or [under a wrong total or batch](bugs/a-file-is-vouched-for-wrongly.md). A file [was mixed with its correction](bugs/a-file-and-its-correction-are-mixed.md), or paid [after a loss of its batch](bugs/a-loss-can-take-a-batchs-keys.md) or [after `books resend` had failed](bugs/a-file-pays-once-a-resend-has-failed.md). Unreleased builds paid [a corrected id](bugs/a-corrected-id-is-paid-again.md) or [a date with a weekday](bugs/a-date-with-a-weekday-is-paid-again.md) again, and [files that shared no turn](bugs/files-shared-no-turn.md), such as [an excerpt](bugs/a-long-file-takes-few-accounts-turns.md) or [an older command's](bugs/old-and-new-commands-share-no-turn.md) | Compare what each market or batch paid with the total that its maker intended |
| [A line that said `declined` or `withdraw` was deposited](bugs/a-declined-line-is-deposited.md) | Look in the columns `kind` and `outcome` of the files that you have paid |
| [A file](bugs/a-void-takes-back-a-running-files-payouts.md) or [a single payout](bugs/a-reversed-payout-is-called-accepted.md) was reported as paid although it had been reversed | Run the command again, and it says so |
| A CSV export that an earlier build had begun [lacked limits' values, exclusions' ends and reversals' payouts](bugs/an-export-drops-what-it-has-no-column-for.md) | Its header has no `payout_request_id`. Export again into a new file |
| A reader of `export --from-now --cursors` [skipped records, or got the whole history](bugs/the-first-cursors-from-now-point-at-the-beginning.md) | Only if it died within its first page. Look for gaps in each market's positions |
| An export that went on in a new file after a kill [had records twice](bugs/a-new-file-after-a-kill-repeats-records.md) | The old file's `.cursor` has `writing`. Keep only as many of its first bytes as `bytes` says, and likewise for its entries and halts |
| TypeScript [read a statement from or until 1970](bugs/typescript-reads-a-date-as-1970.md) | Your program gave `since` or `before` as a `Date`. It now fails there |
| A running export [missed an early edit to its file](bugs/a-running-export-misses-an-early-edit.md) | Start it again, and it says so |
| `books check` [called a standing reversal undone, or blamed lost stakes for a lost reversal](bugs/books-check-names-the-wrong-cause.md) | Run it again with `--keys`, and compare that with what you paid by hand |
| [Resent money passed a limit or an exclusion, or overdrew an account](bugs/resent-money-needs-no-loss.md), with no loss | An export's entries with `resent` set lie outside any hold |
| [An earlier loss's file ended a later hold](bugs/an-old-file-ends-a-new-hold.md) | Only after two losses, or [two restores of one backup](bugs/a-second-restore-takes-the-old-file.md). Compare the second one's withdrawals and exclusions with your own records |
| [Winnings that came back after a loss](bugs/a-resent-payout-counts-in-a-later-period.md) let bets past a loss limit. In an unreleased build, so did [a reversal after an upgrade](bugs/an-upgraded-holds-reversal-leaves-room.md) | A statement has a payout during the hold that was first paid in an earlier period, or before the limit, or a reversal in a hold that `88e2db18` began |
| `books resend` [had a paid withdrawal or payout rejected](bugs/resend-has-true-lines-rejected.md), or [refused a corrected payout](bugs/a-rebuilt-payout-blocks-the-one-that-it-corrected.md) | It failed until you took the line out. The ledger lacks that customer's debt |
| It [ended the hold although a market had paid both sides of a resettling](bugs/a-hold-ends-without-a-reversal.md) | `books check` names an escrow in debt, whose market had closed before the loss |
| `books check` [took a reversal's debt for lost money](bugs/a-reversals-debt-passes-for-lost-money.md) | You wrote off a debt after a loss, and its statement has a reversal as large |
| During a hold, [a deposit passed a lost exclusion or limit](bugs/a-deposit-passes-a-lost-exclusion.md) | A statement has a new deposit between the loss and a resent exclusion or limit |
| `books resend` [passed over an exclusion's end, and named no rise that it aborted](bugs/resend-passes-over-terms.md) | Run the file again with this build, which names both |

## Could harm a ledger, up to `f1015449`

| What could happen | How to find out whether it did |
| --- | --- |
| A file and its saved copy [both paid if they ran at once](bugs/two-files-at-once-pay-twice.md). A deposit under `TRUE` was made again as `WAAR` | Compare what each market or batch paid with the total that its maker intended |
| [A replaced machine that still ran](bugs/a-replaced-machine-outruns-the-news.md), [on either release](bugs/an-unmet-boot-of-the-last-release.md), let both regions take bets, or answered for one that was then lost | Only if two machines ran under one name. A node stopped with `homeward.hold` once a cut had healed. Resolve the keys that the old machine answered |
| [One that started again](bugs/a-replaced-machine-votes-again.md) helped to elect an owner beside another site's bad disk, and a key was decided twice | Only if a replaced machine was heard again. Resolve the keys that were answered around that time |
| `recover` [went ahead on an old disk whose only proof had come late](bugs/a-mark-is-thrown-away.md) | If you recovered after putting a disk back, compare the ledger with your own records |
| A retry was decided again, since [an index that was kept for a lost entry lacked its key](bugs/a-kept-index-may-lack-a-lost-key.md). Such an index stays in use | At each start, the node logs `keeping an index of build 2920495c` with the entry. Mend that, restart the node, and run `backup --verify` on a new backup |
| A client that was frozen with a node [got a bet in after its deadline](bugs/a-frozen-sender-vouches-for-a-frozen-owner.md) | Only if clients share a host with a node. Its `decidedAt` lies at the start of a freeze |
| A client that left out a funded account's prefix [bet with no money](a-forgotten-prefix.md) | A market's `escrow` is more than its `fundedEscrow` |
| [A piped export skipped records](bugs/a-piped-export-skips-records.md) when its reader died | Look for gaps in each market's positions, and at their ends, against a new export |
| The export's `statement` view [gave a funded account a wrong balance](bugs/the-exported-statement-ignores-funds.md) | Export again into the same schema, and repeat whatever was drawn from that view |
| An older export [went on writing after a newer one had migrated its schema](bugs/an-older-export-outlives-the-migration.md) | If `records` has a `kind` that is a number, export again into a new schema |
| [A repeated `reopen --prefix` or `reopen --blanket` ended a later suspension](bugs/a-repeated-reopen-ends-a-later-suspension.md) | `market read` shows a reopen after a blanket suspension, sooner than its trader meant |
| Under protocol 12, [overlapping stops counted as one](bugs/old-stops-count-as-one.md), and one reopen ends them all | A market's or an account's records show two stops without `beginsStop`, and then one reopen |
| [The command of `2920495c` skipped a market that had several suspensions](bugs/an-older-command-skips-a-market.md) | Its `suspend --prefix` printed "left" for that market |
| `books resend` [put a prefix's lost suspension back as an ordinary one](bugs/resend-takes-a-blanket-for-a-suspension.md) | The market is still suspended after the reopen of its prefix |
| `books resend` [ended the hold without some of a file's lines](bugs/resend-ends-the-hold-without-some-lines.md) | Compare the count that it printed with your own records |
| After a loss, [the retry of a funded bet that had been rejected was accepted](bugs/a-lost-rejection-is-decided-afresh.md) | `books check --keys` names those that were refunded. The statement has a second debit if one was retried |
| [A bet from the hold got past a freeze or an exclusion that was resent](bugs/a-bet-from-the-hold-gets-past-a-resent-stop.md) | The statement has a debit just before the stop, with no refund |
| A void that was made again after a loss [paid a plain account's wallet twice](bugs/a-repeated-void-pays-a-wallet-twice.md) | The wallet has two credits for one bet, whose request ids begin with `void:` |

## Could harm a ledger, up to `2920495c`

| What could happen | How to find out whether it did |
| --- | --- |
| `recover` [did not compare old disks with a store](bugs/recover-times-a-store-from-afar.md) | Resolve the keys from before it |
| After a loss, [a write-off and a repeated void returned one stake twice](bugs/resend-advises-paying-a-void-twice.md) | The statement has the void's credit after the write-off |
| A file of payouts or deposits [was misread](bugs/a-damaged-file-pays-the-wrong-money.md), or [paid again after a spreadsheet had saved it](bugs/a-respelt-file-pays-again.md), even [with a corrected amount](bugs/rounded-ids-are-paid-twice.md) | Compare an export's payouts and deposits with the source of each file |
| [An empty or drawn id bet or released twice, or a null amount released a whole bet](bugs/nothing-is-taken-for-a-default.md) | Compare an export's bets and releases with your own records |
| A withdrawal was rejected for want of [money that a repeated settlement said it had paid](bugs/a-settlement-succeeds-before-its-credits.md) | The statement has the rejection just before the credit |
| [A refused file of deposits, or list of markets, was made in part](bugs/a-refused-list-is-half-made.md) | Look for its lines in an export |
| A client without an SDK [took an accepted bet for a refused one](bugs/a-stock-retry-hides-an-accepted-bet.md), as its token was revoked | Resolve the keys that it sent at that time |
| After a full disk, [an export's next file repeated records](bugs/an-export-beside-its-cursor.md) | The old file is longer than the `bytes` in its `.cursor` |
| [Markets took bets after a halt had succeeded](bugs/an-ended-halt-succeeds.md) under an id that had been used before | An export's halts show when each was in force |
| A restore [left out bets that its stores held](bugs/a-restore-drops-what-the-stores-hold.md), or a salvage [passed over a store, a backup or copied volumes](bugs/a-salvage-passes-over-copies.md). Its verified time [could be too late](bugs/a-repeated-time-dates-a-log.md) | Restore the old stores and backups into a spare cluster with this build, giving up any later generation, and compare the exports |
| A restore [took a salvage that had been abandoned](bugs/a-restore-prefers-an-abandoned-salvage.md), or [the history that a salvage gave up](bugs/a-restore-revives-a-given-up-history.md) | Restore the old stores into a spare cluster with this build. See what it asks you to give up, and compare the exports |
| `found` [began an empty ledger beside the old one's stores](bugs/found-beside-an-earlier-ledger.md), or [nodes that a salvage gave up went on taking bets](bugs/given-up-nodes-go-on.md) | `homeward verify` with both stores names any generation that has other bets |
| [Backups succeeded over a rotten part](bugs/backups-over-a-rotten-part.md), and cannot be restored whole | `homeward backup --verify` |
| An accepted bet was not found, and was decided again, after a market with [many removed selections](bugs/a-long-row-spoils-the-index.md) had closed, or [a node had been rebuilt](bugs/a-rebuild-joins-two-runs.md). A closed market could be [opened again](bugs/a-market-that-began-again.md) | `homeward backup --verify` on a new backup names each such key, or its market |
| `recover` [lost bets](bugs/evidence-of-a-commit-is-forgotten.md), if a remaining disk had been put back to a copy | Resolve the bets from between that copy and the recovery |
| [A replaced machine came back](bugs/a-replaced-machine-comes-back.md), [on whichever release it ran](bugs/a-replaced-machine-of-the-last-release.md), or [a cloned one](bugs/a-cloned-machine-is-forgotten.md), while the regions were cut apart, and both took bets | A node stopped with `homeward.hold` once the cut had healed |
| After a salvage or a restore, [a rejected bet was accepted with nothing paid](bugs/reconciling-passes-over-a-bad-entry.md) | Reconciling never ended, and funded requests stayed undecided. Restore again from the same source |
| [The end of a freeze lifted a self-exclusion](bugs/ending-a-freeze-lifts-an-exclusion.md), even [by way of another exclusion](bugs/an-eased-freeze-lifts-an-exclusion.md), or [a reopen ended another suspension](bugs/a-reopen-ends-another-suspension.md), such as [an older command's](bugs/a-reopen-guesses-a-prefix.md) | In the export, look for two accepted stops of one account or market with no reopen between them |
| After a loss under an earlier build, and then an upgrade, [a lost reopen ended a new suspension](bugs/an-upgrade-forgets-a-leap.md) | Look among the reopens since the upgrade for a request id from before the loss |
| An evicted volume [rotted or was lost in a store, unnoticed](bugs/a-store-that-fails-counts-as-a-copy.md) | `homeward verify` on each store |
| After every disk was put back to a snapshot, [the stores' receipts went back too](bugs/a-rollback-replaces-longer-receipts.md) | Resolve the bets from before you did that |
| Behind a proxy, the TypeScript SDK [called a write invalid that had committed](bugs/typescript-believes-too-much.md) | Look in your logs for `incomplete envelope`, and send those requests again |
| After a salvage or a restore, [money was withdrawn or staked twice](bugs/a-loss-lets-money-be-spent-twice.md), [a payout was reversed](bugs/a-lost-penny-reverses-a-payout.md), or [accepted bets were refunded](bugs/refunds-after-a-loss-go-unnamed.md) | Look up the withdrawals and self-exclusions from just before the loss, and resolve its bets. `homeward books check --keys` names the reversals |
| A local read [stated too late an epoch](bugs/a-local-read-states-a-later-epoch.md) | Nothing records it, and no record was changed |
| A restore [revived given-up bets if a file was missing](bugs/nothing-shows-where-a-salvage-cut.md) (as did [the first fix](bugs/an-offered-name-places-a-cut.md)), or [missed a history in old pieces](bugs/a-fork-in-old-pieces-goes-unseen.md) | Run `homeward verify` on the old stores with this build |
| A file paid one line [in two spellings, or again under a name that was cut](bugs/resend-sends-changed-names.md) or [rounded](bugs/a-withdrawal-vouches-for-rounded-deposits.md) | Look in an export for equal payments to one account under request ids that are alike |
| `books resend` [succeeded without a listed suspension](bugs/resend-passes-a-rejected-suspension.md) | Run it again with the same file, and it names the line |
| [The end of a freeze opened an account that had been excluded before it](bugs/an-old-freeze-hides-an-exclusion.md) | Look in statements for an exclusion, a freeze and then a reopen that left the account open |
| [During the upgrade, the end of a freeze lifted an exclusion](bugs/a-freezes-end-lifts-an-exclusion-in-an-upgrade.md) | Look in statements for an exclusion, a freeze and then a reopen that left the account open |
| [During the upgrade, markets took bets after a halt had succeeded](bugs/an-ended-halt-succeeds-in-an-upgrade.md) under a used id | An export's halts show when each was in force |
| `recover` [went ahead on a copy from a quiet spell, or on disks older than a store](bugs/an-idle-copy-passes-for-the-disk.md) | If you recovered after putting a disk back, compare the ledger with your own records |
| A list of markets, or a void, [was partly made although its error said otherwise](bugs/more-writes-hide-their-doubt.md). The first fix's check [could pass wrongly](bugs/check-only-passes-an-unread-market.md) | Read the markets of each such call that failed |
| The TypeScript SDK [dropped the getters of a request with no id](bugs/sdks-drop-fields.md) | Look for accepted bets that lack the `notAfter` or the `marketVersion` that you gave |
| [A second blanket suspension replaced a wider one](bugs/a-renewal-ends-a-wider-suspension.md) | Look for bets on a market that was reopened before the others of its prefix |
| A retry of a key that `2920495c` had decided twice got [its second record](bugs/a-second-record-behind-damage.md), while an index was damaged | `homeward backup --verify` on a new backup names each such key, or its market |
| A salvage [gave up the bets of an added node that still ran](bugs/a-salvage-passes-over-an-added-node.md) | `cluster.json` names a node that `status` does not list. Keep its data folder, and check the ledger against your own records |
| `recover` [went on from old disks, although a store had later bets](bugs/recover-with-one-token-skips-the-stores.md) | If disks in two sites had been put back to earlier copies, check the ledger against your own records |
| [A refused list created some of its markets](bugs/lists-of-markets.md), or [a refused halt stopped some shards](bugs/a-halt-misreports-its-refusal.md) | `market list` shows the markets, and `market reopen --all` the halts |
| [A file that joined an original and its reformatted copy paid twice](bugs/a-joined-file-pays-twice.md) | Compare what each file paid with the total that its maker intended |
| Without `--total`, a file [paid a cut amount](bugs/a-cut-amount-is-paid.md) or [a joined copy](bugs/a-joined-copy-keeps-its-iso-date.md). A saved copy paid again if an id such as `okt-1` had become a date, and [so did an original after its copy](bugs/an-original-pays-after-its-copy.md) | Compare what each market or batch paid with the total that its maker intended |
| [A command dropped the first of two prefixes or files, or a refused void closed its market](bugs/commands-leave-part-undone.md) | Search your scripts for a repeated flag. `market read` shows who closed a market |
| A retry of a key that had been decided twice got [its second record](bugs/a-second-record-from-memory.md), if that was recent, or was a deposit or a withdrawal | `homeward backup --verify` on a new backup |
| [Under protocol 12, a narrower reopen ended a wider suspension](bugs/protocol-12-keeps-one-suspension.md) | Where suspensions by prefix overlapped, look for bets between their reopens |
| [A copy of a paid line was paid again in a longer file](bugs/other-lines-hide-a-joined-copy.md) | Compare what each file paid with the total that its maker intended |
| Without types, the TypeScript SDK [could remove other selections than were meant](bugs/typescript-takes-a-string-for-a-list.md) | If a program gave `removedSelections` as anything but an array, read the records of its amendments |
| `books resend` [took a reopen or an amendment for a listed suspension](bugs/resend-takes-a-reopen-for-a-suspension.md) | Run it again with the same file, and it names the line |

## Could harm a ledger, up to `ccb1f64`

| What could happen | How to find out whether it did |
| --- | --- |
| A second `recover --accept-loss` [went on without bets that a node had set aside](bugs/a-parted-node-drops-what-it-shares.md), or [`status` advised giving up a node that had no room to do that](bugs/no-room-to-set-a-log-aside.md). A node [followed a second ledger](bugs/the-guard-has-blind-spots.md), or [set the true log aside for one](bugs/a-plain-era-passes-for-a-clocks.md) | If you ever accepted loss, or put back old disks in two sites, look for the parted line and for `data/set-aside/`, and resolve |
| A `reopen --all` that was still running [undid a later stop](bugs/a-reopen-without-marks.md) | Its accepted reopens follow that stop's suspensions in the feed |
| Through a pool by transaction, such as PgBouncer's, [the export wrote into another schema](bugs/export-through-a-pool.md), and changed other clients' `search_path` | Only if two schemas were exported through one pool. `trial_balance` may not show it: export into a new schema, and compare the rows |
| [An export's file that was rotated](bugs/export-into-a-touched-file.md) gained NUL bytes or missed records, and one that was replaced or added to was cut. The export now stops, and says what to put back | Export into a new file, and compare the two once sorted |
| After `recover --accept-loss`, a market whose close was given up took bets again, and `status` said that no answered bet was lost. A salvage now starts halted | If you ever accepted loss, compare each market's status with your own records |
| Founders whose certificates were [renewed from an old copy of the folder](bugs/an-old-folder-forgets-an-add.md) began an empty ledger. `recover` [said that nothing was lost](bugs/an-old-file-recovers-former-voters.md) on former voters with old disks | If you replaced nodes and then used an old folder or `cluster.json`, resolve |
| An empty node [believed a removed one](bugs/an-old-letter-is-believed.md), or two recoveries [removed a voter that was not drained](bugs/a-merge-removes-a-voter.md) | Compare the nodes in `homeward status` with what you expect |
| A revoked token [still read from a node that was cut off](bugs/a-revoked-token-still-reads.md). Without TLS, commands run through a tunnel [gave the token to other programs on their host](bugs/a-survey-through-a-tunnel.md) | Nothing records either. Replace any token that was used through a tunnel |
| [An old cursor](bugs/an-old-cursor-crosses-ledgers.md) went on in a second ledger. A cursor is now a place on the hash chain | If there have been two ledgers, export again and back up into a new folder |

## Could harm a ledger, before `ccb1f64`

| What could happen | How to find out whether it did |
| --- | --- |
| [A retry was charged twice](bugs/retry-charged-twice.md), a `maxLiability` passed, or an aborted key accepted. It took a bet or a resolve before its market's creation, and an owner that had booted with a damaged index | Take a backup and run `backup --verify`, which [now names](bugs/duplicates-go-unnoticed.md) any key that is there twice. For caps, compare each account's `sum(liability)` on a market with its `max_liability`, in an [export](../docs/feed.md). Only markets whose first record is not their creation can be affected |
| `recover --accept-loss` [started a second ledger](bugs/silent-voters-may-be-running.md), beside voters that were only out of reach | If the nodes that you named were running, look for the parted line on them, keep `data/set-aside/`, and resolve |
| [Founders that were all added again](bugs/node-add-hands-out-first-disk.md) started an empty ledger, and accepted bets were gone | If you ever added a founder's name again, look for the parted line and for `data/set-aside/`, and `bet get` a bet from before |
| [One old disk, during a swap of voters](bugs/forgotten-vote-for-an-outsider.md), elected an owner that lacked acknowledged bets. The nodes that had them [set their disks aside](bugs/the-right-copies-are-set-aside.md) | Look for the parted line with no `recover` before it. If it is there, keep `data/set-aside/`, and resolve |
| [Two recoveries used one epoch](bugs/recoveries-share-an-epoch.md), and a node that returned with its disk lost later bets, or spoilt a backup | If you ran `recover --accept-loss` after another recovery, run `backup --verify`, and compare an export from each region |
| A log that a recovery had given up [won against the later one](bugs/chance-chose-between-two-ledgers.md), or [its first bets](bugs/first-bets-outran-their-era.md), also [through a witness, or beside a node that it had replaced](bugs/nobody-sees-the-rival-ledger.md). `recover` now refuses until one of them is moved aside | If you ran `recover --accept-loss` after another recovery, look for the parted line on a node that you had not given up. Keep its `data/set-aside/`, and resolve |
| A `recover --accept-loss` that was cut short [won later with no consent](bugs/a-cut-short-recovery-wins-later.md), although a node had returned with the bets that it gave up | If you ran a plain `recover` after one with `--accept-loss` that elected nobody, look for the parted line on the node that had returned. Keep its `data/set-aside/`, and resolve |
| After a recovery that was cut short, and a replaced node, `recover --accept-loss` [kept less than it said](bugs/a-cut-short-reseating-keeps-less.md), or had no effect. `Replica` has two new fields, `before_recovery` and its epoch | If you ran it twice in one outage, and a node returned in between, look for the parted line on that node. Keep its `data/set-aside/`, and resolve |
| After a recovery that was cut short, `recover --accept-loss` had a node set its disk aside, [with the only copy of shards that it had not listed](bugs/a-set-aside-disk-takes-other-shards.md). A node now [sets aside only the one log](bugs/a-cut-short-recovery-costs-other-shards.md), unless others hold the rest | If a node wrote the parted line while any shard was stopped, keep its `data/set-aside/`, and resolve the keys of all its shards |
| `recover --accept-loss` [kept a log that was cut short](bugs/a-cut-short-recovery-costs-other-shards.md), [even an empty one](bugs/a-cut-short-recovery-is-misjudged.md), although a node had returned with more. Under protocol 11 it sets that log aside, if its recovery made no record, and must then be run again. `Replica` has `before_recoveries` and `no_record_since_recovery`, and `RecoverRequest` has `set_aside` | If it said "a recovery that was cut short" and you went on, keep `data/set-aside/` on the node that had returned, and resolve the keys from before the outage |
| `recover --accept-loss` [gave up shards that it had not listed](bugs/recover-widens-accept-loss.md), if a node lost its data while it waited at its question | If one did, resolve the keys from just before the outage |
| `recover --accept-loss` [gave up entries that a drained node still had](bugs/the-longest-log-is-no-voters.md), or had no effect | If you ran it after replacing a node, resolve the keys from before it |
| `recover --accept-loss` [elected an owner among former voters](bugs/old-and-new-voters-both-recover.md), beside one among the present | The logs show two `elected` by `recovery` for one shard, by different nodes |
| [A snapshot passed for an intact disk](bugs/copy-of-an-earlier-incarnation.md), and `recover` then lost bets | If you recovered beside a restored snapshot, resolve the keys from just before the outage |
| `recover` [ignored damaged entries](bugs/recover-ignores-damage.md), whose last sound copies were on the nodes that you were then told to erase | `status` still shows `fetching damaged entries` |
| A second ledger began on replaced nodes: by [`recover --url`](bugs/recover-starts-a-second-ledger.md), or after `status` had [shown every copy too early](bugs/every-copy-before-retiring.md) and one more disk went bad | `status` lists a node that you removed. Stop those nodes |
| [Two restores at once](bugs/restore-holds-no-lock.md) left a cluster with no records, or one deleted the disks of running nodes. A restore [ignored `HOMEWARD_DIR`](bugs/restore-ignores-homeward-dir.md), and filled another cluster's folder | The restored cluster's `status` lacks "It was restored from a backup", or `export` has fewer records than the restore reported. Restore again, into a new cluster |
| [A swap onto a node that had just gone silent](bugs/swap-onto-a-silent-newcomer.md) left some bets on one region's voters alone | If every shard has had every copy since, no harm was done |
| A node [counted as a sound copy](bugs/rot-that-the-scrub-misses.md) with rot under the kernel's cache, after a healing whose sync had failed, or with a rotten `homeward.mark` | The first pass after the upgrade mends any such damage, and logs it |
| A second `node add` of a member [made two running copies of it](bugs/second-add-moves-a-member.md) | `homeward actions` shows `node added` twice for one name, with two addresses |
| `status` [said that no bet was lost](bugs/no-bet-lost-with-every-copy-gone.md) while silent nodes had the last copies or [every site was on an old disk](bugs/old-disks-in-every-site.md), or [advised a `recover` that could not help](bugs/recover-advised-under-never.md). Either could lead you to erase a last copy | If you erased a disk during an outage, resolve |
| [An owner whose machine had been frozen](bugs/frozen-owner-judges-deadlines.md) accepted bets after their `notAfter` | Their `decidedAt` is earlier than the time at which you sent them |
| [A reopen that was on its way](bugs/late-reopen-undoes-suspend-all.md), or [a `reopen --all` that was still running](bugs/running-reopen-undoes-suspend-all.md), also across a recovery that gave up [its own marks](bugs/a-reopen-loses-its-mark.md) or [the stop's](bugs/a-recovery-gives-up-marks.md) or [an earlier stop's](bugs/an-end-follows-another-mark.md), or [after a slow start or an upgrade](bugs/a-reopen-goes-on-unordered.md), undid `market suspend --all`. | Look in the export for a reopen just after such a run |
| [A reopen with no version](bugs/reopen-reads-its-version-late.md) ended a suspension that was made meanwhile | In the export, it follows that suspension within seconds, and has another `asked_by` |
| [A reopen that was meant for the old cluster](bugs/restore-reuses-versions.md) ended a restore's suspension | Look for a reopen that follows a `(restore)` suspension, and was asked by a trading program |
| [A revoked token placed a bet, or made a new admin token](bugs/revoked-admin-makes-an-heir.md), on a call that it had begun or through a node that was cut off, paused or [frozen](bugs/stopped-clocks-keep-a-token.md), even once owners checked it, if they had [forgotten it](bugs/an-owner-forgets-a-revoked-token.md). Such a node also [took `recover` from it](bugs/revoked-admin-permits-a-recovery.md), as did one [among rivals](bugs/a-rivals-lease-vouches-for-a-frozen-one.md) | Look in `homeward actions` for anything in its name after its revocation, and in the export for bets in the 12 s after it, or as a cut ended |
| `recover --accept-loss` [brought back a revoked token or a removed node](bugs/recovery-cuts-off-a-voter.md), or lowered the protocol. A change that [outlasted it](bugs/a-change-outlasts-a-recovery.md) left nodes with different registries | After such a recovery, check `token list` and the nodes in `status` |
| [A copy of a backup](bugs/copied-backup-not-synced.md) was called good before it was on the disk. The way to copy one that its page gave [could ruin the last copy](bugs/interrupted-copy-ruins-offsite-backup.md) | Run `backup --verify` on each copy, and change any script that follows that page |
| [A log that was set aside](bugs/parted-log-deleted.md) after a `recover` was deleted by later repairs | `data/set-aside/` does not begin at `1`. The node's log of that time says what it held |
| The wallet in [Integrating](../docs/integrating.md) [took a double click's stake twice](bugs/double-click-charged-twice.md). The ledger itself was right | If yours follows it, change it, and compare what it took from each account with the export's `statement` |
| [The export](bugs/export-negative-market-version.md) gave a version of 2^63 or more as a negative one | `records` has a `market_version` below zero. Widen the column as that page shows, or export into a new schema |
| A node that met a second ledger [took its entries](bugs/ledgers-of-the-same-epochs.md), if both had used the same epochs, [committed or not](bugs/uncommitted-entries-pass-the-landmarks.md). Under protocol 9 it now stops | Read a market locally through each of its replicas, and compare the records |
| A node that met a second ledger [started again by itself](bugs/a-hold-needs-room.md) if its disk was full, or by its service manager if that was read-only. A founder that was added again [could start on its first disk](bugs/a-renewal-forgets-an-add.md) after a renewal. `node add` now leaves a file `NAME.added` for such a node, and a renewal [asks the founders](bugs/an-old-folder-forgets-an-add.md), for up to 2 s | A node's log has `no recovery explains it`. See [two ledgers](../docs/recovery.md#two-ledgers) |
| A feed reader, an export or a backup [went on in a second ledger](bugs/a-cursor-crosses-ledgers.md). Under protocol 10 it is refused | If there have been two ledgers, export again and back up into a new folder |
| So did [a backup or an export that an earlier release had begun](bugs/an-old-export-crosses-ledgers.md). Its first run under protocol 10 now reads back what it holds, and compares that with the ledger | The same |
| A cursor [was refused although a recovery had given up none of its records](bugs/a-cursor-names-a-lost-election.md). Under protocol 11 it goes on, unless it had [passed a recovery that was given up](bugs/a-cursor-names-a-lost-recovery.md) | Export again. If the old file has no rows that the new one lacks, nothing that you had read was lost |
| A revoked token [read from a node that had been paused or cut off](bugs/a-revoked-token-reads-after-a-pause.md), as that came back | Reads are not recorded. It may have happened if `token revoke` named a node that had not confirmed |
| A backup or an export [ended well on records that a recovery had given up](bugs/a-backup-ends-on-the-lost-side.md), without those made since | Its next run is refused. Keep it, and begin a new one |
| `recover` [went ahead on replaced nodes](bugs/recover-starts-a-second-ledger.md) although your cluster file listed their heirs, if none had lost its data | The parted line, on the heirs. Resolve |
| The loser of two `node add` commands for one name [spoke as that member](bugs/second-add-moves-a-member.md) until it was stopped | The command said that the node is already a member. Resolve |
| `recover --accept-loss`, as it chose new voters, [gave a shard two ledgers](bugs/old-voters-recover-beside-a-reseating.md) if links failed meanwhile, also [after a repeat or a restart](bugs/a-reseating-is-forgotten.md). Or it [gave up every bet of a shard](bugs/the-voters-outrun-a-reseating.md) whose log a running node had, also [one that was cut off](bugs/recover-counts-a-node-that-is-cut-off.md), or [if a node failed while it ran](bugs/a-recovery-forgets-a-node-that-it-counted.md). Only early builds that speak 9 chose new voters | The logs show two `elected` by `recovery` for one shard, or the command said that the log ends at entry 0. Erase no disk, and resolve |
| Former voters [began a second ledger](bugs/an-empty-replica-turns-old-unseen.md) with no operator, after two sites' disks had been put back in turn, even [once `status` had shown every copy](bugs/every-copy-before-a-save.md). A witness [could follow a second ledger](bugs/a-witness-misjudges-landmarks.md) | `status` lists a node that you removed, or a node has a `data/homeward.hold`. See [two ledgers](../docs/recovery.md#two-ledgers) |
| After each region had gone on without the other, a revoked token came back, and could place bets: with [a node that returned](bugs/a-given-up-registry-returns.md) or [its rival copy of the registry](bugs/a-rival-registry-is-believed.md), or after [a restart during the next recovery](bugs/a-restart-loses-a-merge.md), or if that recovery had [a log older than both copies](bugs/a-log-older-than-both-rivals.md) or [512 later revocations](bugs/a-merge-forgets-old-revocations.md). `token revoke` [could succeed too soon](bugs/a-rival-stamp-confirms-a-revocation.md), and that recovery could [remove a node that was in service](bugs/a-merge-removes-a-live-node.md). A node that was given up could [bring its changes back](bugs/a-given-up-node-finishes-its-merge.md) | If you have run `recover --accept-loss` more than once, check `token list`, `homeward actions` and the nodes in `status`. Revoke again whatever is back |
| A node set its log aside for [a second ledger of a build of protocol 8 or 9](bugs/a-plain-era-passes-for-a-clocks.md), in a cluster that had been recovered or restored before that | The parted line, on a node that no recovery gave up. Keep `data/set-aside/`, and see [two ledgers](../docs/recovery.md#two-ledgers) |
| A node [believed an index from another history](bugs/an-index-that-differs-in-a-hole.md), [or from a second ledger](bugs/an-index-without-a-telling-epoch.md), and so could decide a key again or misstate a market | Only if you put a data directory together from two. Erase that node's index, take a backup, and run `backup --verify` |
| `node remove` [told you to erase a member](bugs/node-remove-and-add.md) that had been added at the same moment | `status` still lists that node. If every shard has every copy, no harm was done |
| `node remove` or `node add` with `--url` [changed the folder of another cluster](bugs/a-url-edits-another-folder.md), if that was at hand | The nodes in `homeward.toml` and `cluster.json` are not those that `status` lists. Correct the files |
| A bet in malformed JSON [was placed](bugs/small-limits.md): `"stake":30e` was read as 30 | The ledger does not show it. Compare the export's stakes and prices with those of any client that writes its JSON by hand |
| Behind HAProxy, [an accepted bet was answered `unauthenticated`](bugs/a-proxys-retry-is-refused.md), if its token was revoked during a failover. Install the new `deploy/haproxy.cfg` | With a new token, resolve the keys whose holds were freed on that answer |
| The same, [if the client's library sent the bet again unasked](bugs/a-library-repeats-what-a-proxy-lost.md) as nodes died. Install the new `haproxy.cfg` | With a good token, resolve the keys that were answered `unauthenticated` |
| [A node that was removed became a member again](bugs/a-paused-attempt-undoes-a-later-command.md), or a drain or a region's change was undone, when a paused node woke with an old request. So was [an add that had been interrupted](bugs/a-removal-leaves-an-add-alive.md) made after its removal | `homeward actions` shows a change that nobody made then |
| [A real bad sector was never mended](bugs/a-real-bad-sector-is-never-mended.md), and `status` counted its disk as a copy. Bets were lost if the other copies were then erased | A node's log has `cannot check the log`, with `no data available`. Erase no disk until it runs this release, and `status` shows every copy |

These lost no record: an owner's lease could outlast its successor's election during a swap; after a recovery that gave up a witness, an answer could name a site that did not have its record;
an owner read [could name the next epoch](bugs/owner-read-names-the-next-epoch.md), if its server stepped down while it read the disk; a local read [could show less than the one before](bugs/local-read-from-a-leaver.md), just after a swap;
and a node that restarted [could wait for good](bugs/a-restart-replays-a-hole.md) at an entry that had rotted in every copy.

## Every fix since `f1015449`

- With millions of accounts, one deposit or a `books check` could hold up every bet of a node. A new name's self-exclusion was refused in a shard that had no room for accounts.
- A node that was added [could get three times its share of owners](even-owners.md). The upgrade moves nothing: a region is evened out at its next add or drain.
- After a loss, a payout or release that was rebuilt on a closed market could make a replica forget that market's escrow from plain accounts, and stop at its next plain payout. The log is right. An index that has already saved the wrong figure keeps it.
- A node no longer stops at its start if a salvage empties a replica that was being rebuilt.
- A suspension [no longer waits behind](bugs/a-stop-waits-behind-bulk-work.md) a paused stream, or behind an SDK's other calls. Each SDK now opens three connections to a node. A reader of the feed may pause for its 3 minutes behind a proxy too: add `send_timeout 4m` to your nginx.
- One process now places [100,000 bets a second from Java, and 30,000 from TypeScript](../docs/performance.md#the-sdks). No SDK sends every bet twice when a node's line is long.
- Every SDK [works up to 600 ms from the nodes](steady-sdks.md), takes every host that `init` does, and forgets a removed node. TypeScript keeps up in a busy program, and Java connects beside the JVM's proxy setting. Go's `Halt` [could go on for ever while a region was cut off](bugs/a-halt-is-outrun-by-its-hedge.md).
- [An amendment changed the version that reopens a market which was created suspended](bugs/an-amendment-renames-a-suspension.md). Such a creation now has `beginsStop`, and is among the market's `suspensions`. For one from an earlier release, name the current version.
- A replaced machine that still ran [could let both regions accept one key](bugs/a-replaced-machine-outruns-the-news.md), and a spare that no node could reach [could stop every shard in an outage](bugs/a-deaf-machine-stops-every-shard.md). Both remain possible until every machine is upgraded.
- Such a machine [could also vote in an election by everyone](bugs/a-replaced-machine-votes-again.md), and have a key accepted twice. Once every node has protocol 14 in force, it counts as having lost its data, so it needs `recover` if no majority is left to vouch for it. So does a snapshot from before its node was erased or repaired, or one that starts with its clock behind.
- `salvage` no longer [asks you to give up a sound copy's bets](bugs/a-failed-read-passes-for-another-history.md) because a node was slow or restarted.
- With the witness out of reach and one region short of CPU, a shard [could stall for over 10 s](bugs/an-idle-path-to-a-starved-node.md).
- An upgrade from `2920495c` [kept an old index that could lack the keys of a lost entry](bugs/a-kept-index-may-lack-a-lost-key.md). The replica now waits for the entry. An index that `f1015449` has kept stays in use.
- The export's `statement` view [gave funded accounts wrong balances](bugs/the-exported-statement-ignores-funds.md). The next export replaces it, and `f1015449` then refuses that schema. A funded account's rows now include deposits, withdrawals and refunds, and their `position` is the entry's.
- [A comment became part of a store's key or of a token, or hid a certificate](bugs/a-comment-becomes-part-of-a-key.md).
- A node whose log a repair had emptied no longer [forgets a salvage's plan](bugs/a-stale-copy-undoes-a-saved-plan.md) when it restarts, and `status` no longer advises a restore for a sound shard beside a rotten one.
- With `stand_in_after = "never"`, bets no longer [stop while a lagging region relays for the witness](bugs/a-shard-has-not-settled-after-its-faults.md). With stand-ins, such a region [catches up sooner](bugs/a-relay-catches-up-one-append-a-second.md).
- `salvage` [called entries gone that its backup had](bugs/a-salvage-calls-gone-what-its-backup-has.md). It now mends from `--from` and the stores first.
- `recover` [could lose bets over an old disk whose only proof had come late, or over a one-way link](bugs/a-mark-is-thrown-away.md).
- [A repeated `reopen --prefix` ended a later suspension](bugs/a-repeated-reopen-ends-a-later-suspension.md).
- `books resend` [ended the hold without some of a file's lines](bugs/resend-ends-the-hold-without-some-lines.md), [let a bet from the hold past a freeze or an exclusion](bugs/a-bet-from-the-hold-gets-past-a-resent-stop.md), and [refused suspensions and releases that had survived](bugs/resend-takes-a-blanket-for-a-suspension.md).
  The retry of a funded bet [whose rejection was lost](bugs/a-lost-rejection-is-decided-afresh.md) could be accepted. A void that was made again after a loss [paid a plain account's wallet twice](bugs/a-repeated-void-pays-a-wallet-twice.md).
- A file of payments [paid a cut amount, or paid again under a date in another language](bugs/a-cut-amount-is-paid.md), or [paid a joined copy](bugs/a-joined-copy-keeps-its-iso-date.md). A half-paid one [was refused](bugs/a-file-of-dates-cannot-be-finished.md) or [slow](bugs/a-half-paid-file-is-checked-pair-by-pair.md).

These became quicker:

- [Changes of owner cost less](changes-of-owner.md): a failover 20 ms, or 70 with a `notAfter`, and a handover 35. An owner that pauses for over 170 ms now always gives its shards up. A region whose links turn thin [is left in 0.8 s](leaving-a-slow-region.md), not 2.2. Shards do not go home in a burst, or over a link that is still thin.
- [Payouts and releases go behind bets](bulk-money.md), so a large settlement takes about 15% longer. The log of a slow bet has `debiting_ms`, and `waited_for`, which may be its account's shard.
- [Retries of old bets cost less](old-keys-and-growing-tables.md), above all during a rebuild. Allow [a third of `volume_bytes`](../docs/volumes.md#how-much-disk) more disk for each shard: a node that lacks it goes on as before.
- [Recovery costs bets less](what-bets-leave-over.md). A region catches up with a hot market during a burst, and takes calls only once it has. Until then the Go SDK sends bets to the other region, even with a `Via`. Background work gives way to a burst.
- One market takes [more bets a second](../docs/performance.md), in less memory, and a node that is nearly at its limit [uses one more core](the-aide.md).

## Every fix in `f1015449`

- **Bets got past a stop.** [Ending a freeze lifted a self-exclusion](bugs/ending-a-freeze-lifts-an-exclusion.md), and [a late reopen, or another trader's, ended a match's suspension](bugs/a-reopen-ends-another-suspension.md). So could [a reopen that an earlier release had lost](bugs/an-upgrade-forgets-a-leap.md).
- **A file of payouts or deposits could [pay the wrong money](bugs/a-damaged-file-pays-the-wrong-money.md), [pay twice](bugs/a-respelt-file-pays-again.md), or be [refused and half made](bugs/a-refused-list-is-half-made.md).**
  A second `payout --file` or `void` could [succeed before the money had arrived](bugs/a-settlement-succeeds-before-its-credits.md).
- [A halt that had been ended could succeed, and one that was refused could halt shards](bugs/an-ended-halt-succeeds.md).
- An export [left records beyond its cursor when its disk filled, and missed some edits of its files](bugs/an-export-beside-its-cursor.md). `market list` shows which markets are for funded accounts only.
- `books check` [killed owners](bugs/the-books-overfill-a-frame.md) in a cluster with hundreds of shards, and [reported lost money if it was paused](bugs/a-paused-check-reports-lost-money.md). If you read the feed's `books` yourself, with 100 shards or more, join the messages up to the first cursor.
- **[A restore](bugs/a-restore-drops-what-the-stores-hold.md) or [a salvage](bugs/a-salvage-passes-over-copies.md) could give up bets that a copy still held,** and `status` advised a restore where a salvage loses nothing.
- A restore [took a salvage that had been abandoned](bugs/a-restore-prefers-an-abandoned-salvage.md), and left out every later bet. It now asks which generation to keep. Receipts also say [where a salvage cut each log](bugs/a-restore-revives-a-given-up-history.md).
- `found` [began an empty ledger beside stores that held the old one](bugs/found-beside-an-earlier-ledger.md). Nodes that a salvage gave up [now stop once they hear of it](bugs/given-up-nodes-go-on.md).
- An [interrupted salvage](bugs/a-salvage-forgets-it-is-unfinished.md) can always be run again. A restore [fills a linked or mounted `data/`](bugs/a-restore-replaces-a-link.md), and [a funded backup carries on](bugs/a-funded-backup-ends-at-its-restore.md) after it.
- The steps of a salvage [showed bets to a revoked token, and to the operator's](bugs/obey-shows-bets.md). [One bad bit revived `first-admin`](bugs/a-bad-registry-revives-a-token.md).
- [A late revocation ended the next token of that name](bugs/a-late-revocation-ends-a-namesake.md). If you call `RevokeToken` yourself, send the token's `id`.
- `actions` [lacked every salvage, and could lack a `recover`](bugs/actions-lack-a-salvage.md).
- **An accepted bet could vanish, or be decided twice.** A closed market with [many removed selections](bugs/a-long-row-spoils-the-index.md) hid other closed markets, or crashed its shard at every start.
  A rebuild could [copy half each of two index files](bugs/a-rebuild-joins-two-runs.md). To learn whether a key was decided twice, take a new backup and run `homeward backup --verify` on it.
- A node [could not be rebuilt](bugs/no-rebuild-past-a-lost-entry.md) past an entry that had rotted on every disk. It now copies the rest, and only the calls that need that entry are undecided.
- A rebuild could [wait for ever for a store](bugs/a-rebuild-waits-for-a-store.md), and a node that [lost its stubs](bugs/lost-stubs-fill-the-disk.md) filled its disk.
- **`recover` could [lose bets over a disk that had been put back](bugs/evidence-of-a-commit-is-forgotten.md),** although a remaining node had known better.
- **A machine that was replaced but never stopped could [let both regions accept one key](bugs/a-replaced-machine-comes-back.md).** Only the one that started last now takes part. Still stop it first.
- **A node whose log is repaired to [before a salvage](bugs/a-repair-forgets-a-salvage.md) now rebuilds itself,** and `status` no longer [calls a sound disk old](bugs/a-mark-from-before-a-catch-up.md).
- **A node lets no record be replaced that it could not copy to `set-aside/replaced.jsonl`.** It stops, or waits for room.
- Shards could wait for [added nodes that never ran](bugs/adds-that-never-ran-block-a-start.md) or for [a lost vote](bugs/a-lost-vote-holds-up-an-election.md), or [leave a sound node](bugs/a-neighbour-back-from-a-cut.md) whose neighbour had been cut off.
- In HTTP/2, [a malformed header ended its whole connection](bugs/a-bad-header-ends-a-connection.md), and behind nginx [a refusal could break, or fail another call](bugs/a-second-reset-breaks-a-refusal.md).
- After a salvage or a restore, one bad bit could make reconciling [accept a rejected bet](bugs/reconciling-passes-over-a-bad-entry.md), and it waited for stores that it did not need.
- A node's graceful stop could [hang or end a TypeScript program](bugs/typescript-meets-a-goaway.md).
- A store that had rotted or been destroyed [still counted as a copy](bugs/a-store-that-fails-counts-as-a-copy.md), and rot in S3 was never repaired.
- Nodes that were put back to a snapshot [replaced the stores' longer receipts](bugs/a-rollback-replaces-longer-receipts.md). They now keep them, and raise the new alert `HomewardLedgerWentBack`.
- Stores [work with Object Lock, and behind a proxy that answers in chunks](bugs/s3-as-it-is.md). The feed no longer waits for a dead store while the other is well.
- The TypeScript SDK could [call a write invalid that had committed](bugs/typescript-believes-too-much.md), and dropped a misspelt field in silence.
- `node restart` refuses [while a store of evicted volumes is down](bugs/a-restart-beside-a-dead-store.md), since it could not finish.
- `status` [fails unless it can say that bets are safe](bugs/doubt-exits-zero.md), and `--json` is printed even if no node answers. Rot in two sites pages, as `HomewardNoSoundCopy`.
- `status` could [call bets safe, or a shard whole, without evidence](bugs/safe-for-want-of-bad-news.md), [miss a fork](bugs/a-fork-passes-for-a-dead-node.md), and [advise a step that failed or gave up bets](bugs/advice-that-cannot-be-followed.md). The alerts and the console [now share its verdict](bugs/alerts-judge-for-themselves.md).
- A witness with a small budget [stayed full after a shard had left it](bugs/a-former-seat-keeps-its-tail.md).
- [The checks](bugs/checks-that-passed-wrongly.md) of `node restart` and `region empty` could pass wrongly.
- Many removed selections could [make a message too large for a gRPC client](bugs/removed-selections-burst-a-message.md). `certificate roll switch` [went on after a failed `roll add`](bugs/a-switch-follows-a-failed-add.md).
- `mend` [could not bring back more than four volumes](bugs/mend-sees-only-four-volumes.md) that both stores had lost.
- A node whose disk had hung [held its calls for 2 s](bugs/a-hung-disk-holds-its-calls.md).
- An emptied region that had taken over from a dead one [was never ready](bugs/an-emptied-region-is-never-ready.md).
- After a loss, [a lost penny could reverse a whole payout](bugs/a-lost-penny-reverses-a-payout.md). The payout now stands, so `fundedEscrow` can be negative. [Bets that are refunded are named](bugs/refunds-after-a-loss-go-unnamed.md), and [reconciling that cannot end raises an alert](bugs/reconciling-cannot-fail.md): install the new `alerts.yml`.
- `books check` [waited for a dead node several times](bugs/each-short-read-waits-for-a-dead-node.md).
- [A full batch could be refused](bugs/a-full-batch-is-refused.md) by `AmendMarkets`, or with `wantsCredits`. [Two tokens could share one allowance](bugs/two-tokens-share-one-allowance.md) in an overload.
- Around a failover, a local read could [state too late an epoch](bugs/a-local-read-states-a-later-epoch.md).
- `restore` and `verify` [see a second history in old pieces](bugs/a-fork-in-old-pieces-goes-unseen.md), and [revive nothing that a salvage may have given up](bugs/nothing-shows-where-a-salvage-cut.md). `serve --check` [refuses an unusable `data_dir`](bugs/serve-check-passes-a-bad-data-dir.md).
- One revoked token could [stop and read a node that had missed its revocation](bugs/one-token-stops-a-lone-node.md). A node that took a removed name [could be turned away](bugs/a-reused-name-has-an-early-certificate.md) by a peer that missed its add.
- Through nginx, a call with a `Proxy-Connection` header got no answer.
- `recover` [notices a disk that was copied while idle, and refuses disks that are older than a store](bugs/an-idle-copy-passes-for-the-disk.md). `mend` [looks for lost volumes first](bugs/mend-comes-before-the-listing.md). `node restart` [waits for a node that is stopping, and works beside a lost volume](bugs/a-rolling-restart-misjudges-the-copies.md).
- An export [cut off text that was added after a kill](bugs/an-export-cuts-off-added-text.md), and [could stop for good](bugs/an-export-cannot-carry-on.md).
- [The feed fell silent for a second](bugs/the-feed-waits-for-a-silent-peer.md) after another node had failed. With the regions cut apart, [the only detour was rested for up to 16 s](bugs/the-only-detour-rests.md).
- After a loss, [stakes that overfilled an escrow](bugs/huge-stakes-stop-reconciling.md) were refunded, or kept reconciling from ending.
- A reader of the feed that was paused [called its node silent](bugs/a-paused-reader-calls-its-node-silent.md), in the Go SDK and the commands.
- `salvage` [could not restart a shard](bugs/a-salvage-cannot-count-a-cut-back-replica.md) whose majority needed a replica that had just repaired a damaged log.
- Once its volumes had left the disks, [a sparse market could not be settled](bugs/a-season-long-market-cannot-be-paid-out.md), and [a large void gave up partway](bugs/a-void-gives-up-behind-itself.md). Go's `SendAll` now outlasts `Patience` while a shard is answering: bound it with its context. [Suspending a large prefix](bugs/a-prefix-is-suspended-call-by-call.md) sent one call at a time.
- [A wall clock that jumped years ahead](bugs/a-wild-clock-refuses-certificates.md) cut a running node off at its next reconnection.
- One token can no longer queue any number of creations or changes. It may have 12,288 [of each kind](../docs/overload.md) unanswered at a node, and must send again any that are refused.
- **A salvage [gave up the bets of a running node that no remaining registry listed](bugs/a-salvage-passes-over-an-added-node.md).**
- [`/readyz` said 200 while no bet was taken](bugs/ready-while-no-bet-is-taken.md). `status` said that [shards which wait for room may start by themselves](bugs/stopped-for-room-may-start-by-themselves.md), and the console [showed a halt as a warning](bugs/a-halt-is-only-a-warning.md).
- `books check --keys` [names rebuilt records](bugs/books-check-names-no-rebuilt-record.md), for which it reads the whole feed. `token revoke` [could call a node that was cut off](bugs/a-revocation-goes-to-a-cut-off-node.md), and fail.
- [A list with an amended market was half made](bugs/lists-of-markets.md). `CheckMarkets` checks a batch and creates nothing. [A 65th halt was blamed on silent shards](bugs/a-halt-misreports-its-refusal.md), and one that races its own end is now undecided.
- [A file joined to its reformatted copy paid twice](bugs/a-joined-file-pays-twice.md). [One kind of copy still does](bugs/a-joined-copy-keeps-its-iso-date.md). [One stopped shard kept `suspend --prefix` from suspending anything](bugs/a-stopped-shard-stops-a-prefix.md). [During the upgrade, a narrower reopen ended a wider suspension](bugs/protocol-12-keeps-one-suspension.md). [One that stopped midway held up the others](bugs/a-prefix-waits-for-a-shard-that-stops-late.md), and in Go outlasted `Patience`.
- [The feed refused an account's prefix with capitals, and `haproxy.cfg` left `ReadAccounts` out of its limit for a frozen node](bugs/two-lists-leave-accounts-out.md).
- With no store in reach, [a few funded bets on an old market stopped all others](bugs/stuck-bets-stop-a-whole-lane.md). Behind nginx, [one unready node stopped stock gRPC clients](bugs/a-watch-through-nginx-stops-a-client.md).
- An operator's token [could not be revoked](bugs/a-token-that-one-node-lacks-is-not-revoked.md) once one node had dropped its hash.
- [A burst on one market](bugs/a-burst-overruns-its-owner.md) left bets undecided and deposed live owners, and [one token's bulk work](bugs/bulk-work-needs-no-credit.md) failed others' bets and suspensions. At an owner, stops now go first and tokens take turns.
- A node that crashed [hung if its log was not read](bugs/a-crash-waits-for-its-log.md). `serve` now makes standard error non-blocking, if that is a pipe or a socket.
- Shards stalled for over 10 s [behind a starved node or a thin link](bugs/a-narrow-path-is-flooded.md), or [just after links had turned long](bugs/a-slow-start-over-a-long-path.md). Over a long path, [a restart handed nothing over](bugs/a-restart-hands-nothing-over-a-long-path.md), and [`region return` could wait for ever](bugs/a-region-change-waits-for-a-late-link.md).
- Behind nginx, [a stream stayed silent after its node died](bugs/a-stream-hangs-behind-nginx.md). After a salvage, [a new disk doubted a new operator's token](bugs/a-new-disk-doubts-a-new-operator.md). `status` and `recover` now [name a node that has lost its registry](bugs/status-advises-a-recover-that-is-refused.md).
- `mend` and `salvage` [have the nodes list the stores](bugs/an-unmissed-volume-goes-unmentioned.md). `books resend` [takes a lost void](bugs/resend-advises-paying-a-void-twice.md). A node that was given up [leaves its log untouched](bugs/a-given-up-node-packs-its-log.md). [No minority of fast clocks](bugs/a-fast-clock-dates-a-log-too-late.md) dates a record. A history from this `load` [needs this `audit`](bugs/audit-fails-an-old-history.md).
- A client that read nothing [held megabytes of the kernel's memory](bugs/a-tokens-cpu-has-no-bound.md) for each connection.
- In 2+2+3, a shard that [needed a full witness again](bugs/a-full-witness-is-needed-again.md) took no suspension, although both regions were up.
- [A slow clock](bugs/a-wild-clock-refuses-certificates.md) refused a peer's newer certificate, and kept its node from starting. Where a fast one refuses a certificate, `status` now says so.
- After a loss, `books check --keys` [did not name a bet whose rejection was lost](bugs/a-lost-rejection-is-not-named.md).
- `recover` [compares the stores in the middle of an upgrade too](bugs/recover-reads-no-store-through-old-nodes.md). `mend` and `salvage` [notice a stored volume that was cut short](bugs/a-listing-misjudges-evicted-volumes.md).

## The main fixes in `2920495c`

- An export could [write into another schema](bugs/export-through-a-pool.md) through a pool such as PgBouncer, or [spoil a file that was rotated](bugs/export-into-a-touched-file.md).
- Recoveries that accepted loss could lose more than they said, or start a second ledger. [Check your ledger](../CHANGELOG.md#check-your-ledger).
- A revoked token could [still read from a node that was cut off](bugs/a-revoked-token-still-reads.md).
- Shards stalled beside [very slow disks](bugs/a-slow-vote-looks-free.md) or [one full witness of three](bugs/one-full-witness-of-three.md). [A storm of connections](bugs/a-crowd-evicts-itself.md) got no answer, and a node [died with its log's reader](bugs/a-signal-ends-a-node.md).
- The commands read a number with a leading zero as octal, so `--stake 0100` bet 64. Every number is now decimal.
- `backup s3://…`, `backup file://…` and `backup HOST:/…` wrote into a local folder of that name, such as `./s3:/`. They are now refused: move that folder, and give its path.

## Other fixes since `ccb1f64`

- `mend`, which no release had, could [take a damaged backup's entries](bugs/mend-takes-a-damaged-backup.md) from before the hash chain. If `verify` passes the backup that it used, it did not.
- A market with `maxLiability` [fell behind on a starved owner](bugs/capped-market-on-a-starved-owner.md). Its accounts' totals now stay in memory, so allow each node [up to 512 MiB more](../docs/architecture.md#memory).
- Beside two voters whose syncs took 2.5 s or more, a shard whose owner died [elected nobody](bugs/a-slow-vote-looks-free.md).
- A node [died when its log's reader did](bugs/a-signal-ends-a-node.md), or on an interrupted system call, and [misjudged its descriptors and its inodes](bugs/descriptors-and-volumes.md).
- [Thousands of clients that connected at once](bugs/a-crowd-evicts-itself.md) got no answer. Behind HAProxy, [calls waited for another client to read](bugs/calls-of-a-kind-wait-behind-the-proxy.md).
- A wiped replica of a hot shard [barely gained on its bets](catching-up.md), and nor did one whose link had just healed.
- With any node of a region down, [one full witness of three](bugs/one-full-witness-of-three.md) stopped every shard.
- `node remove`, `node drain` and `node add` [waited for a move in another site](bugs/a-removal-waits-for-another-site.md) that a dead node held up.
- With its first name server silent, a cluster that is named by DNS seemed dead to `status`. Nodes, commands and the SDK now wait for a name only once.
- Files with a byte-order mark or in UTF-16, and tokens, URLs and hosts with spaces, quotes, line ends or capitals, were refused or failed obscurely.
- A reader of the feed that took over 100 ms a message [fell ever further behind, and a slow one was reset](bugs/slow-readers-of-the-feed.md) as it caught up. It now has 250 ms, and 3 minutes.
- With round trips of over half a second between the sites, an export, a backup or a feed without `follow` could not find its end.
- A cursor was refused although only [a recovery](bugs/a-cursor-names-a-lost-recovery.md) had been given up, and none of its records.
- No release had these three. After [`recover --give-up`](bugs/recover-gives-up-a-generation.md), or [a `recover` that said "has not inspected that store"](bugs/recover-reads-no-store-through-old-nodes.md), check the ledger against your own records. [A resent `void` with an amount or a bet](bugs/a-void-of-one-bet-voids-its-market.md) voided its whole market: look for such a line in your file.
- An upgrade from `2920495c` could [keep a spoiled index while the stores were away](bugs/an-old-index-is-kept-while-the-stores-are-away.md). No release had this. Such a node logged `keeping an index of build 2920495c`, and a restart with the stores in place replaces the index.

## Other fixes up to `ccb1f64`

### Stalls
- An owner whose disk had stopped answering reads, or taking its index, [kept its shard](bugs/a-stuck-owner-keeps-its-shard.md), while `status` said that all was well. After 3 s it now counts as slow, and steps aside.
  So does one [whose searches all end too late, or that has no room to mend its index](bugs/an-owner-that-cannot-search-keeps-its-shard.md). Bets on a capped market stayed undecided.
- A starved owner lengthened its own lease, and so put off its failover. Bets that had been relayed to a starved node waited there for 2.5 s.
- When a region died, bets with a `notAfter` on markets that stayed could take over 250 ms. So could any bet [as a region returned from a cut](bugs/region-cut-off-twice.md).
  **That fix is in the SDK,** which now also tries a region that is cut off or has no ready node second, unless a call has a `Via`. Such a call now leaves [a slow region](bugs/slow-region.md) after one hedge.
  A node that has heard no other site for a second answers a new bet `unavailable` at once, and no longer holds it for 2 s.
- With a site dead, a link of about 1 Mbit/s between the other two stopped every shard, and a starved replica that a majority needed might never catch up. A path now stays throttled for 5 s after its queue has gone, and a long catch-up starts slowly.
- With a site dead and a thin link between the other two, a suspension could take 3 s, and a shard that went home could stall for 10 s. Bets are now refused sooner on such a link, and shards stay where they are.
- A node kept a starved relay beside one that was well. A change of path could flood a thin uplink with waiting bets, so that a catch-up through it did not end.
- With the regions cut one way, a witness behind a thin uplink dropped the heartbeats between them, and a shard could stall for over 10 s.
- With one region starved and far behind, and the owner in the other starved too, the waiting bets could be sent to that node all at once, and stop the shard for up to 19 s. That is now rarer.
- Three one-way cuts in a ring stopped every shard.
- After two faults of its links had ended, a node could go on calling itself slow until it was restarted. Some pairs of faults moved a shard more often than they had to.
- The rule for load took a long path for a queue. With a region dead and a slow disk at the witness it refused nearly all bets and resolves, and after a short
  overload a hot market could stay throttled. **The SDK has the same rule, so upgrade it too.**
- One token's reads of pages or of old keys could delay another's, or have them refused. Tokens now take turns at a shard's disk.
- A trading token could [make nodes drop each other's packets](bugs/a-mark-spoils-a-packet.md), and so delay other tokens' bets by seconds.
- The SDK no longer sends all of a surge to a shard that has stalled. It holds back what is beyond 3 s of that shard's answers, or under `NoResend` returns `ErrBusy`.
- `market suspend --all` and `reopen --all` did nothing while the region that they asked first was cut off.
- `node restart` stopped a node for good if its new configuration had an address that it could not listen on, or a `data_dir` that it could not use. `serve --check` now tries the addresses.
- A change to nodes or tokens that was under way through a whole recovery no longer leaves nodes with different registries.
- A node that returns after a recovery has given it up can no longer bring back a revoked token with its copy of the registry. A recovery that is left with two such copies keeps the revocations and removals of both, across a restart too. It removes no node that has joined since, nor one whose removal an earlier recovery had lost. That holds however many tokens have been revoked, and however old the log is.
- A node that `recover --accept-loss` gave up could return with a removal that was lost, and stop shards or never rejoin, or finish an earlier merge. The recovery now writes a note of whom it gave up, which `homeward actions` shows. Until then those nodes cannot change the registry, and [their copies are not taken](bugs/a-copy-outruns-the-note.md). If one returned within a second of a recovery, look in `homeward actions` for changes that were written again.
- A change to nodes or tokens that was under way during `recover --accept-loss` [could be made without being checked again](bugs/a-removal-outlasts-a-recovery.md). Look in `homeward actions` for a removal with no drain before it.
- If a node that was given up was back for the next `recover`, [its lost removal cut off a voter](bugs/a-later-recovery-removes-a-voter.md), with no drain. `homeward actions` shows that as a removal by a node.
- A node that was given up could return with a copy of the registry that had missed a removal, and introduce the removed node to the others again.
- After bad disks in two sites during a change of witness, a witness that led a shard no longer keeps `recover` from taking effect.
- With a site dead, the renewals of 48 shards could fill a thin link between the other two, and stop every shard.
- Open and suspended markets are [bounded](../docs/api.md#bounds), at a million for each home region, and so are their filters. A token could fill every replica's memory with them.
- Under overload a key could stay in doubt while its shard took bets. Resolves now go ahead of them, and go on while bets wait for a region that lags. A disk that was offered more old keys than it could find answered none.
- No owner was elected beside a region that could not receive, or over a link that was 600 ms late. Beside a slow disk, a split vote could last over ten seconds.
- A restart waited for a region that lagged, and one during a cut between the regions could stop shards with every node up.
- A site that was away while a node was replaced could never take over with the newcomer, if the third site died before it returned.
- A region that had to catch up over a thin link, or a replica that was far behind a hot shard, might never do so.
- A thin link or a starved node, beside a second fault, stops bets less often and for less long. A starved node gives up its shards after three stalls, and no longer deposes the owner that has just taken one over.
- A region that returned by way of the witness could stall the shards that had left it. For 2 s after a pause or a cut, the bets that a node relayed could go unanswered.
- A shard's return home is put off only by a return that failed, or by a link that was lately cut.
- A node whose standard error was not being read hung, and `/readyz` went on saying 200.
- A witness kept the entries of shards that had moved off it, and they counted against its budget for good.
- The SDK kept sending bets to a node that was cut off from its peers, and never found a region's new nodes if its `cluster.json` was older than they were.
- In the SDK, retries to a stopped shard held up suspensions and resolves on the others, and an attempt that one region lost was not repeated while the other kept refusing.
- Calls that wait on an HTTP/2 connection no longer slow the others on it.
- A node that had missed two replacements in one site [could turn the newest member away](bugs/newcomer-is-turned-away.md) for ever.
- A link that [flapped many times a second](bugs/a-link-that-flaps-quickly.md) was never left, and could stop a shard that needed both regions. So could one that was cut [for every other heartbeat](bugs/a-link-that-flaps-with-the-beat.md).
- With the regions over 250 ms apart, [`region empty` and `node add` never ended](bugs/no-handover-over-a-long-path.md), and an owner with a full disk or a wrong clock kept its shards.
- With the regions over 120 ms apart, `status` [never showed every copy](bugs/a-distant-region-is-no-copy.md) under load, so `node restart` waited. A shard can now have every copy while the witness stands in.
- With one region over 500 ms from both other sites, a restart of the witness [could stop shards for good](bugs/a-restarted-voter-hides-the-distance.md).
- Over a late link, [`region return` left shards where they had failed over](bugs/a-region-change-waits-for-a-late-link.md), and `region empty` moved none to a region that was far from both other sites. No node was then ready. It is mended up to a round trip of 1 s.
- An owner with a full disk [refused bets rather than hand over to a slower region](bugs/a-full-owner-is-never-replaced-by-a-slower.md).
- Once a small `witness_budget` was spent, [keys could stay in doubt](bugs/bets-in-flight-spend-the-resolves-part.md), and `status` could exit 0 for a moment.
- Bets with a `notAfter` were refused without end if the owner's clock was [about 0.28 s fast](bugs/a-clock-at-the-edge.md), or was wrong [while the other region was far away or its disks were slow](bugs/an-outvoted-owner-keeps-its-shard.md). Beside a starved region they still are.
- With any node of a region down, [one exhausted witness of three](bugs/one-full-witness-of-three.md) stopped every shard, as one that is only full still does. So did a full region, [if the other's clocks were wrong](bugs/a-full-owner-wants-a-true-clock.md).
- After a power cut, or a restart of many nodes, [one voter whose disk had no room for entries](bugs/an-exhausted-voter-blocks-the-election.md) kept its shards from electing an owner, even by `recover`.
- After a power cut, a shard elected no owner if [an exhausted disk alone had its newest entries](bugs/an-exhausted-voter-has-the-newest-entry.md).
- [Disks that took over 1.2 s a sync](bugs/slow-disks-elect-for-ever.md) stopped a shard for good, if no quick one could own it.
- With disks that took about half a second a sync, [keys stayed in doubt](bugs/slow-disks-prolong-the-doubt.md) for up to 16 s after a restart, and [a region needed 15 s to take over](bugs/a-slow-start-on-a-slow-disk.md).
- After two recoveries, a witness [took witnesses that had missed the second for another ledger](bugs/a-witness-disowns-lagging-witnesses.md). A safe majority elected nobody, and `recover` asked for `--accept-loss`. Mended under protocol 10.
- A shard could stay away from home long after its faults, because [a path counted as narrow for as long as the node had run](bugs/narrow-for-as-long-as-the-node-had-run.md), or [failovers had doubled its wait](bugs/failovers-doubled-the-wait-to-go-home.md).
- After [a recovery that came to nothing](bugs/a-failed-recovery-costs-a-vote.md), a shard with a safe majority could ask for an operator.
- On a starved owner, [the witness could stand in](bugs/a-stand-in-for-the-owners-own-delay.md) for a region that was not late.
- One node whose links flapped [could move its neighbours' shards](bugs/a-flapping-node-drives-shards-away.md) to the other region.
- With one region 800 ms away, restarting the other two sites [stopped shards for over 11 s](bugs/everyone-includes-the-far-voter.md).
- [A shard waited for an operator to empty the witness](bugs/a-witness-passes-for-a-second-ledger.md), after a recovery that was cut short.
- [Bets with a `notAfter` were never decided](bugs/deadlines-beside-a-stalling-voter.md) while a voter that the majority needed kept stalling for over 200 ms.
- After a failover, [padding and a needless election](bugs/padding-fills-a-thin-link.md) kept a thin link to the witness full.
- [A call that was passed on twice](bugs/a-call-waits-twice.md) could be answered after 4.5 s, and not 2.5.
- [A wall clock that was over 30 days slow](bugs/a-wild-clock-refuses-certificates.md) cut its node off at the next reconnection.
- A shard whose owner could not answer [held up `market suspend --all`](bugs/a-stuck-shard-holds-up-every-page.md) by 2 s for each 10,000 markets. `ListMarkets` has a new field, `skip`.
- Behind HAProxy, [a stream could hang](bugs/a-stream-hangs-behind-the-proxy.md) when its node died. Install the new `haproxy.cfg`.

### Security
- `certificate roll` kept only the old authority if `next-ca.key` was missing at the second step. **If you have rolled, check that `openssl x509 -in ca.crt -noout -subject` has changed.**
  A power cut could undo `roll switch`, and `roll drop` did not notice that it had been interrupted.
- A caller with no token could exhaust a node's memory, by hanging up in mid-request or after one malformed frame, and cost it its leases with `OPTIONS *`. Behind a proxy, it could break other clients' streams.
- Behind HAProxy, a client that read slowly, even with no token, [could stop other clients' bets](bugs/a-slow-reader-stops-bets-behind-the-proxy.md). Install the new `haproxy.cfg`, which has the nodes' addresses once, at its top.
- Forbidden HTTP/2 requests, nested protobuf groups and a stream's forged trailers can no longer exhaust a node, nor a token's feeds keep a backup out.
- A token that flooded the registry's shard with pages could not be revoked, and a backlog of changes could hold a revocation up for over ten seconds.
- A revoked token could [read the latest bets from other nodes](bugs/a-revoked-token-reads-through-a-frozen-node.md), through one that had not heard of the revocation. Reads are not recorded: it could have happened only if `token revoke` named a node.
- A revoked token's watches of health kept their memory, and its connections their room.
- A token could fill every replica's memory with markets and their filters. Closed markets, and the accounts on a market with `maxLiability`, no longer stay in memory.
  A shard that has a capped market rebuilds its index once, at the first start.
- With the disks full, resolves, or changes of status that changed nothing, could spend the reserve, after which no suspension worked.
- A burst of resolves or creations could spend the reserve of [a replica whose disk is far smaller](bugs/a-smaller-peer-is-overrun.md) than its owner's.
- The [last defence](../docs/caller-limits.md#the-memory-guard) could be made to drop honest tokens again and again, and raised its allowance without limit.
- The limits on a chunked body, on protobuf groups in short messages, and on the time that headers take in HTTP/2 were not kept.
- A call whose token was revoked while it ran [could panic](bugs/a-revoked-call-panics.md), and have its connection closed with no answer.
- Once the record of actions was long, [no token could be revoked](bugs/a-long-record-stops-every-change.md), and no other change made. Each failed with "the nodes have yet to agree on the registry".
- With `--url` at a tunnel to a cluster without TLS, the SDK [gave its token to whatever listened on its own host](bugs/a-tunnel-leaks-the-token.md).

### Commands and repairs
- `recover --accept-loss` [could keep less than it had said](bugs/a-recovery-keeps-less-than-it-said.md), if a node failed while it ran, even [beside a deposed owner's tail](bugs/a-deposed-tail-lowers-the-floor.md), which [could also win](bugs/a-deposed-tail-passes-the-floor.md). Such a shard now waits, and the command names the node. `RecoverRequest` has a new field, `kept`, and `Replica` has `last_epoch`.
- A second recovery [could leave out a removal](bugs/a-given-up-copy-undoes-a-removal.md) that a remaining node knew of. `status` would list that node again.
- A sync that failed while the log was being mended [was tried again](bugs/a-repair-retries-a-failed-sync.md). It now stops the node, as any other does.
- A `node add` that was interrupted beside a `node remove` [could not be run again](bugs/an-interrupted-add-stays-unlisted.md), and left a member out of the files.
- `node add`, `node remove` and `certificate` commands that ran at once [overwrote each other's files](bugs/adds-at-once-overwrite-the-folder.md). A command that waits for a change now gives up after 15 minutes in which nothing has moved.
- `status --json` gives an epoch of 2^53 or more [as a string](bugs/status-rounds-epochs.md), which jq would otherwise round.
- `recover --accept-loss` could wait for ever for a voter that had been removed, hang or stop the witness beside a drained node, stop shards that were well, or leave a shard that took no bets for an hour.
  After bad disks in two sites during a change of witness, it could have no effect.
- `recover` [could have no effect](bugs/recover-stalls-beside-another-era.md) soon after another recovery. It now goes on under protocol 10, or says why it needs `--accept-loss`. It and `status` [count the entries that only the witness has](bugs/recover-overlooks-the-witness.md).
- After recoveries that were cut short, `status` [said that the nodes would elect owners by themselves](bugs/status-waits-beside-a-cut-short-recovery.md), where none could win, and `recover --accept-loss` had no effect.
- With every site on an old disk, elections could go round for ever while `status` said that no bet was lost. It now says that some are, and `recover --accept-loss` goes on.
- `recover` was asked for when it was not needed: while the shards were about to start by themselves, while founders were added again, or after a late frame had made a sound disk count as old.
- `region empty` said "may be stopped" when that would have stopped every shard. "One more failure?" counted on voters whose disks were full.
- `node remove` could say that a node had been removed, if it was added at the same moment. Beside a second dead node it waited without saying what would end that.
- With hundreds of shards and a founder gone, any change to the registry, even a token, held every node up for longer than the lease.
- An operator's command ended at the first second in which no node answered.
- `dev`, `fault` and `init` ignored `HOMEWARD_DIR`, so `fault` could hit the wrong cluster.
- `backup` and `export` failed during cuts that bets went round. An export that froze during a write kept every other out of its PostgreSQL schema for hours.
- Two bad bits in a stopped node's log could have it fetch a whole shard's log again beside the old one, and so run out of disk for good. A merge of the index could fill a nearly full disk.
- A restart to mend the index could take a vote that was needed while another node caught up.
- One damaged entry with no copy within reach held up the mending of others, and of every shard's index.
- A moment without a free file descriptor ended a node's process, or had it boot without its saved registry. Rot in a segment's footer could cost it its log from there on.
- A stand-in that flapped flooded the log.
- `audit` did not check a suspension's `blanket` mark against its request.
- After replicas had moved, `status` [could say that a sound node had lost data](bugs/a-retired-voter-is-called-lost.md), and `recover` would give that node up. `Replica` has a new field, `unassigned`.
- `status` [exited 0 for a shard whose owner did not answer it](bugs/status-speaks-for-a-mute-owner.md), even if that refused every bet. It now exits 1.
- `region return` [did not end](bugs/a-return-waits-for-the-other-region.md) while the other region was down, [nor while its own was far from both other sites](bugs/a-return-waits-for-a-far-region.md).
- During a cut, `market suspend --all` and other commands [could refuse a token that was made since](bugs/a-new-token-is-called-revoked.md).
- With `--url` naming a load balancer, `token revoke` [could leave out a node that still took the token for reads](bugs/a-proxy-passes-for-a-node.md), and `node restart` could hang.
- The SDK's `CreateMarkets` [reported a failure](bugs/a-creation-is-never-in-doubt.md) where the markets might exist. It now returns an `InDoubtError`.
- `status` [said that stopped shards may start by themselves](bugs/status-waits-for-no-election.md) when they needed room on a disk, or had only a log from before their voters were replaced. It now gives the cure.
- With most voters dead, `status` [advised a `recover` that could not work](bugs/a-recovery-without-a-majority.md). Both now say to start one of them, with an empty disk if need be.
- [A move that waited for a dead node](bugs/a-dead-learner-holds-the-turn.md) held up replacements in the other sites.
- `certificate roll` [dropped the operator's own authority](bugs/a-roll-drops-the-operators-authority.md) from `cluster.json`.
- An export or a backup whose reader was slower than the bets [never ended](bugs/a-slow-export-never-ends.md). Nothing was lost or repeated. `ReadFeed` and `ReadLog` have a new field, `end`.
- [A hung disk](bugs/a-hung-disk-holds-up-a-removal.md) kept `node remove` from ending, and [a restart beside an exhausted witness](bugs/a-restart-beside-an-exhausted-witness.md) stopped shards for up to 18 s.
- `node restart` let through [a raised `first_protocol`](bugs/one-file-raises-the-protocol.md), which stopped the older nodes, and [stopped a node that carried a cut link's traffic](bugs/a-restart-ignores-a-detour.md).
- A node [exited if its index folder was lost](bugs/a-lost-index-folder-stops-the-node.md).
- `region empty` and `status` [counted on a voter whose disk had hung](bugs/status-counts-on-a-hung-disk.md). `Replica` has a new field, `disk_hung`.
- During an upgrade, [`token revoke` could succeed too soon](bugs/an-older-node-confirms-a-revocation.md), and [two `suspend --all` at once](bugs/two-blankets-make-a-traders-suspension.md) left markets that `reopen --all` would not open.
- [One item that did not fit its type](bugs/a-bad-json-item-ends-its-stream.md) ended a JSON stream for the good ones too.
