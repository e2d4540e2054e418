# One failed open, or one bit in a mended footer, stopped a node

**Mended.** A moment without a free file descriptor ended the process, and one bad bit in the footer of a segment that had been mended cost a restart and the log from there on.

## How it showed

One injected EMFILE in a `GetBet` stopped the node, and it did not start again. A bad sector was healed and `status` showed every copy, after which one bit in that segment's footer had the node give up its log.
So did a single bad sector where any segment's frames end and its footer begins, and any bad sector in a footer's summary that was met at boot.

## Cause

Any error but damage was final. And healing cannot bring back the frames of a bad sector, from which any other segment would make its footer again.

## Fix

A read of the log that cannot open its file is undecided, and the log closes the files that it has cached. A roll, a checkpoint or a merge that cannot create its file tries again a second later.
So does a save of the registry, after 100 ms. A node that cannot open a file in order to boot, or to take a new incarnation, starts again by itself two seconds later.

A boot that could not open `homeward.registry` used to take it for missing, and went on without its nodes and revocations until a peer sent them. That boot now fails too, and is tried again.

Every segment gets a spare footer as it is finalized, in the blocks after the first (`segment/spare.go`). The scrub writes one that is missing or rotten, so older segments get theirs too. A boot makes an unreadable footer again, from the frames or else from the spare.

## Test

`TestAReadWithoutAFileDescriptorStopsNoNode`, `TestWritesWithoutAFileDescriptorStopNoNode`, `TestARegistryIsSavedOnceThereIsAFileDescriptor` and `TestABootWithoutAFileDescriptorIsTriedAgainAndLosesNothing` in `internal/server/host`. `TestAMendedSegmentBearsRotInItsFooter` and `TestABadSectorWhereFramesEndAndTheFooterBeginsIsHealed` in `internal/storage/segment`.

## Cost

4 bytes more for each entry, and up to 8 KiB for each segment. Finalizing, which is done in the background, writes and syncs its table twice.
Earlier builds ignore what follows a footer, so the spare needs no version of the protocol. The tests of the log and the store at `73b537c` pass with a spare after every footer.
