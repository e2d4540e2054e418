# The alerts, the console and the exit code each had a verdict of their own

**Mended.** Bets could be stopped or in doubt while nobody was paged.

## How it showed

An independent test of monitoring cut the witness off, and South from North one way. No shard took bets, and South's consoles showed the triangle, which means that bets go on.
The same test saw the console call an empty node down, and `status` exit 0 while funds could not be reconciled.

By reading: a halt and bad disks in two sites raised only tickets, and backups that had never succeeded raised nothing. Rot and lost volumes paged only if two sites reported them, and so never while a region was down.

## Cause

The rules for Prometheus guessed the diagnosis from single nodes' gauges. The console took a node that it heard, and that did not answer, for one that had just died, and so called the stopped shards moving for ever.

## Fix

Every node [exports the diagnosis](../alerts-from-the-diagnosis.md), and the exit code is a method of it. The console shows a question mark if an owner does not answer, and quotes a node that refuses it.
`HomewardHalted` pages, and `HomewardBetsInDoubt` and `HomewardNoBackup` are new.

## Test

`TestEveryAlarmPages`, `TestAHaltPagesAndARegionThatIsCutOffStopsNoShard`, `TestFundsThatWaitForAnOperatorFailTheStatus`, `TestANodeThatIsHeardAndDoesNotAnswerIsNoSignThatBetsGoOn` and `TestANodeThatCannotCheckTheTokenIsNotCalledDown`.

## Cost

A scrape takes a round trip to the furthest peer, or 1.5 s if one is heard and does not answer. A planned halt needs a silence.
