# `status` said that no bet was lost, with every copy gone or out of reach

**Mended.** It said "No answered bet is lost", and left out "Erase no disk", while two dead nodes held the last copies.

## How it showed

In 3+3+1, North was wiped, and two of South's nodes were dead. A third of the shards had no copy within reach.

## Cause

A site was trusted if any of its nodes answered, even one that did not keep the shard.

## Fix

Once some node has lost data, a silent node puts its site in doubt too, unless it has been drained.

## Test

`TestBetsAreInDoubtBesideLostDataAndOneSilentNode`.

## Cost

It says "Not certain" for one rebuilding node and one silent node in another site, even if their neighbours hold everything.
