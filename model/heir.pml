/*
 * Votes that nobody asked for. It mirrors offers.go in internal/core/replica.
 *
 * North owns epoch 1, and hands over to South. A voter that hears of that votes for South in epoch 2, for the
 * log with which North ended. South may stand in epoch 2 at any time, with any part of that log, and may never have
 * heard of the hand-over. The witness's disk goes back once, so that it forgets its vote.
 *
 * The promise that goes with such a vote is counted from an earlier reading of South's clock, as in lease.pml with AHEAD.
 */

#include "sites.pml"

#define ENTRIES 4
#define NONE    255

byte written, committed;  /* Of North's log. Every other log is a prefix of it. */
byte handedOverAt = NONE; /* The end of that log, as North has told it. */

byte southEpoch = 1, southLog;
byte offeredFor = NONE;   /* The log for which a vote is on its way to South. */
bool won;

byte witnessEpoch = 1, witnessLog;
byte vouchAt;             /* The entry that names the witness's second boot, or zero in its first. */

hidden byte the_winner_has_every_committed_entry;

#define LEADS (handedOverAt == NONE)

#ifdef NO_NAMED_LOG
#define COUNTS (offeredFor != NONE)
#else
#define COUNTS (offeredFor == southLog)
#endif

/* With three voters, North and any other make a majority. The other region may release an entry without North's word. */
inline acknowledge(log) { log++; committed = (log > committed -> log : committed) }

inline offer() {
	handedOverAt != NONE && witnessEpoch == 1 && witnessLog <= handedOverAt && witnessLog >= vouchAt ->
	printf("the witness votes for a log of %d entries\n", handedOverAt);
	witnessEpoch = 2;
	offeredFor = handedOverAt
}

inline goBack() {
	vouchAt == 0 && written < ENTRIES ->
	printf("the witness's disk goes back\n");
	witnessEpoch = 1;
	witnessLog = 0;
	vouchAt = written + 1;
	written = written + LEADS
}

active proctype shard() {
end:
	do
	either(LEADS && written < ENTRIES -> written++)
	either(handedOverAt == NONE -> handedOverAt = written; printf("North hands over at %d\n", written))
	either(southEpoch == 1 && southLog < written -> acknowledge(southLog); printf("South takes an entry\n"))
	either(witnessEpoch == 1 && witnessLog < written && committed >= vouchAt -> acknowledge(witnessLog); printf("the witness takes an entry\n"))
	either(offer())
	either(goBack())
	either(southEpoch == 1 -> southEpoch = 2; printf("South stands\n"))
	either(southEpoch == 2 && COUNTS -> won = true; printf("South wins\n"))
	either(won -> check(the_winner_has_every_committed_entry, southLog >= committed))
	od
}
