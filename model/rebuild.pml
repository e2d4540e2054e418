/*
 * An empty replica skips its history, votes, and copies that history later. It mirrors internal/core/replica/rebuild.go,
 * trimPlace in witness.go, and byRule in release.go.
 *
 * north-1 owns the shard throughout. Every log is a range of the owner's, so it is just a base and an end. To elections
 * a skip is Raft's snapshot of committed entries, which release.pml checks for the witness. This checks who has the bytes.
 * South's disks are wiped at any time, even in the middle of a rebuild.
 *
 * With STORES, replicas leave what both stores have to them, and a rebuild may be given stubs. South's store is lost only
 * with all of its disks. One that is lost under running nodes is noticed at their next listing, and that delay is not modelled.
 */

#include "sites.pml"

#ifndef ENTRIES
#define ENTRIES 3
#endif

#define W (2 * COPIES)

byte base[VOTERS], last[VOTERS];
byte committed;
byte inBoth;      /* Answers name both regions up to here. */
byte everInSouth; /* The entries that some disk there has held, as bits. */

byte evicted[VOTERS];
byte stored[2];   /* North's store and South's have the entries up to here. */

hidden byte i, e, set, point, every_majority_has_the_data, durable_in_is_true, the_witness_is_no_better;

#define STORE(n)        stored[(n) >= COPIES]
#define HOLDS(n, entry) (base[n] < (entry) && (entry) <= last[n] && ((entry) > evicted[n] || (entry) <= STORE(n)))

#if defined(NO_WHOLE_COPIES)
#define COUNTS(n) true
#elif defined(NO_UNSTORED)
#define COUNTS(n) (base[n] == 0)
#else
#define COUNTS(n) (base[n] == 0 && (evicted[n] <= STORE(n) || evicted[n] <= base[W]))
#endif

#ifdef STORES
#define FIRST_AT_STAKE (base[W] + 1) /* To keep later entries would not bring back what a store has lost. */
#else
#define FIRST_AT_STAKE 1
#endif

inline those(test) {
	set = 0;
	for (i : 0 .. W) { set = set | (test -> ONE(i) : 0) }
}

inline findTrimPoint() {
	point = 0;
	for (e : 1 .. committed) {
		those((i != W && COUNTS(i) && last[i] >= e));
		point = (MAJORITY(set) -> e : point)
	}
}

inline take(n) {
	n != 0 && last[n] < last[0] ->
	last[n]++;
	everInSouth = everInSouth | (SITE(n) == SOUTH -> ONE(last[n]) : 0)
}

inline commit() {
	those((last[i] > committed));
	committed = committed + MAJORITY(set)
}

inline release() {
	those((last[i] > inBoth));
	if
	:: inBoth < committed && (set & SOUTH) ->
		inBoth++;
		check(durable_in_is_true, HAS(everInSouth, inBoth))
	:: else
	fi
}

inline trim() {
	findTrimPoint();
	if
	:: point > base[W] ->
		printf("the witness trims up to %d\n", point);
		for (e : FIRST_AT_STAKE .. point) {
			those((i != W && HOLDS(i, e)));
			check(every_majority_has_the_data, MAJORITY(set))
		}
		base[W] = point;
		last[W] = (last[W] > point -> last[W] : point)
	:: else
	fi
}

inline wipe(n) {
	SITE(n) == SOUTH && last[n] > 0 ->
	printf("voter %d is wiped\n", n);
	base[n] = 0;
	last[n] = 0;
	evicted[n] = 0
}

inline archive(n) {
	n != W && base[n] == 0 && STORE(n) < committed && STORE(n) < last[n] ->
	STORE(n)++
}

inline evict(n) {
	n != W && base[n] == 0 && evicted[n] < last[n] && evicted[n] < stored[0] && evicted[n] < stored[1] ->
	evicted[n]++
}

inline destroySouth() {
	printf("South's disks and its store are destroyed\n");
	stored[1] = 0;
	for (i : COPIES .. W - 1) {
		base[i] = 0;
		last[i] = 0;
		evicted[i] = 0
	}
}

inline skipAhead(n) {
	SITE(n) == SOUTH && last[n] == 0 ->
#ifdef NO_SKIP_POINT
	point = committed;
#else
	findTrimPoint();
	point = (base[W] > point -> base[W] : point);
#endif
	printf("voter %d skips to %d\n", n, point);
	base[n] = point;
	last[n] = point;
#ifndef NO_SKIP_POINT
	/* Whatever it lacks and the witness has, a majority has too. */
	for (e : base[W] + 1 .. base[n]) {
		those((i != W && HOLDS(i, e)));
		check(the_witness_is_no_better, MAJORITY(set))
	}
#endif
}

inline regain(n) {
	n != W && base[n] > 0 ->
	evicted[n] = (evicted[0] < base[n] -> evicted[0] : base[n]);
	base[n] = 0
}

active proctype shard() {
end:
	do
	either(last[0] < ENTRIES -> last[0]++)
	either(commit())
	either(release())
	either(trim())
	any_voter(take)
	any_voter(wipe)
	any_voter(skipAhead)
	any_voter(regain)
#ifdef STORES
	any_voter(archive)
	any_voter(evict)
	either(destroySouth())
#endif
	od
}
