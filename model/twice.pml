/*
 * A machine is replaced while it still runs, and comes back. It mirrors internal/core/node/boots.go and boots_told.go.
 *
 * One voter has several boots, and none of them ever stops. They begin in any order, since disks and clocks may be behind. The other
 * models take each voter to be one process, which holds as long as any two majorities share a process. So this asks whether majorities
 * with two different boots could have no other voter in common. All voters count alike here, so the last stands for any.
 *
 * A node's whole memory is in the model: one number, and the copy of it on its disk. A node learns of a boot only from a frame, and no
 * frame is assumed to arrive but those that a step cannot do without: an entry, its acknowledgement, or a vote.
 */

#include "sites.pml"

#define TWIN   (VOTERS - 1)
#define OTHERS (ONE(TWIN) - 1)
#define BOOTS  3

byte newest[VOTERS], saved[VOTERS];
byte vouched; /* The twin's boots, as bits. */
byte suspect; /* The others that have restarted, and have yet to be vouched for. */
byte bad;     /* Those of them whose disks have gone back. */

hidden byte i, a, b, side, takeA, takeB, majorities_meet;

#ifdef NO_HIGHEST
inline note(voter, boot) { newest[voter] = boot }
#else
inline note(voter, boot) { newest[voter] = (boot > newest[voter] -> boot : newest[voter]) }
#endif

/* Some voters answer an owner or a candidate, which is me, and then take an entry from it. Each of those frames tells of the newest boot. */
inline share(voters) {
#ifndef NO_TELLING
	for (i : 0 .. TWIN - 1) { if :: HAS(voters, i) -> note(me, newest[i]) :: else fi }
	for (i : 0 .. TWIN - 1) { if :: HAS(voters, i) -> note(i, newest[me]) :: else fi }
#endif
#ifndef NO_LOGGED_BOOTS
	for (i : 0 .. TWIN - 1) { if :: HAS(voters, i) -> saved[i] = newest[i] :: else fi }
#endif
}

#ifdef NO_REFUSING
#define HEARS(voter, boot) true
#else
#define HEARS(voter, boot) (newest[voter] <= boot)
#endif

/* A boot that nobody hears may still count its own copy of what a voter sends to its name, unless it is told of a later boot on the way. */
#ifdef NO_NAMED_RECEIVER
#define IS_HEARD(voter, boot) true
#else
#define IS_HEARD(voter, boot) (newest[voter] <= boot)
#endif

#define TAKES(voter, boot) (HEARS(voter, boot) || IS_HEARD(voter, boot))

inline meet(n) { me != TWIN -> printf("%d hears boot %d\n", me, n + 1); note(me, n + 1) }

inline hear(from) { me != TWIN && from != TWIN -> printf("%d is told what %d knows\n", me, from); note(me, newest[from]) }

inline save() { me != TWIN -> printf("%d saves its marks\n", me); saved[me] = newest[me] }

/* An owner commits the entry that names a boot, without the twin and perhaps one more. Only the owner need have heard that boot. */
#define WITHOUT(absent) (OTHERS & ~suspect & ~ONE(absent))

inline vouch(absent) {
	newest[me] != 0 && HAS(WITHOUT(absent), me) && MAJORITY(WITHOUT(absent)) ->
	printf("%d vouches for boot %d, without %d\n", me, newest[me], absent);
	vouched = vouched | ONE(newest[me]);
	share(WITHOUT(absent))
}

inline restart() {
	me != TWIN -> printf("%d restarts\n", me);
#ifdef NO_SAVED_BOOTS
	saved[me] = 0;
#endif
	newest[me] = saved[me]; join(suspect)
}

inline goBack(to) {
	me != TWIN && to < saved[me] && WITHIN(bad, SITE(me)) -> printf("%d's disk goes back to %d\n", me, to);
	newest[me] = to; saved[me] = to; join(suspect); join(bad)
}

/* A majority of the others vouches for me. Any boot of the twin may be among them, and tells nothing. The rest pass on all that they know. */
inline rejoin(absent) {
	HAS(suspect, me) && MAJORITY(EVERYONE & ~suspect & ~ONE(absent)) ->
	printf("%d is vouched for, without %d\n", me, absent);
#ifndef NO_TELLING_AGAIN
	for (i : 0 .. TWIN - 1) { if :: HAS(WITHOUT(absent), i) -> note(me, newest[i]) :: else fi }
#endif
	share(ONE(me));
	leave(suspect); leave(bad)
}

/* An election by everyone, with the boot that the candidate takes for the newest. Its grant vouches for them all. */
inline elect() {
	me != TWIN && newest[me] != 0 -> printf("%d is elected by everyone, with boot %d\n", me, newest[me]);
	vouched = vouched | ONE(newest[me]);
	share(OTHERS);
	suspect = 0; bad = 0
}

inline split() {
	me == TWIN ->
	for (a : 1 .. BOOTS - 1) {
		for (b : a + 1 .. BOOTS) {
			takeA = 0; takeB = 0;
			for (i : 0 .. TWIN - 1) { takeA = takeA | TAKES(i, a) << i; takeB = takeB | TAKES(i, b) << i }
			for (side : 0 .. OTHERS) {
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
	either(save())
	either(elect())
	of_three(meet)
	of_three(goBack)
	any_voter(hear)
	any_voter(vouch)
	any_voter(rejoin)
	od
}
