/*
 * The start of a generation, for release.pml with SALVAGED. It mirrors internal/core/replica/start.go.
 *
 * Epoch 1 is the leapt epoch, and has no owner. Entry 0 is the opening entry, and stands for the whole log up to
 * the plan's end. Any log without it is 0 here: salvage.pml checks that each such log falls short of the floor.
 *
 * Each seat has a signer that holds the end, a signer that does not (it lags, or ran on an empty disk), or a
 * node that was given up. Those go on in the parent generation, and may be emptied at any time.
 */

#define OPENING  1
#define INTRUDER 2 /* A log that the parent has written since. It passes the floor, and is no part of ours. */

byte seated;

hidden byte nothing_from_the_parent;

/* Any mix is allowed, even one that a salvage refuses, since signers may fail before they apply the plan. */
inline enterGeneration() {
	atomic {
		seated == me;
		owners = 0; written[1] = OPENING; released = OPENING; committed = OPENING;
		leave(vouched); join(suspect);
		if
		:: log[me] = OPENING; floorOf[me] = OPENING; printf("%d signs, and holds the end\n", me)
		:: floorOf[me] = OPENING; printf("%d signs, and lacks the end\n", me)
		:: join(foreign); log[me] = INTRUDER; printf("%d is given up\n", me)
		fi;
		seated++
	}
	seated == VOTERS
}

/* A repair takes the log back to before the plan, and the replica enters the generation again. See node.RecallPlan. */
inline repair(kept) {
	RESTART_LEFT && OURS(me) && WITHIN(kept, log[me]) ->
#ifndef NO_LOSS_BY_REPAIR
	join(amnesiac);
#endif
	leave(old); floorOf[me] = OPENING;
	boot(1, kept)
}

/* A disk keeps the generation that it has until it is emptied. */
#ifdef NO_EMPTYING
#define MAY_JOIN HAS(blank | foreign, me)
#else
#define MAY_JOIN HAS(blank, me)
#endif

/* The owner may be long gone when it is heard. */
inline hearOwner() {
	MAY_JOIN && ALL_ENTRIES != OPENING ->
	printf("%d takes the new generation\n", me);
	leave(blank); leave(foreign)
}

#ifdef NO_GENERATIONS
#define HEEDS_PARENT (!HAS(foreign, me))
#else
#define HEEDS_PARENT HAS(blank, me)
#endif

inline hearParent() {
	HEEDS_PARENT ->
	printf("%d follows an owner of the parent generation\n", me);
	foreign = foreign | blank & ONE(me);
	leave(blank);
	log[me] = INTRUDER
}

inline checkGeneration() {
	!HAS(foreign, me) && log[me] & INTRUDER ->
	check(nothing_from_the_parent, false)
}
