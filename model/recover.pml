/*
 * The epochs that recovery uses. It mirrors afterRecovery in internal/core/shard.
 * That recovery loses nothing is checked by release.pml, with RECOVER.
 *
 * Here a remaining disk may be old, so an epoch may have begun that nobody who
 * remains can remember. Elections are single steps, since release.pml covers
 * their races.
 */

#include "sites.pml"

#define JUMP       4 /* Stands for a million: there are fewer ordinary elections than this. */
#define RECOVERIES 3

/* Either of two things keeps one recovery clear of another. With WIPE, a node
 * that was given up on comes back empty or not at all, and the wall clock may be
 * stuck. Otherwise it may come back as it was, and the clock must have moved on. */
#if defined(WIPE) || defined(NO_WALL_CLOCK)
#define WALL 0
#else
#define WALL (2 * JUMP * recoveries)
#endif

byte elections, recoveries;
byte epoch[VOTERS];
byte old;  /* Lost data, and not yet vouched for. */
byte gone; /* Given up on, and not yet back. */
int  used; /* The epochs that have had an owner. */

hidden byte i, next;
hidden byte no_epoch_is_used_twice;

inline newestOf(voters) {
	next = 0;
	for (i : 0 .. VOTERS - 1) { next = (HAS(voters, i) && epoch[i] > next -> epoch[i] : next) }
}

inline grant(voters) {
	printf("voters %d begin epoch %d\n", voters, next);
	check(no_epoch_is_used_twice, !HAS(used, next));
	used = used | ONE(next);
	for (i : 0 .. VOTERS - 1) { epoch[i] = (HAS(voters, i) -> next : epoch[i]) }
	old = old & ~voters
}

inline elect(voters) {
	newestOf(voters);
	next++;
	if
	:: elections < JUMP - 1 && MAJORITY(voters) && !(voters & gone) && (voters == EVERYONE || !(voters & old)) ->
		elections++;
		grant(voters)
	:: else
	fi
}

inline recover(remaining) {
	if
	:: recoveries < RECOVERIES && MAJORITY(remaining) && !(remaining & gone) ->
		recoveries++;
		newestOf(remaining);
#ifndef NO_JUMP
		next = next + JUMP;
#endif
		next = (next > WALL -> next : WALL) + 1;
		gone = EVERYONE & ~remaining;
		old = 0;
		printf("an operator gives up on %d\n", gone);
		grant(remaining)
	:: else
	fi
}

/* A majority of the others commits an entry, in their epoch. */
inline vouch(x, others) {
	newestOf(others);
	if
	:: HAS(old, x) && MAJORITY(others) && !(others & (old | gone)) ->
		for (i : 0 .. VOTERS - 1) { epoch[i] = (HAS(others | ONE(x), i) && epoch[i] < next -> next : epoch[i]) }
		old = old & ~ONE(x)
	:: else
	fi
}

/* Of all old disks, an empty one forgets the most. */
inline restartEmpty(x) {
	if
	:: WITHIN(old, SITE(x)) ->
		printf("%d restarts, and remembers nothing\n", x);
		epoch[x] = 0; old = old | ONE(x); gone = gone & ~ONE(x)
	:: else
	fi
}

inline comeBackUnwiped(x) {
	printf("%d is back, with the disk that it had\n", x);
	gone = gone & ~ONE(x)
}

active proctype shard() {
	byte x, set;
	do
	:: atomic {
		select (set : 0 .. EVERYONE);
		select (x : 0 .. VOTERS - 1);
		if
		either(x == 0 -> elect(set))
		either(x == 0 -> recover(set))
		either(vouch(x, set))
		either(set == 0 -> restartEmpty(x))
#ifndef WIPE
		either(set == 0 && HAS(gone, x) -> comeBackUnwiped(x))
#endif
		fi;
		x = 0; set = 0
	}
	od
}
