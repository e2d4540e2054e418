/*
 * A replaced machine starts again, and takes part in an election by everyone. It mirrors internal/core/node/replaced.go, in 1+1+1.
 *
 * Each name has up to two machines. One of them runs as the newest boot, and twice.pml shows that the other is in no majority with it.
 * Disks are replaced, erased or put back in one site at a time: the next may go bad once the operator has seen every copy.
 * The other machine may take the name back at any moment. That is no fault, and the operator cannot foresee it.
 *
 * A disk has many replicas, of which this is one. It counts again once it is vouched for, although the disk may never catch up.
 * A node learns of a catch-up no sooner than it must, which is when the operator sees every copy, or in an election.
 *
 * ONLY_LOSSES looks only for a lost bet, and ONLY_FORKS for a second ledger while no site has a bad disk. Either is found without the rule.
 */

#include "sites.pml"

#ifndef FAULTS
#define FAULTS 3
#endif
#ifndef TIMES
#define TIMES 3 /* Boots of each name that find a disk empty, or in which one catches up. */
#endif
#ifndef RETURNS
#define RETURNS 2
#endif

#define SNAPSHOT (2 * VOTERS)
#define NOBODY   VOTERS

typedef Disk {
	byte since, lineage; /* The lineage is the time at which the disk was found empty. */
	bit refused, lost, bet;
	byte last[VOTERS];   /* The time of each name's last catch-up. */
	byte met[VOTERS] = 1 /* The lineages of each name of which it has marks, as bits. */
}
Disk disk[SNAPSHOT + 1];
byte now[VOTERS], lineages[VOTERS * (TIMES + 1)];

#define lineageAt(name, time) lineages[name * (TIMES + 1) + time]

byte second;             /* The names that have two machines. */
byte runs;               /* Those whose second machine is the newest boot. */
byte vouched = EVERYONE; /* Those whose newest boot has been vouched for, */
byte behind;             /* and has yet to catch up. */
byte served;             /* Those whose second machine was the last to be vouched for. */
byte elsewhere;          /* Those whose other machine is vouched for, and runs on. */
byte bad = NOBODY, faults, returns;
bit copied;              /* There is a snapshot. */
bit answered, changed;   /* A bet was answered; a disk has gone bad, or another machine has been vouched for. */

hidden byte i, j, known, old, counts, held, one_ledger, the_bet_is_kept, a_spare_stops_nothing;

#define MACHINE(name) (name + VOTERS * HAS(runs, name))
#define OWN           disk[MACHINE(me)]
#define MAY_GO_BAD    (faults < FAULTS && (bad == NOBODY || bad == me))

inline copy(from, to) {
	disk[to].since = disk[from].since; disk[to].lineage = disk[from].lineage;
	disk[to].refused = disk[from].refused; disk[to].lost = disk[from].lost; disk[to].bet = disk[from].bet;
	for (i : 0 .. VOTERS - 1) { disk[to].last[i] = disk[from].last[i]; disk[to].met[i] = disk[from].met[i] }
}

inline empty_disk() {
	now[me]++; OWN.since = now[me]; OWN.lineage = now[me]; OWN.refused = 0; OWN.lost = 1; OWN.bet = 0;
	for (i : 0 .. VOTERS - 1) { OWN.last[i] = 0; OWN.met[i] = 0 }
}

inline goBad() { faults++; bad = me; leave(vouched); leave(behind) }

inline switchMachines() {
	elsewhere = elsewhere & ~ONE(me) | vouched & ONE(me);
	runs = runs ^ ONE(me)
}

inline replace(byCopy) {
	MAY_GO_BAD && !HAS(second, me) && now[me] < TIMES -> printf("%d is replaced; by a copy: %d\n", me, byCopy);
	copy(me, me + VOTERS); join(second); switchMachines(); goBad();
	if :: !byCopy -> empty_disk() :: else fi
}

inline erase() { MAY_GO_BAD && now[me] < TIMES -> printf("%d is erased\n", me); empty_disk(); goBad(); changed = 1 }

/* All names are alike here, so only the first has a snapshot. */
inline takeSnapshot() { me == 0 && !copied -> printf("%d's disk is copied\n", me); copy(MACHINE(me), SNAPSHOT); copied = 1 }

inline goBack() { MAY_GO_BAD && me == 0 && copied -> printf("%d's disk goes back\n", me); copy(SNAPSHOT, MACHINE(me)); goBad(); changed = 1 }

/* One that is restarted by hand was never refused. If the two machines have one lineage, that is a disk which goes back, and so a fault. */
#ifdef COPY_BY_HAND
#define MAY_START_BY_HAND true
#else
#define MAY_START_BY_HAND (disk[me].lineage != disk[me + VOTERS].lineage && bad != me && !(me == 0 && copied))
#endif

inline comeBack(byHand) {
	returns < RETURNS && HAS(second, me) && (!byHand || MAY_START_BY_HAND) -> printf("%d's other machine starts again; by hand: %d\n", me, byHand);
	returns++; switchMachines(); leave(vouched); leave(behind);
#ifdef NO_WAITING_FOR_VOUCH
	OWN.since = now[me];
#endif
	OWN.refused = OWN.refused || !byHand
}

inline answer(absent) {
	me == 0 && !answered && WITHIN(EVERYONE & ~ONE(absent), vouched) -> printf("a bet is answered, without %d\n", absent);
	answered = 1;
	for (i : 0 .. VOTERS - 1) { disk[MACHINE(i)].bet = (i != absent) }
}

/* A machine that is vouched for in place of another has replaced it, and its site is the bad one. */
inline admit(name) {
	if :: HAS(runs ^ served, name) -> changed = 1; bad = name; served = served ^ ONE(name) :: else fi;
	if :: !HAS(vouched, name) -> behind = behind | ONE(name) :: else fi;
	vouched = vouched | ONE(name); elsewhere = elsewhere & ~ONE(name);
	disk[MACHINE(name)].lost = 0; disk[MACHINE(name)].bet = answered;
	disk[MACHINE(name)].since = now[name]
}

inline vouch() { vouched == (EVERYONE & ~ONE(me)) && (bad == NOBODY || bad == me) -> printf("%d is vouched for\n", me); admit(me) }

inline catchUp() {
	HAS(behind, me) && now[me] < TIMES -> printf("%d catches up\n", me);
	now[me]++; OWN.since = now[me]; OWN.refused = 0; lineageAt(me, now[me]) = OWN.lineage; leave(behind)
}

inline everyCopy() {
	me == 0 && vouched == EVERYONE && behind == 0 -> printf("status shows every copy\n");
	bad = NOBODY;
	for (i : 0 .. VOTERS - 1) {
		disk[MACHINE(i)].bet = answered;
		for (j : 0 .. VOTERS - 1) {
			if
			:: i != j ->
				disk[MACHINE(i)].last[j] = disk[MACHINE(j)].since;
				disk[MACHINE(i)].met[j] = disk[MACHINE(i)].met[j] | ONE(disk[MACHINE(j)].lineage)
			:: else
			fi
		}
	}
}

#if defined(NO_REPLACED) || defined(NO_SIGN_BY_REFUSAL)
#define REFUSED(d) false
#else
#define REFUSED(d) d.refused
#endif
#if defined(NO_REPLACED) || defined(NO_SIGN_BY_LINEAGE)
#define OTHER_LINEAGE(d) false
#else
#define OTHER_LINEAGE(d) (lineageAt(i, known) != d.lineage)
#endif
#ifdef NO_WAITING_FOR_CATCH_UP
#define REPLACED(d) (REFUSED(d) || OTHER_LINEAGE(d) && d.since < known)
#else
#define REPLACED(d) ((REFUSED(d) || OTHER_LINEAGE(d)) && d.since < known)
#endif
#ifdef NO_ASKING_AGAIN
#define TELLS(voter) (voter == me)
#else
#define TELLS(voter) true
#endif

/* Everyone votes for the longest log. Marks show a disk to be old only to a voter that has met its lineage. */
inline elect() {
	counts = 1; old = 0; held = 0;
	for (i : 0 .. VOTERS - 1) {
		known = 0;
		for (j : 0 .. VOTERS - 1) {
			if :: TELLS(j) && disk[MACHINE(j)].last[i] > known -> known = disk[MACHINE(j)].last[i] :: else fi;
			if
			:: HAS(disk[MACHINE(j)].met[i], disk[MACHINE(i)].lineage) && disk[MACHINE(j)].last[i] > disk[MACHINE(i)].since -> old = old | ONE(i)
			:: else
			fi
		}
		counts = counts && !disk[MACHINE(i)].lost && (HAS(vouched, i) || !REPLACED(disk[MACHINE(i)]));
		held = held || disk[MACHINE(i)].bet
	}
	if
	:: counts && COUNT(old) <= 1 ->
		printf("%d is elected by everyone\n", me);
#if defined(ONLY_FORKS)
		check(one_ledger, !MAJORITY(elsewhere) || bad != NOBODY);
#elif !defined(ONLY_LOSSES)
		check(one_ledger, !MAJORITY(elsewhere));
#endif
#ifndef ONLY_FORKS
		check(the_bet_is_kept, held || !answered);
#endif
		for (j : 0 .. VOTERS - 1) { admit(j) }
	:: else -> check(a_spare_stops_nothing, changed || runs != 0)
	fi
}

active [VOTERS] proctype node() {
end:
	do
	either(replace(0)) either(replace(1))
	either(erase())
	either(takeSnapshot())
	either(goBack())
	either(comeBack(0)) either(comeBack(1))
#ifndef ONLY_FORKS
	of_three(answer)
#endif
	either(vouch())
	either(catchUp())
	either(everyCopy())
	either(elect())
	od
}
