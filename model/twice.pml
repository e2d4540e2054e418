/*
 * A machine is replaced while it still runs, and comes back. It mirrors internal/core/node/boots.go.
 *
 * Any one voter has two copies. The other models take each voter to be one process, which holds as long as any two majorities
 * share a process. So this asks whether a majority with the old copy and one with the new could have no other voter in common.
 */

#include "sites.pml"

byte twin = VOTERS; /* The voter that runs twice. */
byte knewOld;       /* Those that have been in touch with the old copy's last boot, */
byte metNew;        /* and with the new copy. */
byte sawEnd;        /* Those that refuse the old one from what they saw, */
byte heardEnd;      /* and from what they were told. */
bool newVouched;

hidden byte withOld, withNew, majorities_meet;

inline know() { twin == VOTERS -> printf("%d meets the old copy\n", me); join(knewOld) }

/* The old copy counts only if it was vouched for. */
inline replace() { twin == VOTERS && MAJORITY(knewOld & ~ONE(me)) -> printf("%d is replaced\n", me); twin = me }

inline meet() {
	twin != VOTERS && me != twin -> printf("%d meets the new copy\n", me);
	join(metNew);
	sawEnd = sawEnd | knewOld & ONE(me)
}

#define refuseOld (sawEnd | heardEnd)

#ifdef NO_REMINDERS
#define INFORMED metNew
inline hear() { false }
#else
#define INFORMED (metNew & refuseOld)
inline hear() { me != twin && refuseOld != 0 -> printf("%d is told of the old copy\n", me); join(heardEnd) }
#endif

/* More boots than a list holds: the new copy's restarts, or those on a peer's old disk. */
inline flood() {
	printf("%d learns of many other boots\n", me);
#ifdef NO_SEPARATE_LISTS
	leave(sawEnd);
	leave(heardEnd);
#endif
	skip
}

/* The Go does not check that the voters which commit the entry have met the new copy, and know of the old. An empty disk has
 * exchanged many heartbeats before it is vouched for, and any node that hears it passes those on. */
#ifdef NO_MEETING
#define VOUCHERS (EVERYONE & ~ONE(twin))
#else
#define VOUCHERS INFORMED
#endif

inline vouch() { me == twin && MAJORITY(VOUCHERS) -> printf("the new copy is vouched for\n"); newVouched = true }

inline restart() {
	printf("%d restarts\n", me);
#ifdef NO_SAVED_BOOTS
	leave(sawEnd);
	leave(heardEnd);
#endif
	skip
}

#ifdef NO_REFUSING
#define TAKE_OLD EVERYONE
#else
#define TAKE_OLD (EVERYONE & ~refuseOld)
#endif

inline split() {
	me == twin && newVouched ->
	for (withOld : 0 .. EVERYONE) {
		withNew = EVERYONE & ~withOld | ONE(twin);
		check(majorities_meet, !(HAS(withOld, twin) && WITHIN(withOld, TAKE_OLD) && MAJORITY(withOld) && MAJORITY(withNew)))
	}
}

active [VOTERS] proctype node() {
end:
	do
	either(split())
	either(replace())
	either(know())
	either(meet())
	either(hear())
	either(flood())
	either(vouch())
	either(restart())
	od
}
