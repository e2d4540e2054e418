/*
 * A machine is replaced while it still runs, and comes back. It mirrors internal/core/node/boots.go.
 *
 * One voter has several boots, and none of them ever stops. They begin in any order, since disks and clocks may be behind. The other
 * models take each voter to be one process, which holds as long as any two majorities share a process. So this asks whether majorities
 * with two different boots could have no other voter in common. All voters count alike here, so the last stands for any.
 *
 * A node's whole memory is in the model: one number, which it loses with its disk.
 */

#include "sites.pml"

#define TWIN  (VOTERS - 1)
#define BOOTS 3

byte newest[VOTERS];
byte vouched; /* The twin's boots, as bits. */
byte suspect; /* The others whose disks have gone back, and that have yet to be vouched for. */

hidden byte i, a, b, side, knowing, takeA, takeB, majorities_meet;

#ifdef NO_HIGHEST
inline note(boot) { newest[me] = boot }
#else
inline note(boot) { newest[me] = (boot > newest[me] -> boot : newest[me]) }
#endif

inline meet(n) { me != TWIN -> printf("%d hears boot %d\n", me, n + 1); note(n + 1) }

inline hear(from) { me != TWIN && from != TWIN -> printf("%d is told what %d knows\n", me, from); note(newest[from]) }

/* The Go does not check that the voters which commit the entry have heard of the boot. */
#ifdef NO_MEETING
#define KNOWS(voter, boot) true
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
	of_three(goBack)
	any_voter(hear)
	any_voter(rejoin)
	od
}
