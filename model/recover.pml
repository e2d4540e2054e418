/*
 * The epochs that recovery uses, and the return of nodes that it gave up. It mirrors
 * standAfter and parted in internal/core/shard. That a recovery without --accept-loss
 * loses nothing is checked by release.pml, with RECOVER.
 *
 * Here a recovery may accept loss, so two may know nothing of each other. One that does may
 * keep any log, which is more than outlook.rivalLedgers allows: the model goes on where a voter
 * would refuse, and checks that one would if the last ledger is among theirs. There is no clock.
 * A node that was given up may come back at any time, with the disk that it had.
 * Elections are single steps, since release.pml covers their races.
 *
 * With CUT_SHORT, the grant of a recovery that accepts loss may reach only the winner. See outlook.outlasts.
 * That log may then be set aside, in any number of sites. See Upkeep.SetAside.
 *
 * A witness that has trimmed its log knows fewer of logEras, and so counts fewer votes.
 * A landmark tells it of one again, and never of another. See outlook.parted. So do the eras that
 * a region reports, which place checks.
 */

#include "sites.pml"

#ifndef ERAS
#define ERAS 4
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif

#define PER_ERA    (ELECTIONS + 2) /* Stands for a million. */
#define ERA(epoch) ((epoch) / PER_ERA)

byte elections;
byte epoch[VOTERS];
byte logEnd[VOTERS];  /* The epoch of its last entry. */
byte logEras[VOTERS]; /* Those that its log has been through. */
byte lost;            /* Empty, and not yet vouched for. */
byte drawn;           /* The eras that have been. */
byte ledger;          /* The era of the last grant, which holds what must not be lost. */
int  used;            /* The epochs that have had an owner. */
byte cut;             /* Their logs end in a grant that was cut short. */
byte began[VOTERS];   /* For those, logEnd before that. */
byte newest;          /* With CUT_SHORT, the epoch of the last grant that took effect. */

hidden byte i, j, next, covered, counted, base, refused, holders, unsure;
hidden byte no_epoch_is_used_twice, the_last_recovery_stands, chance_chooses_no_ledger, no_loss_without_consent;
hidden byte kept, placed, a_witness_places_only_its_own_past, a_witness_places_every_laggard;

#ifdef NO_OUTLASTING
#define OUTLASTS(v, c) false
#else
#define OUTLASTS(v, c) (HAS(cut, c) && v != c && logEnd[v] > began[c])
#endif

/* Works out who would vote for c, whose votes count, and the newest epoch among them. */
inline canvass(c, voters) {
	next = 0; covered = 0; counted = 0;
	for (i : 0 .. VOTERS - 1) {
		next = (HAS(voters, i) && epoch[i] > next -> epoch[i] : next);
		covered = covered | (logEnd[i] <= logEnd[c] -> ONE(i) : 0);
		counted = counted | (HAS(logEras[c] | 1, ERA(logEnd[i])) && !OUTLASTS(i, c) -> ONE(i) : 0)
	}
#ifdef NO_PARTED
	counted = EVERYONE
#endif
}

/* Chance may pick any later era, so a later recovery may have the lower one. It is
 * trusted for one thing: it does not pick the same one twice. */
#ifdef NO_CHANCE
#define MAY_DRAW(era) (era == ERA(next) + 1)
#else
#define MAY_DRAW(era) (era > ERA(next) && !HAS(drawn, era))
#endif

inline grant(c, voters) {
	printf("voters %d elect %d in epoch %d\n", voters, c, next);
	check(no_epoch_is_used_twice, !HAS(used, next));
	used = used | ONE(next);
	ledger = ERA(next);
	drawn = drawn | ONE(ledger);
	logEras[c] = logEras[c] | ONE(ledger);
	for (i : 0 .. VOTERS - 1) {
		if
		:: HAS(voters, i) -> epoch[i] = next; logEnd[i] = next; logEras[i] = logEras[c]; began[i] = 0
		:: else
		fi
	}
#ifdef CUT_SHORT
	newest = next;
#endif
	cut = cut & ~voters;
	lost = lost & ~voters
}

inline grantCutShort(c, voters) {
	printf("voters %d elect %d in epoch %d, and only it has the grant\n", voters, c, next);
	used = used | ONE(next);
	drawn = drawn | ONE(ERA(next));
	for (i : 0 .. VOTERS - 1) {
		epoch[i] = (HAS(voters, i) -> next : epoch[i])
	}
	began[c] = (HAS(cut, c) -> began[c] : logEnd[c]);
	logEnd[c] = next;
	logEras[c] = logEras[c] | ONE(ERA(next));
	cut = cut | ONE(c)
}

#ifdef NO_OWN_ERA
#define COUNTS_ON(c) true
#else
#define COUNTS_ON(c) (ERA(next) == ERA(logEnd[c]))
#endif

inline elect(c, voters, era) {
	canvass(c, voters);
	if
	:: elections < ELECTIONS && WITHIN(voters, covered & ~lost) && MAJORITY(voters & counted) &&
	   (COUNTS_ON(c) -> era == 0 : MAY_DRAW(era)) ->
		elections++;
		next = (era == 0 -> next : era * PER_ERA) + 1;
		check(the_last_recovery_stands, HAS(logEras[c] | 1, ledger));
		check(no_loss_without_consent, !HAS(cut, c) || began[c] >= newest);
		grant(c, voters)
	:: else
	fi
}

#ifdef NO_RIVALS
#define OBJECTS(v, c) false
#else
#define OBJECTS(v, c) (ERA(logEnd[v]) == ERA(logEnd[c]) || !HAS(WITNESS, v) && !unsure)
#endif

#ifdef NO_WITNESS_ALONE
#define LEAVES_TO_REGIONS true
#else
#define LEAVES_TO_REGIONS (!unsure)
#endif

/* See outlook.rivalLedgers. The witness has trimmed as much as it can without being stranded, and sees nothing before that.
 * If the regions are unsure that their last era is committed, those that are outranked say nothing, and the witness objects instead. */
inline seekRivals(c, voters) {
	base = 0; refused = false; holders = 0;
	for (i : 0 .. VOTERS - 1) {
		base = (HAS(voters & ~WITNESS, i) && ERA(logEnd[i]) > base -> ERA(logEnd[i]) : base);
		holders = holders | (HAS(voters, i) && HAS(logEras[i], ledger) -> ONE(i) : 0)
	}
	for (i : 0 .. VOTERS - 1) {
		for (j : 0 .. VOTERS - 1) {
			refused = refused || HAS(voters, i) && HAS(voters, j) && OBJECTS(i, c) && logEnd[j] < logEnd[i] &&
				!HAS(logEras[i] | 1, ERA(logEnd[j])) && !(HAS(WITNESS, i) && ERA(logEnd[j]) < base && LEAVES_TO_REGIONS)
		}
	}
}

inline recover(c, remaining, era) {
	canvass(c, remaining);
	if
	:: WITHIN(remaining, covered) && era == 0 && !cut -> /* Whether or not an era is left to draw. */
		for (unsure : 0 .. 1) {
			seekRivals(c, remaining);
			check(chance_chooses_no_ledger, refused || holders == 0 || HAS(logEras[c] | 1, ledger))
		}
	:: WITHIN(remaining, covered) && MAY_DRAW(era) ->
		printf("an operator gives up on %d\n", EVERYONE & ~remaining);
		next = era * PER_ERA + 1;
		grant(c, remaining)
	:: else
	fi
}

inline recoverCutShort(c, remaining, era) {
	canvass(c, remaining);
	if
	:: WITHIN(remaining, covered) && MAY_DRAW(era) ->
		next = era * PER_ERA + 1;
		grantCutShort(c, remaining)
	:: else
	fi
}

#ifdef NO_SAME_MAJORITY
#define BORNE_OUT(voters) (MAJORITY(voters & counted) && MAJORITY(voters & ~lost))
#else
#define BORNE_OUT(voters) MAJORITY(voters & counted & ~lost)
#endif

/* Empty disks vote too, but must not make up the majority of a log that was given up. */
inline recoverWithoutLoss(c, remaining, era) {
	canvass(c, remaining);
	if
	:: WITHIN(remaining, covered) && BORNE_OUT(remaining) && MAY_DRAW(era) ->
		next = era * PER_ERA + 1;
		check(the_last_recovery_stands, HAS(logEras[c] | 1, ledger));
		check(no_loss_without_consent, !HAS(cut, c) || began[c] >= newest);
		grant(c, remaining)
	:: else
	fi
}

#if defined(NO_REPORTED_ERAS)
#define SHOWN(v, era) 0
#elif defined(NO_SHARED_ERA)
#define SHOWN(v, era) logEras[v]
#elif defined(NO_EARLIER_ERA)
#define SHOWN(v, era) (HAS(logEras[v] & kept, era) -> logEras[v] : 0)
#else
#define SHOWN(v, era) (HAS(logEras[v] & kept, era) -> logEras[v] & (ONE(era) - 1) : 0)
#endif

/* See outlook.placedByRegion. Witness w has trimmed up to any era, and hears v. If v has that era, w counts as if it had trimmed nothing. */
inline place(w, v) {
	for (base : 1 .. ERAS - 1) {
		if
		:: HAS(WITNESS, w) && !HAS(WITNESS, v) && HAS(logEras[w], base) ->
			kept = logEras[w] & ~(ONE(base) - 1);
			placed = kept | 1;
			for (j : 1 .. ERAS - 1) {
				placed = placed | SHOWN(v, j)
			}
			check(a_witness_places_only_its_own_past, WITHIN(placed, logEras[w] | 1));
			check(a_witness_places_every_laggard, !HAS(logEras[v], base) || WITHIN(logEras[w], placed))
		:: else
		fi
	}
}

/* A report, even from a node that was given up, passes its epoch on. */
inline hear(x, from) {
	epoch[x] = (epoch[from] > epoch[x] -> epoch[from] : epoch[x])
}

#ifdef ANY_DISKS
#define MAY_GO_BAD(x) true
#else
#define MAY_GO_BAD(x) WITHIN(lost, SITE(x))
#endif

/* Of all old disks, an empty one forgets the most. */
inline restartEmpty(x) {
	if
	:: MAY_GO_BAD(x) ->
		printf("%d restarts, and remembers nothing\n", x);
		epoch[x] = 0; logEnd[x] = 0; logEras[x] = 0; lost = lost | ONE(x);
		began[x] = 0; cut = cut & ~ONE(x)
	:: else
	fi
}

/* The command has a log give way to one that it lacks entries of. Its replica keeps the epoch. */
inline setAside(x, v) {
	if
	:: HAS(cut, x) && !HAS(cut, v) && logEnd[v] >= began[x] && (began[x] == 0 || ERA(logEnd[v]) == ERA(began[x])) ->
		printf("%d sets its log aside, in favour of %d\n", x, v);
		logEnd[x] = 0; logEras[x] = 0; lost = lost | ONE(x);
		began[x] = 0; cut = cut & ~ONE(x)
	:: else
	fi
}

active proctype shard() {
	byte x, set, era;
	do
	:: atomic {
		select (x : 0 .. VOTERS - 1);
		if
		either(restartEmpty(x))
		:: select (set : 0 .. VOTERS - 1);
			place(x, set);
			hear(x, set)
#ifdef CUT_SHORT
		:: select (set : 0 .. VOTERS - 1);
			setAside(x, set)
#endif
		:: select (set : 0 .. EVERYONE);
			if
			:: HAS(set, x) && MAJORITY(set) ->
				select (era : 0 .. ERAS - 1);
				if
				either(elect(x, set, era))
				either(recover(x, set, era))
				either(recoverWithoutLoss(x, set, era))
#ifdef CUT_SHORT
				either(recoverCutShort(x, set, era))
#endif
				fi
			:: else
			fi
		fi;
		x = 0; set = 0; era = 0
	}
	od
}
