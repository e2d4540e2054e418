/*
 * What a recovery owes to the disks that remain, beyond the fault model. It mirrors hearOfCommit in
 * internal/core/replica/vouch.go, and saveMarks and renewIfOld in internal/core/node/disk.go.
 *
 * Disks go back or are wiped in any sites, and any node restarts. blind.pml shows that a loss can then be hidden. This shows that it
 * is hidden only if no remaining disk was ever told of the entry, or ever saw the winner's voters further on than they now are.
 *
 * Every log is a prefix of one ledger, so it is a length. That also serves as the disk's mark. What a node hears is saved
 * in the same step, where the Go takes a moment.
 */

#include "sites.pml"

#define ENTRIES 2
#define AT(a, b) ((a) * VOTERS + (b))

byte log[VOTERS], floorOf[VOTERS], mark[VOTERS * VOTERS], lost;
byte committed;
byte told[VOTERS], saw[VOTERS * VOTERS]; /* The checker's record of what each disk's node has heard. */

hidden byte i, j, holders, reach, intact, unsuspected, known;
hidden byte evidence_is_kept, a_whole_log_is_never_refused;

inline append() {
	!HAS(lost, me) && log[me] <= committed && log[me] < ENTRIES ->
	log[me]++;
	printf("%d syncs entry %d\n", me, log[me]);
	holders = 0;
	for (i : 0 .. VOTERS - 1) { holders = holders | (log[i] > committed) << i }
	committed = committed + MAJORITY(holders)
}

inline hear(n) {
	n != me ->
	printf("%d hears %d\n", me, n);
	known = (log[n] < committed -> log[n] : committed);
	known = (floorOf[n] > known -> floorOf[n] : known);
	floorOf[me] = (known > floorOf[me] && known > log[me] -> known : floorOf[me]);
	told[me] = (floorOf[me] > told[me] -> floorOf[me] : told[me]);
	mark[AT(me, n)] = (log[n] > mark[AT(me, n)] -> log[n] : mark[AT(me, n)]);
	saw[AT(me, n)] = (log[n] > saw[AT(me, n)] -> log[n] : saw[AT(me, n)]);
	check(a_whole_log_is_never_refused, floorOf[me] <= committed)
}

inline restart() {
	printf("%d restarts\n", me);
#ifdef NO_SAVED_FLOOR
	floorOf[me] = 0;
#endif
#ifdef NO_SAVED_MARKS
	for (i : 0 .. VOTERS - 1) { mark[AT(me, i)] = 0 }
#endif
	skip
}

inline goBack(n) {
	n < log[me] ->
	printf("%d goes back to entry %d\n", me, n);
	log[me] = n; floorOf[me] = 0; told[me] = 0;
	for (i : 0 .. VOTERS - 1) { mark[AT(me, i)] = 0; saw[AT(me, i)] = 0 }
}

inline wipe() { goBack(0); printf("and knows it\n"); join(lost) }

/* This node stands, with permission to do without all that are out of reach. */
inline recover() {
	for (reach : 0 .. EVERYONE) {
		intact = reach & ~lost; unsuspected = intact; known = 0;
		for (i : 0 .. VOTERS - 1) {
			if
			:: HAS(reach, i) ->
				known = (told[i] > known -> told[i] : known);
				intact = (floorOf[i] > log[me] || log[i] > log[me] -> 0 : intact);
				for (j : 0 .. VOTERS - 1) {
					intact = intact & ~((mark[AT(i, j)] > log[j]) << j);
					unsuspected = unsuspected & ~((saw[AT(i, j)] > log[j]) << j)
				}
			:: else
			fi
		}
		check(evidence_is_kept, !HAS(intact, me) || !MAJORITY(intact) || log[me] >= committed || known <= log[me] && MAJORITY(unsuspected))
	}
}

active [VOTERS] proctype replica() {
end:
	do
	either(recover())
	either(append())
	any_voter(hear)
	either(restart())
	either(goBack(0)) either(goBack(1))
	either(wipe())
	od
}
