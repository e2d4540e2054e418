/*
 * Where a salvage ends a shard's log, and what it leaves on each disk. It mirrors
 * internal/core/generation/keep.go. plan.pml has the command's steps, and opening.pml what follows.
 *
 * The parent's history is any that Raft allows in three epochs. Four disks may remain: those of the three
 * voters, and that of a node in North which the log does not name as one. Each is dead, or holds any log that
 * ever was, or is empty and runs. The witness has trimmed any committed part of its log.
 */

#include "sites.pml"
#include "log.pml"

#define DISKS   4
#define TRIMMER 2 /* The witness. */
#define SPARE   3

/* The parent. */
byte committed; /* It ends in an entry that committed in its own epoch. */

/* The disks. */
byte signers;
byte log[DISKS];
byte base;  /* What the witness has trimmed. */
byte known; /* The most that a disk knows to be committed, of a log that can be supplied. */

/* The plan. */
byte supplies; /* The disks whose whole log can be had. */
byte ending;   /* The log up to the plan's end. */
byte holders, voters;

hidden byte i, leapt;
hidden byte no_committed_entry_is_cut, a_whole_log_is_kept, only_holders_reach_the_floor, the_shard_can_open;

#define LAST_EPOCH(log) (((log) > 0) + ((log) >= ONE(2)) + ((log) >= ONE(4)))
#define FULL(i)         (HAS(signers, i) && i != TRIMMER)

/* Any log that ever was, of those within a set of entries. */
#define ending_in(n, into, within) :: HAS(within, n) && WITHIN(LOG_AT(n), within) -> into = LOG_AT(n)
inline pick(into, within) {
	if
	:: into = 0
	ending_in(0, into, within) ending_in(1, into, within) ending_in(2, into, within)
	ending_in(3, into, within) ending_in(4, into, within) ending_in(5, into, within)
	fi
}

/* Its owner starts from any log that has all that is committed, and writes one entry or two. */
inline runEpoch(e) {
	pick(written[e], ALL_ENTRIES);
	if
	:: WITHIN(committed, written[e]) ->
		written[e] = written[e] | ONE(FIRST(e));
		if
		:: skip
		:: committed = written[e]
		fi;
		if
		:: skip
		:: written[e] = written[e] | ONE(FIRST(e) + 1)
		:: written[e] = written[e] | ONE(FIRST(e) + 1); committed = written[e]
		fi
	:: else -> written[e] = 0
	fi;
	printf("the owner of epoch %d has log %d, and %d is committed\n", e, written[e], committed)
}

inline findDisk(d) {
	if
	:: printf("%d is dead\n", d)
	:: signers = signers | ONE(d); pick(log[d], ALL_ENTRIES); printf("%d has log %d\n", d, log[d])
	fi
}

/* The witness's log can be had if a full replica holds all that it has trimmed. Otherwise it lies beyond a gap. */
inline findSupplies() {
	for (i : 0 .. DISKS - 1) {
		supplies = supplies | FULL(i) << i | (FULL(i) && HAS(signers, TRIMMER) && WITHIN(base, log[i])) << TRIMMER
	}
}

#define BEYOND_A_GAP (HAS(signers & ~supplies, TRIMMER))
#define SETTLED      (known | (BEYOND_A_GAP -> 0 : base))

/* The highest epoch alone will not do. An entry may have committed in a later epoch than its own, and
 * the log of an epoch in between lacks it. If the later epoch's entries are lost, that log is the highest. */
#ifdef NO_COMMITTED_FIRST
#define ELIGIBLE(i) HAS(supplies, i)
#else
#define ELIGIBLE(i) (HAS(supplies, i) && WITHIN(SETTLED, log[i]))
#endif
#ifdef NO_HIGHEST_EPOCH
#define BETTER(a, b) (COUNT(a) > COUNT(b))
#else
#define BETTER(a, b) ((a) > (b))
#endif

inline chooseEnd() {
	for (i : 0 .. DISKS - 1) { ending = (ELIGIBLE(i) && BETTER(log[i], ending) -> log[i] : ending) }
	printf("the witness has trimmed %d, %d is known to be committed, and the plan ends the log at %d\n", base, known, ending);
	for (i : 0 .. DISKS - 1) {
		check(a_whole_log_is_kept, !HAS(supplies, i) || !WITHIN(committed, log[i]) || WITHIN(committed, ending))
	}
}

inline prepareDisks() {
	for (i : 0 .. DISKS - 1) { holders = holders | (FULL(i) && log[i] == ending) << i }
#ifndef NO_COPYING
	for (i : 0 .. DISKS - 1) {
		if
		:: holders == 0 && FULL(i) && WITHIN(base, log[i]) -> log[i] = ending; holders = ONE(i)
		:: else
		fi
	}
#endif
#ifndef NO_RESTART_AT_END
	if
	:: BEYOND_A_GAP -> log[TRIMMER] = ending; base = ending
	:: else
	fi;
#endif
	/* Raft repairs every other log, but a replica that is told to cut a committed entry stops. */
	check(no_committed_entry_is_cut, WITHIN(known | base, ending))
}

/* The floor is the opening entry, one past the end. A log that does not hold that entry must not pass for one that does. */
inline checkFloor() {
#ifdef NO_LEAP
	leapt = LAST_EPOCH(ending) + 1;
#else
	leapt = EPOCHS + 1;
#endif
	for (i : 0 .. DISKS - 1) {
		check(only_holders_reach_the_floor, LAST_EPOCH(log[i]) < leapt || LAST_EPOCH(log[i]) == leapt && COUNT(log[i]) <= COUNT(ending))
	}
}

/* The plan names the voters, whatever the log says, and seats a full replica that holds the end. */
inline chooseVoters() {
#ifdef NO_PLAN_VOTERS
	voters = EVERYONE
#else
	voters = (holders == ONE(SPARE) || !HAS(signers, 0) -> EVERYONE ^ NORTH ^ ONE(SPARE) : EVERYONE)
#endif
}

/* In these layouts every majority lies in two sites. */
#ifdef NO_REFUSING
#define AGREED (supplies != 0)
#else
#define AGREED MAJORITY(signers & voters)
#endif

/* A signer is intact, even on an empty disk. */
#ifdef NO_EMPTY_SIGNERS
#define INTACT (signers & ((log[0] > 0) | (log[1] > 0) << 1 | (log[2] > 0) << 2 | (log[3] > 0) << 3))
#else
#define INTACT signers
#endif

active proctype salvage() {
	runEpoch(1);
	runEpoch(2);
	runEpoch(3);
	atomic {
		findDisk(0); findDisk(1); findDisk(TRIMMER); findDisk(SPARE);
		pick(base, (committed & log[TRIMMER]));
		d_step { findSupplies(); skip }
		pick(known, (committed & (log[0] | log[1] | log[SPARE] | HAS(supplies, TRIMMER) * log[TRIMMER])));
		d_step {
			if
			:: supplies != 0 ->
				chooseEnd();
				prepareDisks();
				checkFloor();
				chooseVoters();
				check(the_shard_can_open, !AGREED || (holders & voters) && MAJORITY(INTACT & voters))
			:: else
			fi;
			/* Nothing follows, so the outcome is forgotten, to save states. */
			for (i : 0 .. DISKS - 1) { log[i] = 0 }
			signers = 0; base = 0; known = 0; supplies = 0; ending = 0; holders = 0; voters = 0
		}
	}
}
