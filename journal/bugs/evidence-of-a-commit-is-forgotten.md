# `recover` lost bets that the remaining nodes had known of

**Mended.** It took bad disks in two sites, one of them put back unnoticed. A loss of which no remaining disk ever had a sign [cannot be noticed](../../model/README.md#where-every-disk-in-reach-is-old).

## How it showed

- Seed 77000001648, in an independent search. North had an old disk and a wiped one. South-2 told the others for over a second that entry 17 was committed, and was then wiped too. `status` advised a recovery, whose winner had 15 entries.
- Seed 9069778 of `ef7747f9` was of the same kind. The plot `withhold` had been changed so that it no longer played that.
- An independent test of `recover`. South's disk was put back while North was down, and the witness was wiped. `recover` exited 0 without 20 accepted bets.

## Cause

A peer's word that an entry was committed counted only while its report was fresh. And a node saved its peers' marks only after a change of members, so a restart made North forget how far South's disk had come.

## Fix

A replica raises its floor to every committed entry that it hears of and lacks, and saves that while it has no owner. The floor already binds its votes, `status` and a salvage's count of what is missing.

A node saves its peers' marks when one starts, catches up or goes silent, and otherwise every 5 s if they have moved. So after a power cut a copy passes for intact only if no remaining peer ran for 5 s after that disk next wrote. An idle disk writes nothing, so a copy from a quiet spell is not noticed. [The options](../remembering-peers.md).

`withhold` again wipes only the witness.

## Test

`TestAReplicaSavesTheCommitsThatItHearsOf`, the scripts `a-commit-that-was-only-heard-of`, `marks-outlast-a-power-cut` and `marks-are-saved-while-all-is-well`, and `model/heard.pml`.

## Cost

A busy node replaces one small file every 5 s, in the background. A replica with no owner may write its state a few more times.
