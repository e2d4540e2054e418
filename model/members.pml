/*
 * Replacing voters, and what the former ones can do afterwards. It mirrors Tally in
 * internal/core/lease/mandate.go, and members.go, vouch.go and mayHaveMoved in internal/core/replica.
 *
 * The shard swaps one voter in North, then one in South, then the witness, up to SWAPS
 * of them. A swap is two entries: after the first, the old and the new voters both
 * vote, and after the second only the new. One last entry follows. Each entry also
 * stands for the bets that commit with it.
 *
 * Every log is a prefix of that one ledger, so it is just a length. In every state we
 * ask who could win an election, going only by what its own disk says. If such a
 * replica lacks a committed entry, it would begin a second ledger. The races within
 * an election, and within vouching, are left to release.pml and outsider.pml.
 */

#include "sites.pml"

#ifndef SWAPS
#define SWAPS 2
#endif

/* The set of nodes that may take a floor. Any other catches up in one step, which leaves it more choices. */
#ifndef REBUILDING
#define REBUILDING 255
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
byte floorOf[NODES]; /* Zero once its log is that long. */
byte amnesiac;       /* Knows that it has lost data. */

/* With OLD_ANYWHERE, the disks that were put back to before the newcomers first ran. Any other remembers each that has an entry. */
byte forgotNewcomers;
#define HEARD_OF (HAS(forgotNewcomers, me) -> EVERYONE : 255)

/* Known to the checker alone. */
byte committed;
byte old; /* Has lost data, and does not know it. */
byte bad; /* The disks that the fault model counts. They lie in one site. */

hidden byte i, holders, known, votes, vouched, ahead;
hidden byte one_ledger, one_running_ledger;

/* A restart that loses nothing only takes choices away, so it is left out. */
#define VOUCHED (~old & ~amnesiac)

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
inline catchUp(more) {
	HAS(MEMBERS, me) && log[me] <= committed + more && committed + more <= LAST ->
	printf("%d syncs up to entry %d\n", me, committed + more);
	log[me] = committed + more;
	floorOf[me] = 0;
	leave(old); leave(amnesiac); leave(bad); leave(forgotNewcomers);
	commit()
}

/* The entry that names an amnesiac's boot follows all that had committed when it lost its data. From then
 * on its disk counts as good, so one in another site may go bad while its log is still empty. */
inline takeFloor() {
	HAS(MEMBERS & amnesiac & REBUILDING, me) && log[me] < committed ->
	printf("%d takes entry %d as its floor\n", me, committed);
	floorOf[me] = committed;
	leave(amnesiac); leave(bad)
}

/* ---- Disks ---- */

#ifdef OLD_ANYWHERE
#define MAY_GO_BAD true
#else
#define MAY_GO_BAD WITHIN(bad, MY_SITE)
#endif

/* Nobody vouches for a former voter, so nobody can wait for that either. Erasing its
 * disk is no fault: it is what an operator does with a machine that has left. */
#ifdef EMPTY_ANYWHERE
#define ANY_TIME true
#else
#define ANY_TIME FORMER
#endif

inline wipe() {
	(ANY_TIME || MAY_GO_BAD) && (log[me] > 0 || floorOf[me] > 0 || HAS(old, me)) ->
	printf("%d is wiped\n", me);
	log[me] = 0; floorOf[me] = 0;
	join(amnesiac); leave(old);
	bad = (ANY_TIME -> bad & ~ONE(me) : bad | ONE(me))
}

/* Any earlier copy of the disk, even one from before it retired. A replica that was empty or retired
 * on that copy counts as old too, once a peer has told it of the rollback. A floor on that copy
 * would only take choices away. */
inline rollBack(n) {
	MAY_GO_BAD && (n < log[me] || n < floorOf[me] || n == log[me] && HAS(amnesiac, me)) ->
	printf("%d is rolled back to entry %d\n", me, n);
	log[me] = n; floorOf[me] = 0;
#ifdef NO_LATE_SNAPSHOT
	join(forgotNewcomers);
#endif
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

#define INTACT (votes & ~amnesiac)

#ifdef NO_INTACT /* The rule that let a second ledger begin. */
#define UNANIMOUS (WITHIN(VOTING(known), votes) && QUORUM(INTACT, known))
#else
#define UNANIMOUS WITHIN(VOTING(known), INTACT)
#endif

/* The operator gives up on every node that is dead or has lost its data. A recovery promises
 * nothing if a remaining disk is old unnoticed. Those given up on may be. */
#if !defined(RECOVER)
#define REMAINING 0
#elif defined(NO_INTACT_MAJORITY)
#define REMAINING (votes & ~old)
#elif defined(NO_GOOD_DISKS)
#define REMAINING INTACT
#else
#define REMAINING (INTACT & ~old)
#endif
#define ELECT(set) (HAS(set, me) && QUORUM(set, known))

#ifdef NO_FLOOR_FOR_VOTES
#define COVERS(v) (log[v] <= log[me])
#else
#define COVERS(v) (log[v] <= log[me] && (v == me || floorOf[v] <= log[me]))
#endif
#ifdef NO_FLOOR_FOR_STANDING
#define MAY_STAND true
#else
#define MAY_STAND (floorOf[me] <= log[me])
#endif

/* mayHaveMoved. Of the nodes that placement wants and that are not its voters, some know of a change of members
 * that the candidate lacks. If it hears one, it does not stand. If all are silent, it waits only if they could
 * be a majority of the seats.
 *
 * A registry may be so old that it wants no newcomer, so the covered faults are checked with no such wait. The
 * wait is for OLD_ANYWHERE, where every voter may be put back to a snapshot from after it had heard the newcomers.
 * Silent ones count only if the candidate's disk remembers them, so nodes that were added and never ran hold up nothing. */
#if defined(OLD_ANYWHERE) && !defined(NO_ASKING)
#define WAITS MAJORITY(ahead & HEARD_OF & PLACED(NEWEST_REGISTRY) & ~VOTING(known))
#else
#define WAITS false
#endif

/* Entries may then be lost. But those that have them must be too few to go on beside the winner. */
inline checkWinner() {
	printf("%d wins with %d entries of %d, and the votes %d\n", me, log[me], committed, votes & VOTING(known));
#ifdef OLD_ANYWHERE
	check(one_running_ledger, !QUORUM(holders & ~VOTING(known), committed))
#else
	check(one_ledger, false)
#endif
}

/* More votes never hurt, so the candidate gets every vote that its log deserves. */
inline elect() {
	log[me] < committed && MAY_STAND ->
	votes = 0; ahead = 0; holders = 0; vouched = VOUCHED & 255;
	for (i : 0 .. NODES - 1) {
		votes = votes | COVERS(i) << i;
		ahead = ahead | (SURELY_KNOWN(i) > log[me]) << i;
		holders = holders | (log[i] >= committed) << i;
		vouched = vouched & ~((floorOf[i] > 0) << i)
	}
	for (known : SURELY_KNOWN(me) .. MAYBE_KNOWN(me)) {
		if
		:: HAS(VOTING(known), me) && (ELECT(votes & vouched) || UNANIMOUS && !WAITS || ELECT(REMAINING)) -> checkWinner()
		:: else
		fi
	}
}

active [NODES] proctype node() {
end:
	do
	either(elect())
	either(catchUp(0))
	either(catchUp(1))
	either(takeFloor())
	either(wipe())
	of_three(rollBack) either(rollBack(3)) either(rollBack(4)) either(rollBack(5)) either(rollBack(6))
	either(foundOld())
	either(retire())
	od
}
