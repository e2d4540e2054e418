/*
 * A lease across a change of members. It mirrors Lease.Accept and Lease.Recount in
 * internal/core/lease, and members.go in internal/core/replica. Clocks agree, every lease has
 * one length and nobody restarts: lease.pml and growth.pml cover the rest.
 *
 * Sites play no part, so swap k simply replaces node k with node VOTERS + k. A swap is two
 * entries: the first begins joint consensus, and the second ends it. Each takes effect at
 * a replica once it knows the entry to be committed. A log holds nothing else but grants.
 */

#include "sites.pml"

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef SWAPS
#define SWAPS 1
#endif
#ifndef TICKS
#define TICKS 2 /* The length of a promise, and of a lease. */
#endif

#define NODES  (VOTERS + SWAPS)
#define NOBODY NODES

/* The voters once so many changes have taken effect. The two differ in joint consensus. */
#define OUTGOING(changes) (EVERYONE << ((changes) / 2))
#define INCOMING(changes) (EVERYONE << (((changes) + 1) / 2))
#define VOTES(x)          HAS(OUTGOING(r[x].applied) | INCOMING(r[x].applied), x)
#define QUORUM(set)       (MAJORITY((set) & OUTGOING(r[me].applied)) && MAJORITY((set) & INCOMING(r[me].applied)))

typedef Replica {
	byte epoch;
	byte lastEpoch;       /* Of the last entry in its log. */
	byte changes;         /* In its log. */
	byte applied;         /* Those that it knows to be committed. */
	byte promise;         /* What is left of it. */
	byte holder = NOBODY;
	byte votes;           /* While it stands. */
	bit  leads;
	byte lease;           /* What is left of it, or of the one that its bid would give. */
	byte accepted[NODES]  /* What is left of the last renewal that each node accepted. */
}
Replica r[NODES];

hidden byte i, j, some, agreed;
hidden byte never_two_valid_leases;

#define BINDS(candidate) (r[me].promise > 0 && r[me].holder != candidate)
#define COVERS(a, b)     (r[a].lastEpoch > r[b].lastEpoch || r[a].lastEpoch == r[b].lastEpoch && r[a].changes >= r[b].changes)
#define MAY_FOLLOW(x)    (x != me && r[x].leads && r[me].epoch <= r[x].epoch)

inline checkLeases() {
	some = 0;
	for (i : 0 .. NODES - 1) { some = some + (r[i].leads && r[i].lease > 0) }
	check(never_two_valid_leases, some <= 1)
}

inline letGo(x) {
	r[x].leads = false; r[x].votes = 0; r[x].lease = 0;
	for (j : 0 .. NODES - 1) { r[x].accepted[j] = 0 }
}

inline promiseTo(x) { letGo(me); r[me].epoch = r[x].epoch; r[me].promise = TICKS; r[me].holder = x }

/* Sets agreed to what is left of the renewals that a majority has accepted. */
inline countPromises() {
	agreed = 0;
	for (j : 1 .. TICKS) {
		some = ONE(me);
		for (i : 0 .. NODES - 1) { some = some | (r[me].accepted[i] >= j) << i }
#ifdef NO_JOINT_LEASE
		agreed = (MAJORITY(some & INCOMING(r[me].applied)) -> j : agreed)
#else
		agreed = (QUORUM(some) -> j : agreed)
#endif
	}
}

inline stand() {
	VOTES(me) && r[me].epoch < EPOCHS && !r[me].leads && !BINDS(me) ->
	r[me].epoch++;
	printf("%d stands in epoch %d, after %d changes\n", me, r[me].epoch, r[me].applied);
	r[me].votes = ONE(me); r[me].lease = TICKS
}

inline vote(c) {
	r[c].votes && r[me].epoch < r[c].epoch && !r[me].leads && !BINDS(c) && COVERS(c, me) ->
	printf("%d votes for %d\n", me, c);
	promiseTo(c);
	join(r[c].votes)
}

inline win() {
	QUORUM(r[me].votes) ->
	printf("%d leads epoch %d\n", me, r[me].epoch);
	r[me].votes = 0; r[me].leads = true; r[me].lastEpoch = r[me].epoch;
	checkLeases()
}

/* The renewal and its answer take no time. Any delay would only shorten the lease. */
inline accept(owner) {
	MAY_FOLLOW(owner) ->
	printf("%d accepts a renewal from %d\n", me, owner);
	promiseTo(owner);
	r[owner].accepted[me] = TICKS
}

/* This may revive a lease that has run out. */
inline confirm() {
	r[me].leads ->
	countPromises();
	r[me].lease = (agreed > r[me].lease -> agreed : r[me].lease);
	printf("%d has %d left of its lease\n", me, r[me].lease);
	checkLeases()
}

inline propose() {
	r[me].leads && r[me].changes == r[me].applied && r[me].changes < 2 * SWAPS ->
	r[me].changes++;
	printf("%d proposes change %d\n", me, r[me].changes)
}

/* An append is no promise. It tells of every commit but that of the last change. */
inline copy(owner) {
	MAY_FOLLOW(owner) ->
	printf("%d copies the log of %d\n", me, owner);
	letGo(me);
	r[me].epoch = r[owner].epoch; r[me].lastEpoch = r[owner].epoch; r[me].changes = r[owner].changes;
#ifndef NO_KNOWN_COMMIT
	r[me].applied = (r[me].changes > r[me].applied + 1 -> r[me].changes - 1 : r[me].applied)
#endif
}

#define COPIED(x) ((x < NODES && r[x % NODES].lastEpoch == r[me].epoch && r[x % NODES].changes > r[me].applied) << x)

inline commit() {
	r[me].leads && QUORUM(COPIED(0) | COPIED(1) | COPIED(2) | COPIED(3) | COPIED(4) | COPIED(5)) ->
	r[me].applied++;
	printf("%d commits change %d\n", me, r[me].applied);
#ifndef NO_RECOUNT
	countPromises();
	r[me].lease = (r[me].applied % 2 == 1 && agreed < r[me].lease -> agreed : r[me].lease);
#endif
	if
	:: !VOTES(me) -> letGo(me)
	:: else
	fi
}

/* From an owner's cursors, or from anyone's report. */
inline learn(from) {
	!r[me].leads && !r[me].votes && r[me].applied < r[from].applied && r[me].applied < r[me].changes ->
	r[me].applied++;
	printf("%d learns that change %d is committed\n", me, r[me].applied)
}

inline stepDown() { r[me].leads -> printf("%d lets go\n", me); letGo(me) }

inline waive() {
	r[me].promise > 0 && !r[r[me].holder].leads && !r[r[me].holder].votes ->
	printf("%d is freed by %d\n", me, r[me].holder);
	r[me].promise = 0; r[me].holder = NOBODY
}

#if NODES == 4
#define any_node(step) of_three(step) either(step(3))
#elif NODES == 5
#define any_node(step) of_three(step) either(step(3)) either(step(4))
#else
#define any_node(step) of_three(step) either(step(3)) either(step(4)) either(step(5))
#endif

active [NODES] proctype replica() {
	do
	either(stand())
	any_node(vote)
	either(win())
	any_node(accept)
	either(confirm())
	either(propose())
	any_node(copy)
	either(commit())
	any_node(learn)
	either(stepDown())
	either(waive())
	od
}

#define run_down(timer) timer = (timer > 0 -> timer - 1 : 0)

active proctype time() {
	do
	:: d_step {
		printf("a tick passes\n");
		for (i : 0 .. NODES - 1) {
			run_down(r[i].lease); run_down(r[i].promise);
			for (j : 0 .. NODES - 1) { run_down(r[i].accepted[j]) }
			r[i].holder = (r[i].promise > 0 -> r[i].holder : NOBODY);
			r[i].votes = (r[i].lease > 0 -> r[i].votes : 0)
		}
	}
	od
}
