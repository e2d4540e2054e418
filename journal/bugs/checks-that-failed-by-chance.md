# Checks that failed by chance, or could not fail

**Mended.** CI failed now and then for no fault of the change, and passed some faults that it was credited with catching.

## How it showed
Beside other clusters, two runs in eight of the tests of real processes found a port taken. Seed 5008847 blamed a node for the simulator's own damage.

## Cause
- Tests closed a free port, and bound it later.
- The simulator did not sync an index that it copied.
- The referee took rot for repaired if a copy of the disk would open, even when the node had failed to heal it and had yet to record that (seed 31002494).
- The referee crashed if it saw an entry in an append before the entry that precedes it (seed 32009980). It now fills in that entry's voters when it sees it again.
- A test of `recover` had 1.8 s for three kills and a start. The test of the alerts did not allow for busy cores.
- The list of the matrix's known misses was of patterns, which covered 390 cells for 76 misses. A cell ended after 20 s, which hid a stall without end.
- A drill saw no safe majority where a relay completed one, or beside one site's old disks, and so excused any wait there.
- Nothing held the 250 ms, or noticed a stale OpenAPI description.
- One planted bug of 89 survived: a later rule stopped its script's election for another reason. The upgrade was tried only from protocol 7.
- A flood of pages let a revocation through by luck, and the fuzzer of JSON did not require that text which is no JSON is refused.

## Fix
Ports stay reserved until their test ends, and the copy is synced. The test of `recover` has a lease that begins when it first looks. The list names cells and their misses, and the drill knows both kinds of majority.
Rot still counts if the process in which it happened stops for it. The planted bug has the script `old-voters-wait-for-the-new`, the upgrade begins at each older protocol, and the flood's test counts the pages that a read waits for.

## Test
`TestRecoverDoesNotBelieveAnOwnerUntilItsLeaseHasRunOut`, `TestTheRefereeCountsRotThatANodeFailedToHeal`, `TestTheRefereeKnowsTheVotersOfAnEntryThatItSawEarly`, `TestACellMustMissJustWhatIsListed`, `TestWhenASafeMajorityExists` and `TestMarketsThatStayDoNotWaitForARegionsDeath`.

## Cost
A change of timing needs `make known-misses`. A stalled cell of the matrix is played for up to 100 s more, and may take a gigabyte.
