/*
 * Why no rule can tell that every disk in reach is old, so that a command says "verified through" and never "nothing is lost".
 *
 * Two runs go side by side. In the real one, bets are answered and disks are put back to earlier copies.
 * Its twin takes the same steps up to some moment, and none after: its cluster was simply switched off,
 * and has lost nothing. Then a command surveys the same nodes in each. All that a rule can go by is what those
 * nodes hold. So if that is the same in both runs, any rule says the same of both.
 *
 * Every log is a prefix of one ledger, so it is a length. A hash or a signature adds nothing: the twin has the same.
 */

#include "sites.pml"

#define ENTRIES 2

byte log[VOTERS], answered, old;
byte twinLog[VOTERS];
bool twinRuns = true;

hidden byte i, reach, holders, newest, alike;
hidden byte no_loss_is_hidden;

inline append() {
	log[me] <= answered && log[me] < ENTRIES ->
	log[me]++;
	twinLog[me] = (twinRuns -> log[me] : twinLog[me]);
	old = old & ~((log[me] >= answered) << me);
	printf("%d syncs entry %d\n", me, log[me]);
	holders = 0;
	for (i : 0 .. VOTERS - 1) { holders = holders | (log[i] > answered) << i }
	if
	:: MAJORITY(holders) -> answered++; printf("bet %d is answered\n", answered)
	:: else
	fi
}

inline switchOffTwin() { twinRuns -> printf("the twin is switched off\n"); twinRuns = false }

#ifdef OLD_ANYWHERE
#define MAY_GO_BACK true
#else
#define MAY_GO_BACK WITHIN(old, SITE(me))
#endif

inline rollBack(n) {
	!twinRuns && n < log[me] && MAY_GO_BACK ->
	printf("%d goes back to entry %d\n", me, n);
	log[me] = n;
	join(old)
}

/* A recovery or a salvage reaches only some. A majority will do if none of its disks is old. */
#ifdef NO_GOOD_DISKS
#define SURVEYED MAJORITY(reach)
#else
#define SURVEYED (reach == EVERYONE || MAJORITY(reach) && !(reach & old))
#endif

inline survey() {
	me == 0 ->
	for (reach : 0 .. EVERYONE) {
		newest = 0; alike = true;
		for (i : 0 .. VOTERS - 1) {
			newest = (HAS(reach, i) && log[i] > newest -> log[i] : newest);
			alike = alike && (!HAS(reach, i) || log[i] == twinLog[i])
		}
		if
		:: SURVEYED && newest < answered && alike ->
			printf("nodes %d hold the same in both runs, but in one of them bet %d is lost\n", reach, answered);
			check(no_loss_is_hidden, false)
		:: else
		fi
	}
}

active [VOTERS] proctype replica() {
end:
	do
	either(survey())
	either(switchOffTwin())
	either(rollBack(0)) either(rollBack(1))
	either(append())
	od
}
