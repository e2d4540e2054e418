/*
 * What the witness may trim while a voter is replaced. It mirrors mayPromote and trimWaits in
 * internal/core/replica/members.go, and trimIndex in witness.go.
 *
 * The shard is 1+1+1. north-1 owns it throughout, though in several epochs, and South's voter is being
 * replaced. Every log is a prefix of the owner's, so it is just a length. The witness keeps up, so entries commit
 * without South. A swap may end at any time after it has begun, as it does if the newcomer cannot
 * catch up, and is no longer wanted or holds up another swap (stillJoining).
 */

#include "sites.pml"

#define ENTRIES 6

#define LEARNING 0
#define JOINT    1
#define LEFT     2

byte last, committed, leaver, newcomer; /* The ends of logs. */
byte trimmed;
byte stage;
byte jointAt; /* The entry that makes the newcomer a voter. */

/* What the owner knows in its present epoch. */
byte openedAfter, trimStoppedAt;

hidden byte held, every_majority_has_the_data;

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define OPEN      (committed > openedAfter) /* Its grant has committed. */

#ifdef NO_STOPPING
#define STOPPED     false
#define MAY_PROMOTE true
#else
#define STOPPED     (trimStoppedAt != 0)
#define MAY_PROMOTE (trimStoppedAt != 0 && newcomer >= trimStoppedAt)
#endif
#ifdef NO_WAIT_FOR_GRANT
#define TRIM_WAITS (stage == LEARNING && STOPPED)
#else
#define TRIM_WAITS (stage == LEARNING && (STOPPED || !OPEN))
#endif

inline commit() {
	committed < last ->
	committed++;
	stage = (committed == jointAt -> JOINT : stage)
}

inline trim() {
	!TRIM_WAITS ->
	held = (stage == LEARNING -> leaver : (stage == JOINT -> MIN(leaver, newcomer) : newcomer));
	held = MIN(held, committed);
	trimmed = (held > trimmed -> held : trimmed);
	printf("the witness trims up to %d\n", trimmed)
}

#define STEERS (OPEN && stage == LEARNING && jointAt == 0)

inline promote() {
	STEERS && MAY_PROMOTE && last < ENTRIES ->
	last++;
	jointAt = last;
	printf("entry %d makes the newcomer a voter; it has %d\n", jointAt, newcomer)
}

inline newEpoch() {
	last < ENTRIES ->
	printf("a new epoch opens after entry %d\n", last);
	openedAfter = last;
	trimStoppedAt = 0;
	last++
}

inline finish() {
	stage == JOINT ->
	printf("the leaver goes\n");
	stage = LEFT;
	check(every_majority_has_the_data, newcomer >= trimmed)
}

active proctype shard() {
end:
	do
	either(last < ENTRIES -> last++)
	either(leaver < last -> leaver++)
	either(newcomer < last -> newcomer++)
	either(commit())
	either(trim())
	either(STEERS && trimStoppedAt == 0 -> trimStoppedAt = committed)
	either(STEERS -> trimStoppedAt = 0)
	either(promote())
	either(newEpoch())
	either(finish())
	od
}
