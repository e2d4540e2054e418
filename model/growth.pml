/*
 * Leases that grow, and that lapse and come back. lease.pml covers the rest: bids,
 * waivers and the promise at boot, with leases of one length.
 *
 * A restarted voter has forgotten a promise that may have been long, and its promise at
 * boot is only short. So this model leaves that promise out, and has vouching instead: the
 * voter is silent until it has accepted a renewal that was begun after its boot.
 */

#include "sites.pml"

#ifndef EPOCHS
#define EPOCHS 2
#endif

#define SHORT  10
#define LONG   30
#define NOBODY VOTERS
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Round {
	byte length;   /* Of the promise that it asks for. */
	byte left;     /* Of the lease that it would give. */
	byte accepted;
	byte boots     /* The voters that have not restarted since it began. */
}

typedef Replica {
	byte  epoch;
	byte  lease;   /* What is left of it. */
	byte  asked;   /* What is left of the newest round's promise, by the owner's clock. */
	bit   leads;   /* With or without a lease. */
	bit   standing;
	bit   suspect;
	byte  promise; /* What is left of it. */
	byte  holder = NOBODY;
	Round round
}
Replica r[VOTERS];

byte ownerOf[EPOCHS + 1] = NOBODY; /* Its old renewals may turn up at any time. */

hidden byte i, some, step, owner, length;
hidden byte never_two_valid_leases;

#define BINDS(candidate) (r[me].promise > 0 && r[me].holder != candidate)

inline endRound(x) { r[x].round.length = 0; r[x].round.left = 0; r[x].round.accepted = 0; r[x].round.boots = 0 }
inline letGo(x) { r[x].lease = 0; r[x].asked = 0; r[x].leads = false; r[x].standing = false; endRound(x) }

inline beginRound(wanted) {
#ifdef NO_SLOW_SHRINK
	r[me].asked = wanted;
#else
	r[me].asked = MAX(wanted, r[me].asked);
#endif
	r[me].round.length = r[me].asked;
	r[me].round.left = r[me].asked - (r[me].asked + 9) / 10;
	r[me].round.accepted = ONE(me); r[me].round.boots = EVERYONE
}

inline stand() {
	r[me].epoch < EPOCHS && !r[me].leads && !r[me].suspect && !BINDS(me) ->
	r[me].epoch++;
	printf("%d stands in epoch %d\n", me, r[me].epoch);
	r[me].standing = true;
	beginRound(SHORT)
}

inline vote(c) {
	r[c].standing && r[me].epoch < r[c].epoch && !r[me].leads && !r[me].suspect && !BINDS(c) ->
	printf("%d votes for %d\n", me, c);
	letGo(me);
	r[me].epoch = r[c].epoch; r[me].promise = SHORT; r[me].holder = c;
	join(r[c].round.accepted)
}

/* An owner goes on renewing after its lease has lapsed. */
inline renew(wanted) { r[me].leads -> printf("%d asks for %d\n", me, wanted); beginRound(wanted) }

inline confirm() {
	MAJORITY(r[me].round.accepted) ->
	printf("%d holds the lease of epoch %d\n", me, r[me].epoch);
	ownerOf[r[me].epoch] = me;
	r[me].lease = MAX(r[me].lease, r[me].round.left);
	r[me].leads = true; r[me].standing = false;
	endRound(me);
	some = 0;
	for (i : 0 .. VOTERS - 1) { some = some + (r[i].lease > 0) }
	check(never_two_valid_leases, some <= 1)
}

#ifdef NO_NEWEST_EPOCH
#define FOLLOWS(e) true
#else
#define FOLLOWS(e) (r[me].epoch <= e)
#endif

/* The renewal is the newest, or an old one, which at worst was short. */
inline accept(e) {
	e <= EPOCHS && ownerOf[e] != NOBODY && ownerOf[e] != me && FOLLOWS(e) ->
	letGo(me);
	r[me].epoch = e;
	owner = ownerOf[e];
	if
	:: r[owner].epoch == e && r[owner].leads && HAS(r[owner].round.boots, me) ->
		length = r[owner].round.length; r[me].suspect = false;
		join(r[owner].round.accepted)
	:: length = SHORT
	fi;
	printf("%d accepts a renewal of epoch %d, for %d\n", me, e, length);
#ifndef NO_EXTEND
	length = (r[me].holder == owner -> MAX(length, r[me].promise) : length);
#endif
	r[me].promise = length; r[me].holder = owner
}

inline stepDown() { r[me].leads || r[me].standing -> printf("%d lets go\n", me); letGo(me) }

inline restart() {
	printf("%d restarts\n", me);
	letGo(me);
	for (i : 0 .. VOTERS - 1) { r[i].round.boots = r[i].round.boots & ~ONE(me) }
#ifdef NO_VOUCHING
	r[me].promise = SHORT;
#else
	r[me].promise = 0; r[me].suspect = true;
#endif
	r[me].holder = NOBODY
}

active [VOTERS] proctype replica() {
	do
	either(stand())
	any_voter(vote)
	either(renew(SHORT)) either(renew(LONG))
	either(confirm())
	either(accept(1)) either(accept(2))
	either(stepDown())
	either(restart())
	od
}

#define run_down(timer) timer = (timer > step -> timer - step : 0)

active proctype time() {
	byte fast; /* The clocks that advance by 10 in this tick. The others advance by 9. */
	do
	:: atomic {
		select (fast : 0 .. EVERYONE);
		d_step {
			printf("a tick passes, with fast clocks %d\n", fast);
			for (i : 0 .. VOTERS - 1) {
				step = 9 + HAS(fast, i);
				run_down(r[i].lease); run_down(r[i].asked); run_down(r[i].round.left); run_down(r[i].promise);
				r[i].holder = (r[i].promise > 0 -> r[i].holder : NOBODY);
				if
				:: r[i].round.left == 0 && r[i].standing -> letGo(i)
				:: r[i].round.left == 0 && !r[i].standing -> endRound(i)
				:: else
				fi
			}
			fast = 0
		}
	}
	od
}
