/*
 * Replacing voters, and what the former ones can do afterwards. It mirrors Tally in
 * internal/core/lease/mandate.go; members.go, Retire and mayHaveMoved in
 * internal/core/shard; and the warning in internal/survey/recovery.go.
 *
 * The shard swaps one voter in North, then one in South, then the witness, up to SWAPS
 * of them. A swap is two entries: after the first, the old and the new voters both
 * vote, and after the second only the new. One last entry follows. Each entry also
 * stands for the bets that commit with it.
 *
 * Every log is a prefix of that one ledger, so it is just a length. In every state we
 * ask who could win an election, going only by what its own disk says. If such a
 * replica lacks a committed entry, it would begin a second ledger. That is allowed only
 * with ACCEPT_LOSS, and only if the operator was warned about this shard. The races within
 * an election, and within vouching, are left to release.pml and outsider.pml.
 */

#include "sites.pml"

#ifndef SWAPS
#define SWAPS 2
#endif

/* The founders come first, and then one newcomer for each swap. */
#define NODES      (VOTERS + SWAPS)
#define SWAP(k)    (ONE((k) * COPIES) | ONE(VOTERS + (k)))
#define PLACED(k)  (EVERYONE ^ ((k) > 0) * SWAP(0) ^ ((k) > 1) * SWAP(1) ^ ((k) > 2) * SWAP(2))
#define IN_NORTH   (NORTH | ONE(VOTERS))
#define IN_SOUTH   (SOUTH | ONE(VOTERS + 1))
#define MY_SITE    (HAS(IN_NORTH, me) -> IN_NORTH : (HAS(IN_SOUTH, me) -> IN_SOUTH : WITNESS | ONE(VOTERS + 2)))

/* The voters once n entries have taken effect. The two sets differ during a swap. */
#define LAST        (2 * SWAPS + 1)
#define OUTGOING(n) PLACED((n) / 2)
#define INCOMING(n) PLACED(((n) + ((n) < LAST)) / 2)
#define VOTING(n)   (OUTGOING(n) | INCOMING(n))
#define QUORUM(set, n) (MAJORITY((set) & OUTGOING(n)) && MAJORITY((set) & INCOMING(n)))

/* The registry names a swap's newcomer before the swap's first entry is written. */
#define NEWEST_REGISTRY (committed / 2 + (committed / 2 < SWAPS))
#define MEMBERS         (VOTING(committed) | PLACED(NEWEST_REGISTRY))
#define FORMER          (!HAS(MEMBERS, me) && me < VOTERS)

/* On disk. A node that is down is one that takes no steps. */
byte log[NODES];
byte amnesiac; /* Knows that it has lost data. */

/* Known to the checker alone. */
byte committed;
byte old; /* Has lost data, and does not know it. */
byte bad; /* The disks that the fault model counts. They lie in one site. */

/* A restart that loses nothing only takes choices away, so it is left out. */
#define VOUCHED (~old & ~amnesiac)

hidden byte i, holders, candidate, known, registry, votes, needed, newest, warned;
hidden short answering;
hidden byte one_ledger, one_recovery, later, knows, side;

/* ---- The cluster goes on ---- */

inline commit() {
	holders = 0;
	for (i : 0 .. NODES - 1) { holders = holders | (log[i] > committed) << i }
	if
	:: QUORUM(holders & VOUCHED, committed) ->
		committed++;
		printf("entry %d commits, and the voters are %d\n", committed, VOTING(committed))
	:: else
	fi
}

/* Up to the last committed entry, or the one after. A replica that had lost data is vouched for. */
inline catchUp(ahead) {
	HAS(MEMBERS, me) && log[me] <= committed + ahead && committed + ahead <= LAST ->
	printf("%d syncs up to entry %d\n", me, committed + ahead);
	log[me] = committed + ahead;
	leave(old); leave(amnesiac); leave(bad);
	commit()
}

/* ---- Disks ---- */

#define MAY_GO_BAD WITHIN(bad, MY_SITE)

/* Nobody vouches for a former voter, so nobody can wait for that either. Erasing its
 * disk is no fault: it is what an operator does with a machine that has left. */
#ifdef EMPTY_ANYWHERE
#define ANY_TIME true
#else
#define ANY_TIME FORMER
#endif

inline wipe() {
	(ANY_TIME || MAY_GO_BAD) && (log[me] > 0 || HAS(old, me)) ->
	printf("%d is wiped\n", me);
	log[me] = 0;
	join(amnesiac); leave(old);
	bad = (ANY_TIME -> bad & ~ONE(me) : bad | ONE(me))
}

/* Any earlier copy of the disk, even one from before it retired. A replica that was empty or retired
 * on that copy counts as old too, once a peer has told it of the rollback. */
inline rollBack(n) {
	MAY_GO_BAD && (n < log[me] || n == log[me] && HAS(amnesiac, me)) ->
	printf("%d is rolled back to entry %d\n", me, n);
	log[me] = n;
	join(old); join(bad); leave(amnesiac)
}

/* A peer remembers a higher mark. A damaged log is cut back to the same effect. */
inline foundOld() {
	HAS(old & MEMBERS, me) ->
	printf("%d learns that its disk is old\n", me);
	join(amnesiac); leave(old)
}

/* A former voter hears that the shard is in place without it. With REMOVED it is no
 * longer in the cluster, so it hears nothing, and its disk stays bad until it is wiped. */
inline retire() {
#if defined(REMOVED) && !defined(NO_WIPE)
	false ->
#else
	HAS(old, me) && FORMER && HAS(bad, me) ->
#endif
	printf("%d no longer counts as a bad disk\n", me);
#if !defined(NO_RETIRING) && !defined(REMOVED)
	join(amnesiac); leave(old);
#endif
	leave(bad)
}

/* ---- Elections ---- */

/* A replica that holds a change of members knows that the one before it has committed. */
#ifdef NO_KNOWN_COMMIT
#define SURELY_KNOWN(r) 0
#else
#define SURELY_KNOWN(r) (log[r] - (log[r] > 0))
#endif
#define MAYBE_KNOWN(r) (log[r] < committed -> log[r] : committed)

/* Nodes that an operator has just surveyed have gossiped, and so share one registry.
 * Otherwise a node has only its own, which may be of any age. */
#ifdef ACCEPT_LOSS
#define OLDEST_REGISTRY NEWEST_REGISTRY
#else
#define OLDEST_REGISTRY 0
#endif

#define INTACT (votes & ~amnesiac)

#ifdef NO_INTACT /* The rule that let a second ledger begin. */
#define UNANIMOUS (WITHIN(VOTING(known), votes) && QUORUM(INTACT, known))
#else
#define UNANIMOUS WITHIN(VOTING(known), INTACT)
#endif

/* The operator names every node that is dead or has lost its data. With NAMED_YET_INTACT,
 * north-1 is named too, because it has lost the data of some other shard. */
#ifdef NAMED_YET_INTACT
#define GIVEN_UP (~answering | amnesiac | ONE(0))
#else
#define GIVEN_UP (~answering | amnesiac)
#endif
#if defined(ACCEPT_LOSS) || defined(NO_INTACT_MAJORITY)
#define RECOVERY (WITHIN(VOTING(known), votes | GIVEN_UP) && QUORUM(votes, known))
#else
#define RECOVERY (WITHIN(VOTING(known), votes | GIVEN_UP) && QUORUM(INTACT, known))
#endif

/* mayHaveMoved: those that the candidate's registry wants, and that are not its voters,
 * must know of no change of members that it lacks. */
inline ask() {
	needed = 0;
#ifndef NO_ASKING
	for (i : 0 .. NODES - 1) { needed = needed | (SURELY_KNOWN(i) > log[candidate]) << i }
	needed = needed & PLACED(registry) & ~VOTING(known);
#endif
#ifdef RECOVER
	needed = needed & ~GIVEN_UP
#endif
}

/* The command warns unless the voters, as the best informed node knows them, are mostly intact. */
inline warn() {
#ifdef ACCEPT_LOSS
	newest = known;
	for (i : 0 .. NODES - 1) { newest = (HAS(answering, i) && SURELY_KNOWN(i) > newest -> SURELY_KNOWN(i) : newest) }
	warned = !QUORUM(answering & ~amnesiac, newest)
#else
	warned = false
#endif
}

#ifdef RECOVER
#define MANDATE (RECOVERY && !needed)
#else
#define MANDATE (HAS(VOUCHED, candidate) && QUORUM(votes & VOUCHED, known) || UNANIMOUS && !needed)
#endif

/* More votes never hurt, so the candidate gets every vote that its log deserves. */
inline stand() {
	votes = 0;
	for (i : 0 .. NODES - 1) { votes = votes | (log[i] <= log[candidate]) << i }
	votes = votes & answering;
	for (known : SURELY_KNOWN(candidate) .. MAYBE_KNOWN(candidate)) {
		for (registry : OLDEST_REGISTRY .. NEWEST_REGISTRY) {
			ask();
			warn();
			if
			:: HAS(VOTING(known) & answering, candidate) && MANDATE && !warned ->
				printf("%d wins with %d entries of %d, and the votes %d\n", candidate, log[candidate], committed, votes & VOTING(known));
				check(one_ledger, false)
			:: else
			fi
		}
	}
}

/* A recovery promises nothing if a remaining disk is old. Those given up on may be. */
#ifdef NO_GOOD_DISKS
#define MAY_REMAIN true
#else
#define MAY_REMAIN !(answering & old)
#endif

inline elect() {
	log[me] < committed ->
	candidate = me;
#ifdef RECOVER
	for (answering : 0 .. ONE(NODES) - 1) {
		if
		:: HAS(answering, me) && MAY_REMAIN -> stand()
		:: else
		fi
	}
#else
	answering = ONE(NODES) - 1;
	stand()
#endif
}

/* mayRecoverToo. With ALL_NAMED every node has lost the data of some shard, so a candidate needs only a majority of its
 * own voters. Two in the regions, which hear each other, must not both win with no voter in common. */
#ifdef NO_ASKING_NAMED
#define ASKED_NEWCOMERS 0
#else
#define ASKED_NEWCOMERS (PLACED(NEWEST_REGISTRY) & ~VOTING(known))
#endif
#ifdef NO_ASKING_VOTERS
#define ASKED_VOTERS 0
#else
#define ASKED_VOTERS VOTING(known)
#endif
#define WAITS_FOR_LATER (HAS(ASKED_NEWCOMERS | ASKED_VOTERS, later) && knows > log[me])
#define STANDS(r, n)    HAS(VOTING(n) & (IN_NORTH | IN_SOUTH), r)

inline split() {
	votes = 0;
	holders = 0;
	for (i : 0 .. NODES - 1) {
		votes = votes | (log[i] <= log[me]) << i;
		holders = holders | (log[i] <= log[later]) << i
	}
	for (side : 0 .. ONE(NODES) - 1) {
		check(one_recovery, !(HAS(side, me) && !HAS(side, later) && QUORUM(side & votes, known) && QUORUM(~side & holders, knows)))
	}
}

inline recoverBeside() {
	for (later : 0 .. NODES - 1) {
		for (known : SURELY_KNOWN(me) .. MAYBE_KNOWN(me)) {
			for (knows : SURELY_KNOWN(later) .. MAYBE_KNOWN(later)) {
				if
				:: log[later] > log[me] && STANDS(me, known) && STANDS(later, knows) && !WAITS_FOR_LATER -> split()
				:: else
				fi
			}
		}
	}
}

active [NODES] proctype node() {
end:
	do
#ifdef ALL_NAMED
	either(recoverBeside())
#else
	either(elect())
#endif
	either(catchUp(0))
	either(catchUp(1))
	either(wipe())
	of_three(rollBack) either(rollBack(3)) either(rollBack(4)) either(rollBack(5)) either(rollBack(6))
	either(foundOld())
	either(retire())
	od
}
