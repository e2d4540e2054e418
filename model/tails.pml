/*
 * Why no salvage can always keep every answered entry that a remaining disk holds.
 *
 * Two histories run side by side, each any that Raft allows in three epochs. Two disks remain, and hold the same logs in
 * both. Neither knows its tail to be committed, so any rule ends the log in the same place in both. Some log must then have
 * all that is on those disks and was committed, in either history. With NO_GOOD_DISKS, neither need have all that was committed.
 */

#include "sites.pml"
#include "log.pml"

byte committed, twinCommitted;
byte a, b; /* The disks. */

hidden byte wanted, some_log_suits_both;

#define ending_in(n, into) :: HAS(ALL_ENTRIES, n) -> into = LOG_AT(n)
inline pick(into) {
	if
	:: into = 0
	ending_in(0, into) ending_in(1, into) ending_in(2, into) ending_in(3, into) ending_in(4, into) ending_in(5, into)
	fi
}

inline write(e, n) {
	written[e] = written[e] | ONE(n);
	if
	:: skip
	:: committed = written[e]
	fi
}

inline runEpoch(e) {
	pick(written[e]);
	if
	:: WITHIN(committed, written[e]) -> write(e, FIRST(e))
	:: WITHIN(committed, written[e]) -> write(e, FIRST(e)); write(e, FIRST(e) + 1)
	:: written[e] = 0
	fi;
	printf("the owner of epoch %d has log %d, and %d is committed\n", e, written[e], committed)
}

#define ENDS_IN(log, n) (HAS(ALL_ENTRIES, n) && LOG_AT(n) == log)
#define EVER_WAS(log)   (log == 0 || ENDS_IN(log, 0) || ENDS_IN(log, 1) || ENDS_IN(log, 2) || ENDS_IN(log, 3) || ENDS_IN(log, 4) || ENDS_IN(log, 5))

#ifdef NO_GOOD_DISKS
#define REMAINS(all) true
#else
#define REMAINS(all) (WITHIN(all, a) || WITHIN(all, b))
#endif

active proctype twins() {
	runEpoch(1); runEpoch(2); runEpoch(3);
	pick(a); pick(b);
	d_step {
		printf("the disks have logs %d and %d. The second history begins\n", a, b);
		twinCommitted = committed; committed = 0; written[1] = 0; written[2] = 0; written[3] = 0
	}
	runEpoch(1); runEpoch(2); runEpoch(3);
	d_step {
		wanted = (committed | twinCommitted) & (a | b);
		if
		:: EVER_WAS(a) && EVER_WAS(b) && REMAINS(committed) && REMAINS(twinCommitted) ->
			check(some_log_suits_both, WITHIN(wanted, a) || WITHIN(wanted, b))
		:: else
		fi
	}
}
