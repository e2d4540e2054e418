# Reconciling: whole transfers from logs that were cut at different places

2027-01-08. This stands.

- **Decision:** after a salvage or a restore, each shard compares sums of its transfers with every other's, and offers its newest halves until they agree. The market's record is the authority.
- **The number:** the work follows what was lost. With nothing lost it is one question to each shard, and one entry.
- **Price:** funded bets wait until every shard has had an owner. A rebuilt record has a new position and time.

## The problem
A funded bet is in two logs. A salvage keeps a prefix of each, and so does a store. An account may keep a debit for a bet that its market has lost, or the market a bet that nobody has paid for.
Our first design for funds left that to the operator, and a plain retry then moved the money twice.

## Options
Only the last was built. The others fell to a schedule on paper.

| Option | Why not |
| --- | --- |
| Cut every log back to a closed cut | All shards trade with each other, so all would lose as much as the worst one. That gives up bets which disks still hold |
| A command that reads the feed and sends repairs | It must be run, and finish, before any retry arrives, after a restore as well. The shards would need a gate for that anyway |
| Find the halves whose stamps lie beyond the other's cut | A second loss can take the repairs of the first, and the record of where it cut. Each shard would keep every other's list of cuts for ever |
| Refund whatever the market lacks, and rebuild nothing | It is simpler, but aborts bets that were answered as accepted, and takes back winnings |
| Compare counts and sums | After two losses each side can lack a different transfer of the same size. The model finds that: `NO_HASH` |
| **Compare sums of hashes, and offer halves in passes that double** | Built |

Since only the comparison says when the work is done, an offer may be lost, repeated or refused, and a new owner needs nothing from the last. That is what kept it to two short files.

## Rules that were not obvious
The [model](../model/reconcile.pml) was written first, and found the first four.

- The opening must make an account forget its closed debits. A retry could otherwise be placed on one that had been refunded, and the flows would still agree.
- A rebuilt payout opens no transfer, and a rebuilt credit raises the stamp up to which credits are known.
- A credit that was reversed must count as absent. A later loss can take the rejection, and the retry be accepted.
- A shard that has reconciled starts new transfers, so another might never see equal flows. Its word that it has reconciled therefore counts for both.
- A market's replica must ask for no debit until it has reconciled. The request says that the market lacks the key, and could arrive after that bet was rebuilt. The model takes both in one step, and so missed it. We found it by reading.
- A resolve or a cancel waits too, or it would abort a bet that can be rebuilt.
- An open debit is never offered. Its bet may have been rejected, so the sweep aborts it. **So a bet that was answered in the last moment before its account's cut is refunded, and not rebuilt.**
- A rebuilt bet is not judged again, since the amendment that allowed it may be lost.

## What an independent tester found
On real processes, 170,000 lost halves were reconciled in 5.7 s, on three cores. No money was made or lost, but:

- **A close that arrived meanwhile cost 80,061 of 109,928 answered bets.** They were rejected as too late, and refunded. Our own pages ask the operator to send lost closes again. A close or a creation now waits for the stakes.
  A shard with no money records must not wait for good for one that is stopped, since a cluster with only plain accounts would pay for that. At first one unanswered question was enough,
  and a shard that had lost its only funded bet then let a close overtake it, while the other was still electing. Now it takes five, and the end of the halt.
- **A payout of 2,000,001 was reversed in silence,** because a bet of 1 had been lost from both logs. The books balanced, and nobody was in debt. `books check` now names every account with a reversal or such a refund.
  To rebuild part of a payout would have changed a record's terms under its key.

## The hold on funds
Added 2027-01-09. Five manual steps guarded the money of a lost withdrawal, and [three checks tripped on them](bugs/a-loss-lets-money-be-spent-twice.md). Only the last option was built.

| Option | Why not |
| --- | --- |
| One command that takes the five steps, excluding accounts meanwhile | Whoever ends the halt without it is as unsafe as before, and a new withdrawal can still overtake a lost one |
| Refuse to end the halt until the operator has spoken | The lost payouts and withdrawals would have to pass the halt, which every checker holds that nothing does. Plain accounts would wait too |
| Hold only if something was lost | Nothing that is left can tell |
| Begin the hold in the opening | Every node makes that entry from the plan, which would need to say which protocol is in force |
| **Begin it in the entry that ends reconciling** | Built. Reconciling holds the same requests until then, and old entries mean what they did |

At first the hold left funded bets undecided. Their retries could then have been accepted an hour later, at old odds, so it rejects them as a halt does.

`books resend` refuses a request id that a spreadsheet may have made of one in the ledger, unless [`--others`](repeats-in-files.md) vouches for it. `books check` names single requests only during the hold or with `--keys`, because that reads history, and the check is run every few minutes.

## Bets that were refused
A refund cancels its debit, so no flow shows that [the market lost its rejection](bugs/a-lost-rejection-is-decided-afresh.md). Only the last option was built.

| Option | Why not |
| --- | --- |
| `books resend` reads the feed, and resolves what `books check --keys` names | The hold would last for a reading of all history, and for ever without a store, which `TestShardsReconcileWithoutAStoreThatTheyDoNotNeed` forbids. It misses the rejected debits of names with no statement |
| Count refusals in the flows | It changes checkpoints, and old ones have no such sums |
| Stop at the first refund whose record survived | Debits close in another order than their records have, so an older one may still be lost |
| **Once the flows agree, walk back to an accepted bet that survived, and on to the debits that were open beside it** | Built. It sends only the sweep's resolve, so it needs no new protocol |

The model checks the resolves with `REFUSALS`, and not where the walk stops. Three planted bugs cover that.

## Why a loss can leave a debt
An account's shard loses a deposit of 100 and the debit that spent it, while the market's shard keeps the accepted bet. Either the account is 100 short, or a bet whose record survived, and which may have been matched, gets another answer.
The disks cannot show the deposit, so no rule avoids both. We keep the answer. The hold stops the account from spending, and the deposit pays the debt when it is sent again.

## How it was checked
A seed of the simulator seldom loses half of a transfer. So `TestNoLossesMakeOrDestroyMoney` joins two real owners by errands that are late, lost and repeated, and cuts their logs six times a run, half of them before they have come to rest.
Its first 1,500 runs ended with 6,729 repairs in their logs, of all nine kinds, and no money made or lost. `make mutants` plants twelve bugs in these rules.

A storm's faults seldom meet the fraction of a second in which shards reconcile. `TestReconcilingUnderAimedFaultsEndsOrRaisesItsAlarm` therefore aims them: it rots an owner's newest money records, hangs both stores, and kills owners.
In its first 400 seeds, 325 rebuilt a half, 44 raised the alarm, and none made money. In 75, the entry that rotted had [no other copy](bugs/rotted-in-every-copy.md), so the shard needed a backup.
It found one mistake, in the referee, which expected an escrow in debt to reject a cancel.
Later seeds found [another there](bugs/the-referee-forgets-the-first-salvage.md). With that mended, 600 pass.

## Decide again if
Clusters are often salvaged with [a shard that stays stopped](bugs/a-stopped-shard-holds-up-all-funds.md), and their operators would rather risk debts than wait.

## Fresh seeds, with funds and stores

35,583 seeds at `0f261776` and 77,807 at `ef7747f9` moved no money wrongly. Six failed in other ways:

| Seed | What happened |
| --- | --- |
| 8017564 | The last audit did not wait for a volume that neither store had. The simulator's mistake, and mended |
| 9008078 | [A node stopped](bugs/a-checkpoint-meets-a-forgotten-log.md). Mended |
| 9008651 | [A copied index outran its log](bugs/a-copied-index-outruns-its-log.md). Mended |
| 9020300 | [A shard stayed stopped beside a disk with no generation](bugs/an-old-disk-with-no-generation.md). Mended |
| 9064749 | [A recovery never committed its grant](bugs/a-recovery-waits-for-a-skip.md). Mended |
| 9069778 | An answered entry was lost. South's disk went back, and the plot then wiped the witness, which had the only other copy and alone could have noticed. `recover` warns of just that, and no fix can exist. The plot had left the simulator's own fault model, so it now wipes such an old disk too, and the loss takes a salvage. The other choice was to excuse the loss in the referee, which waives no promise anywhere else |

Another 30,000, at `2554c520`, lost nothing and moved no money wrongly. Six failed:

| Seed | What happened |
| --- | --- |
| 10000411, 10026427 | The symptoms of 9008651 and 9064749, which ended with the same fixes |
| 10011139 | A node evicted a volume that its store had spoiled. The store's lie, as the node read the file back, had flipped the same bit again. No reader can know that, so a lie now changes two bits |
| 10025750 | The referee counted a deletion by a process that had died. The simulator's mistake, and mended |
| 10026132 | [`status` did not name an owner of another generation](bugs/a-stranger-owns-another-generation.md). Mended |
| 10025628 | A shard took bets throughout, but was not home 10 s after the last fault. Its node had taken the word of a neighbour whose link had flapped that both were slow. Not mended |

With the first four fixes, at `86263d27`, one of 51,000 failed. In 10142150 a stalled disk took a debit 1.4 s after it was decided, and the referee counted the bettor's 3 s from then. It now counts from the decision.
