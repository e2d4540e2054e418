/*
 * A machine is replaced while it still runs, and comes back. It mirrors internal/core/node/boots.go.
 *
 * One voter has several boots, and none of them ever stops. They begin in any order, since disks and clocks may be behind. The other
 * models take each voter to be one process, which holds as long as any two majorities share a process. So this asks whether majorities
 * with two different boots could have no other voter in common. All voters count alike here, so the last stands for any.
 *
 * A node's whole memory is in the model: one number, which it loses with its disk.
 *
 * UNORDERED is a set of boots, as bits, that are of protocol 12: see boots_unordered.go. A node then also keeps those that it has met.
 * Nothing is passed on in that protocol. So no disk goes back here, and those that vouch for a boot have met the earlier ones first.
 */

#include "sites.pml"

#define TWIN  (VOTERS - 1)
#define BOOTS 3

byte newest[VOTERS];
byte vouched; /* The twin's boots, as bits. */
byte suspect; /* The others whose disks have gone back, and that have yet to be vouched for. */

#ifdef UNORDERED
byte met[VOTERS];    /* As bits. The Go keeps only those with no order. */
byte placed[VOTERS]; /* The boot with no order that is just after newest, or 0. */
#endif

hidden byte i, a, b, side, knowing, takeA, takeB, majorities_meet;

#ifdef NO_HIGHEST
inline note(boot) { newest[me] = boot }
#else
inline note(boot) { newest[me] = (boot > newest[me] -> boot : newest[me]) }
#endif

#ifdef UNORDERED
#define ORDERED(boot) (!HAS(UNORDERED, (boot) - 1))
#ifdef NO_MET
#define IS_NEW(voter, boot) (ORDERED(boot) -> newest[voter] < boot : true)
#else
#define IS_NEW(voter, boot) (ORDERED(boot) -> newest[voter] < boot : !HAS(met[voter], (boot) - 1))
#endif
#ifdef NO_PLACE
#define IS_NEWEST(voter, boot) (placed[voter] == boot || newest[voter] == boot)
#else
#define IS_NEWEST(voter, boot) (placed[voter] == boot || placed[voter] == 0 && newest[voter] == boot)
#endif

inline meet(n) {
	me != TWIN && IS_NEW(me, n + 1) -> printf("%d meets boot %d\n", me, n + 1);
	met[me] = met[me] | ONE(n);
	if
	:: ORDERED(n + 1) -> note(n + 1); placed[me] = 0
	:: else -> placed[me] = n + 1
	fi
}
#else
inline meet(n) { me != TWIN -> printf("%d hears boot %d\n", me, n + 1); note(n + 1) }
#endif

inline hear(from) { me != TWIN && from != TWIN -> printf("%d is told what %d knows\n", me, from); note(newest[from]) }

/* The Go does not check that the voters which commit the entry have heard of the boot. */
#ifdef NO_MEETING
#define KNOWS(voter, boot) true
#elif defined(NO_MEETING_FIRST)
#define KNOWS(voter, boot) IS_NEWEST(voter, boot)
#elif defined(UNORDERED)
#define KNOWS(voter, boot) (IS_NEWEST(voter, boot) && WITHIN(vouched >> 1, met[voter]))
#else
#define KNOWS(voter, boot) (newest[voter] >= boot)
#endif

inline vouch(n) {
	me == TWIN ->
	knowing = 0;
	for (i : 0 .. TWIN - 1) { knowing = knowing | KNOWS(i, n + 1) << i }
	if
	:: MAJORITY(knowing & ~suspect) -> printf("boot %d is vouched for\n", n + 1); vouched = vouched | ONE(n + 1)
	:: else
	fi
}

inline restart() {
	me != TWIN -> printf("%d restarts\n", me);
#ifdef NO_SAVED_BOOTS
	newest[me] = 0
#endif
}

inline goBack(to) { me != TWIN && to < newest[me] -> printf("%d's disk goes back to %d\n", me, to); newest[me] = to; join(suspect) }

/* It is vouched for by a majority of the others, and is assumed to have had their reminders by then. */
#define VOUCHERS(absent) (EVERYONE & ~suspect & ~ONE(absent))

inline rejoin(absent) {
	HAS(suspect, me) && MAJORITY(VOUCHERS(absent)) ->
	printf("%d is vouched for, without %d\n", me, absent);
#ifndef NO_REMINDERS
	for (i : 0 .. TWIN - 1) {
		if
		:: HAS(VOUCHERS(absent), i) -> note(newest[i])
		:: else
		fi
	}
#endif
	leave(suspect)
}

#ifdef NO_REFUSING
#define TAKES(voter, boot) true
#elif defined(UNORDERED)
#define TAKES(voter, boot) (IS_NEWEST(voter, boot) || IS_NEW(voter, boot))
#else
#define TAKES(voter, boot) (newest[voter] <= boot)
#endif

inline split() {
	me == TWIN ->
	for (a : 1 .. BOOTS - 1) {
		for (b : a + 1 .. BOOTS) {
			takeA = 0; takeB = 0;
			for (i : 0 .. TWIN - 1) { takeA = takeA | TAKES(i, a) << i; takeB = takeB | TAKES(i, b) << i }
			for (side : 0 .. ONE(TWIN) - 1) {
				check(majorities_meet, !(HAS(vouched, a) && HAS(vouched, b) &&
					MAJORITY(takeA & side & ~suspect | ONE(TWIN)) && MAJORITY(takeB & ~side & ~suspect | ONE(TWIN))))
			}
		}
	}
}

active [VOTERS] proctype node() {
end:
	do
	either(split())
	either(restart())
	of_three(meet)
	of_three(vouch)
#ifndef UNORDERED
	of_three(goBack)
	any_voter(hear)
	any_voter(rejoin)
#endif
	od
}
