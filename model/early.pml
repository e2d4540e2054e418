/*
 * A bid that is made ahead of its epoch. It mirrors ahead.go in internal/core/replica.
 *
 * North owns epoch 1. South asks for votes in a later epoch without entering it, and stands
 * afterwards. Meanwhile it may hear from North again, which withdraws the bid. The witness may
 * vote at any time, and its disk goes back once, so that it forgets that vote.
 *
 * There are no leases here: lease.pml has those, with AHEAD.
 */

#include "sites.pml"

#define LAST_EPOCH 4
#define ENTRIES    4
#define NO_BID     255

byte written, committed; /* Of North's log. Every other log is a prefix of it. */

byte southEpoch = 1, southLog;
byte bidUpTo;            /* The highest epoch for which South has asked. */
bool bidding;
byte bidEnd[LAST_EPOCH + 1] = NO_BID;
bool voted[LAST_EPOCH + 1]; /* The witness's vote, which may arrive at any later time. */
bool won;

byte witnessEpoch = 1, witnessLog;
byte vouchAt;            /* The entry that names the witness's second boot, or zero in its first. */

hidden byte the_winner_has_every_committed_entry;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* With three voters, North and any other make a majority. */
inline acknowledge(log) { log++; committed = MAX(committed, log) }

inline southTakes() {
	southEpoch == 1 && southLog < written ->
	printf("South takes an entry\n");
	acknowledge(southLog);
#ifndef NO_WITHDRAWAL
	bidding = false
#endif
}

#ifdef NO_FRESH_EPOCH
#define NEXT_EPOCH (southEpoch + 1)
#else
#define NEXT_EPOCH (MAX(southEpoch, bidUpTo) + 1)
#endif

inline bid() {
	!bidding && !won && NEXT_EPOCH <= LAST_EPOCH ->
	bidUpTo = NEXT_EPOCH;
	printf("South asks for votes in epoch %d, with %d entries\n", bidUpTo, southLog);
	bidEnd[bidUpTo] = southLog;
	bidding = true
}

inline stand() { bidding && southEpoch < bidUpTo -> printf("South stands\n"); southEpoch = bidUpTo }

inline win() { bidding && southEpoch == bidUpTo && voted[southEpoch] -> printf("South wins\n"); won = true }

inline witnessTakes() {
	witnessEpoch == 1 && witnessLog < written && committed >= vouchAt ->
	printf("the witness takes an entry\n");
	acknowledge(witnessLog)
}

inline vote(e) {
	e > witnessEpoch && bidEnd[e] != NO_BID && bidEnd[e] >= witnessLog && witnessLog >= vouchAt ->
	printf("the witness votes in epoch %d\n", e);
	witnessEpoch = e;
	voted[e] = true
}

inline goBack() {
	vouchAt == 0 && written < ENTRIES ->
	printf("the witness's disk goes back\n");
	witnessEpoch = 1;
	witnessLog = 0;
	written++;
	vouchAt = written
}

active proctype shard() {
end:
	do
	either(written < ENTRIES -> written++)
	either(southTakes())
	either(bid())
	either(stand())
	either(win())
	either(witnessTakes())
	either(vote(2)) either(vote(3)) either(vote(4))
	either(goBack())
	either(won -> check(the_winner_has_every_committed_entry, southLog >= committed))
	od
}
