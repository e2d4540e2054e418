/*
 * Why no rule can stop the nodes that a salvage has given up, unless they hear of it or the operator stops them.
 *
 * North and the witness are cut off from South. In the real run South is salvaged, beside a new witness. In its twin South has
 * died, and the others are promised to take bets. All that a rule of theirs can go by is what they have heard. So if that is
 * the same in both runs, they take a bet in both. With NO_FENCING, the operator salvages without stopping them.
 */

#include "sites.pml"

bool cut, stopped, salvaged;
bool heardSinceCut; /* In the twin they never have. */
byte accepted;      /* The sides that have accepted one key. */

hidden byte a_key_is_decided_once;

#ifdef NO_FENCING
#define MAY_SALVAGE cut
#else
#define MAY_SALVAGE (cut && stopped)
#endif

inline accept(side) {
	accepted = accepted | side;
	printf("side %d accepts the key\n", side);
	check(a_key_is_decided_once, accepted == side)
}

active proctype world() {
end:
	do
	either(!cut -> cut = true; printf("South is cut off. In the twin it dies\n"))
	either(!stopped -> stopped = true; printf("the operator stops North and the witness\n"))
	either(MAY_SALVAGE && !salvaged -> salvaged = true; printf("South is salvaged\n"))
	either(salvaged && !heardSinceCut -> heardSinceCut = true; printf("North hears of the new generation\n"))
	either(salvaged -> accept(SOUTH))
	either(salvaged && !stopped && !heardSinceCut -> accept(NORTH))
	od
}
