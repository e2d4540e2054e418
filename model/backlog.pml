/*
 * In 2+2+3, a full witness skips a backlog that was committed without it. It mirrors pastBacklog in
 * internal/core/replica/witness.go, and byRule in release.go.
 *
 * north-1 owns the shard throughout, so every log is a base and an end. To elections a skip is Raft's snapshot of
 * committed entries, which release.pml checks. This checks who has the bytes. Any witness may skip at any
 * time, which also covers one that leads, and has the others trim up to its own base.
 */

#define COPIES 2
#include "sites.pml"

#ifndef ENTRIES
#define ENTRIES 3
#endif

#define SEATS     7
#define WITNESSES (7 << 4)

byte base[SEATS], last[SEATS];
byte committed;

hidden byte i, e, set, point, only_commits_are_skipped, durable_in_is_true, two_sites_have_the_data;

inline those(test) {
	set = 0;
	for (i : 0 .. SEATS - 1) { set = set | (test -> ONE(i) : 0) }
}

inline checkCopies() {
	for (e : 1 .. committed) {
		those((base[i] < e && e <= last[i]));
		check(two_sites_have_the_data, !WITHIN(set, NORTH) && !WITHIN(set, SOUTH) && !WITHIN(set, WITNESSES))
	}
}

inline take(n) { last[n] < last[0] -> last[n]++ }

inline commit() {
	those((last[i] > committed));
	committed = committed + (COUNT(set) > SEATS / 2);
	checkCopies()
}

inline skipBacklog(n) {
	point = 0;
#ifdef NO_COMMITTED_BACKLOG
	for (e : 1 .. last[0]) {
#else
	for (e : 1 .. committed) {
#endif
		those((last[i] >= e));
#ifdef NO_COPY_IN_EACH
		point = e
#else
		point = ((set & NORTH) && (set & SOUTH) -> e : point)
#endif
	}
	if
	:: point > base[n] ->
		printf("voter %d skips to %d\n", n, point);
		base[n] = point;
		last[n] = (last[n] > point -> last[n] : point);
		check(only_commits_are_skipped, point <= committed);
		those((last[i] >= point));
		check(durable_in_is_true, (set & SOUTH) != 0); /* An owner takes what a witness has skipped to be in both regions. */
		checkCopies()
	:: else
	fi
}

active proctype shard() {
end:
	do
	either(last[0] < ENTRIES -> last[0]++)
	either(commit())
	any_voter(take) either(take(5)) either(take(6))
	either(skipBacklog(4)) either(skipBacklog(5)) either(skipBacklog(6))
	od
}
