/*
 * A machine is replaced while it still runs, and comes back. It mirrors internal/core/node/boots.go.
 *
 * Any one voter has two copies. The other models take each voter to be one process, which holds as long as any two majorities
 * share a process. So this asks whether a majority with the old copy and one with the new could have no other voter in common.
 */

#include "sites.pml"

byte twin = VOTERS; /* The voter that runs twice. */
byte refuseOld;     /* Those that have been in touch with the new copy. */
bool newVouched;

hidden byte withOld, withNew, majorities_meet;

inline replace() { twin == VOTERS -> printf("%d is replaced\n", me); twin = me }

inline meet() { twin != VOTERS && me != twin -> printf("%d meets the new copy\n", me); join(refuseOld) }

/* The Go does not check that the voters which commit the entry have met the new copy. An empty disk has
 * exchanged many heartbeats before it is vouched for, and any node that hears it passes those on. */
#ifdef NO_MEETING
#define VOUCHERS (EVERYONE & ~ONE(twin))
#else
#define VOUCHERS refuseOld
#endif

inline vouch() { me == twin && MAJORITY(VOUCHERS) -> printf("the new copy is vouched for\n"); newVouched = true }

inline restart() {
	printf("%d restarts\n", me);
#ifdef NO_SAVED_BOOTS
	leave(refuseOld);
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
	either(meet())
	either(vouch())
	either(restart())
	od
}
