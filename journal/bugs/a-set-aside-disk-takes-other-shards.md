# `recover --accept-loss` listed two shards, and lost bets in two others

**Mended.** The command now lists those shards too, and so asks for consent to their loss. The loss itself [has since been mended](a-cut-short-recovery-costs-other-shards.md), so under protocol 11 it no longer does.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

A tester of recoveries found it, with real nodes. Only North has the latest bets of four shards. A recovery without it is cut short in the two that south-1 keeps, and North returns.
The next command listed those two. South-1 won them, so north-1 set its disk aside, before south-2 had copied the other two from it.

## Cause

Consent is by shard, but a log that has parted takes its node's whole disk with it. The plan counted on that node in every other shard.

## Fix

The plan works out which nodes a listed shard's winner overrules. It lists every other shard of which only they have some entries, and says how far the rest reach (`withDisksSetAside`).
To keep everything, the operator empties the winner first, [if the command advises that](a-cut-short-reseating-keeps-less.md).

## Test

`TestRecoverListsTheOtherShardsOfANodeThatMaySetItsDiskAside`.

## Cost

A shard may be listed that then loses nothing, since it was copied in time.
