/*
 * Promises and leases, under clocks that drift and messages that take any time.
 * It mirrors internal/core/lease/lease.go and promise.go, and their use in
 * internal/core/replica. Logs are left out, since they only ever refuse a vote. Disks
 * keep what was synced: release.pml shows that an old one is kept silent.
 *
 * In each tick of true time every clock advances by 9 or by 10, as it pleases.
 * Timers count down, so time itself needs no bound.
 */

#include "sites.pml"

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef CANDIDATES
#define CANDIDATES VOTERS /* Sites play no part here, so it does not matter which. */
#endif
#ifndef TICKS
#define TICKS 2
#endif

#define LENGTH (10 * TICKS)
#ifdef NO_MARGIN
#define LEASE LENGTH
#else
#define LEASE (LENGTH - LENGTH / 10)
#endif
#define NOBODY VOTERS

typedef Promise {
	byte left;
	byte holder = NOBODY;
	byte epoch;
	bit  earlierBoot /* The holder has restarted since. */
}

/* A bid, or the one renewal that is followed. Accepting a later renewal has the
 * same effect as accepting this one late. */
typedef Round {
	byte left;    /* Of the lease that it would give. */
	byte accepted
}

typedef Replica {
	byte    epoch;
	byte    lease; /* What is left of it. */
	bit     standing;
	bit     ahead; /* With AHEAD: it stands for the epoch after its own, and has yet to vote for itself. */
	Promise promise;
	Round   round;
	byte    said   /* The newest epoch that an earlier boot said it did not claim. */
}
Replica r[VOTERS];

byte ownerOf[EPOCHS + 1] = NOBODY; /* Its renewals may turn up at any time. */
byte restarted;                    /* The epochs whose owners have restarted. */

hidden byte i, some, step, owner;
hidden byte never_two_valid_leases;

#define OWNS(x)   (r[x].lease > 0)
#define CLAIMS(x) (OWNS(x) || r[x].standing && !r[x].ahead)
#define BID(x)    (r[x].epoch + r[x].ahead)
#define BINDS(candidate) (r[me].promise.left > 0 && (r[me].promise.holder != candidate || r[me].promise.earlierBoot))

inline checkLeases() {
	some = 0;
	for (i : 0 .. VOTERS - 1) { some = some + OWNS(i) }
	check(never_two_valid_leases, some <= 1)
}

inline give(voter, length, to, inEpoch, toEarlierBoot) {
	r[voter].promise.left = length; r[voter].promise.holder = to;
	r[voter].promise.epoch = inEpoch; r[voter].promise.earlierBoot = toEarlierBoot
}

inline letGo(x) { r[x].lease = 0; r[x].standing = false; r[x].ahead = false; r[x].round.left = 0; r[x].round.accepted = 0 }

inline beginRound() { r[me].round.left = LEASE; r[me].round.accepted = ONE(me) }

/* The answers arrive. The lease runs from when the round was sent. */
inline confirm() {
	MAJORITY(r[me].round.accepted) && !r[me].ahead ->
	printf("%d holds the lease of epoch %d\n", me, r[me].epoch);
#ifdef NO_COUNT_FROM_SENDING
	r[me].round.left = LEASE;
#endif
	ownerOf[r[me].epoch] = me;
	r[me].lease = r[me].round.left;
	r[me].standing = false; r[me].round.left = 0; r[me].round.accepted = 0;
	checkLeases()
}

inline stand() {
	me < CANDIDATES && r[me].epoch < EPOCHS && !OWNS(me) && !BINDS(me) ->
	r[me].epoch++;
	printf("%d stands in epoch %d\n", me, r[me].epoch);
	r[me].standing = true;
	r[me].ahead = false;
	beginRound()
}

/* It asks for votes while its own promise still binds it. The lease will run from now. */
inline bidAhead() {
	me < CANDIDATES && r[me].epoch < EPOCHS && !OWNS(me) && !r[me].standing ->
	printf("%d asks for votes in epoch %d\n", me, r[me].epoch + 1);
	r[me].standing = true;
	r[me].ahead = true;
	beginRound()
}

#ifdef NO_OWN_PROMISE
#define FREE true
#else
#define FREE !BINDS(me)
#endif

inline standOnBid() {
	r[me].ahead && FREE ->
	r[me].epoch++;
	printf("%d stands in epoch %d\n", me, r[me].epoch);
	r[me].ahead = false
}

inline vote(c) {
	c != me && r[c].standing && r[me].epoch < BID(c) && !OWNS(me) && !BINDS(c) ->
	printf("%d votes for %d\n", me, c);
	letGo(me);
	r[me].epoch = BID(c);
#ifndef NO_VOTE_PROMISE
	give(me, LENGTH, c, BID(c), false);
#endif
	join(r[c].round.accepted)
}

inline renew() { OWNS(me) && r[me].round.left == 0 -> beginRound() }

inline accept(e) {
	e <= EPOCHS && ownerOf[e] != NOBODY && ownerOf[e] != me && r[me].epoch <= e ->
	printf("%d accepts a renewal of epoch %d\n", me, e);
	letGo(me);
	r[me].epoch = e;
	owner = ownerOf[e];
	give(me, LENGTH, owner, e, HAS(restarted, e));
	if
	:: r[owner].epoch == e && OWNS(owner) && r[owner].round.left > 0 -> join(r[owner].round.accepted)
	:: else
	fi
}

/* A handover, a bid that timed out, or any other reason to step down. */
inline stepDown() { CLAIMS(me) -> printf("%d lets go\n", me); letGo(me) }

/* A report from the holder arrives. Within one boot a newer report waives all
 * that an older one would, so only the newest is needed. */
#define HOLDER r[me].promise.holder
#ifdef NO_CLAIMS
#define WAIVES_NOW (r[HOLDER].epoch >= r[me].promise.epoch)
#else
#define WAIVES_NOW (r[HOLDER].epoch - CLAIMS(HOLDER) >= r[me].promise.epoch)
#endif
#ifdef NO_SAME_BOOT
#define WAIVED (WAIVES_NOW || r[HOLDER].said >= r[me].promise.epoch)
#else
#define WAIVED (WAIVES_NOW || r[me].promise.earlierBoot)
#endif

inline waive() {
	HOLDER != NOBODY && WAIVED ->
	printf("%d is freed by %d\n", me, HOLDER);
	give(me, 0, NOBODY, 0, false)
}

/* A report does not wait for the disk, so the last may tell of an epoch that
 * the next boot does not remember. */
inline restart() {
	printf("%d restarts\n", me);
	letGo(me);
#ifdef NO_SAME_BOOT
	r[me].said = r[me].epoch + 1;
#endif
	for (i : 0 .. VOTERS - 1) { r[i].promise.earlierBoot = r[i].promise.earlierBoot || r[i].promise.holder == me }
	for (i : 1 .. EPOCHS) { restarted = restarted | (ownerOf[i] == me) << i }
#ifdef NO_BOOT_PROMISE
	give(me, 0, NOBODY, 0, false)
#else
	give(me, LENGTH, NOBODY, 0, false)
#endif
}

active [VOTERS] proctype replica() {
	do
	either(stand())
#ifdef AHEAD
	either(bidAhead())
	either(standOnBid())
#endif
	any_voter(vote)
	either(renew())
	either(confirm())
	either(accept(1)) either(accept(2)) either(accept(3))
	either(stepDown())
	either(waive())
	either(restart())
	od
}

#define run_down(timer) timer = (timer > step -> timer - step : 0)

active proctype time() {
	byte fast; /* The clocks that advance by 10 in this tick. */
	do
	:: atomic {
		select (fast : 0 .. EVERYONE);
		d_step {
			printf("a tick passes, with fast clocks %d\n", fast);
			for (i : 0 .. VOTERS - 1) {
				step = 9 + HAS(fast, i);
				run_down(r[i].lease); run_down(r[i].round.left); run_down(r[i].promise.left);
				if
				:: (r[i].standing -> r[i].round.left : r[i].lease) == 0 -> letGo(i)
				:: else -> r[i].round.accepted = (r[i].round.left > 0 -> r[i].round.accepted : 0)
				fi;
				if
				:: r[i].promise.left == 0 -> give(i, 0, NOBODY, 0, false)
				:: else
				fi
			}
			fast = 0
		}
	}
	od
}
