/*
 * Copies of the registry, through recoveries that accept loss. It mirrors rival.go in
 * internal/core/node, and Rivals and NextToMerge in internal/core/registry.
 *
 * Two nodes each have a copy, and a replica of the log. Either may be down, and is then named by
 * any recovery. A recovery goes on from the log of a node that was told, or from an empty one. There
 * are two tokens, room for one tombstone, and a third node that may be removed. It is a
 * voter for as long as the log lacks its removal.
 */

#include "sites.pml"

#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#ifndef CHANGES
#define CHANGES 2
#endif

typedef Registry {
	byte era, position; /* Its stamp. */
	byte eras;
	byte tokens, tombstone;
	byte passed;        /* The tokens whose creation is in its past. */
	bit removed;
	byte revoked        /* All that it has revoked. No rule may look at this. */
}

#define OWN(n)  (n)
#define LOG(n)  (2 + (n))
#define KEPT(n) (4 + (n)) /* Its own copy, when it was told. */
#define PEER(n) (6 + (n)) /* The other's, if that was a rival. */
#define EMPTY   8
#define STANDS  LOG(owner)

Registry r[9];
byte notedIn[4];       /* By log and node: the era of the last note that gave the node up. */
byte logEra[2];
byte heard[2];         /* The eras of the logs that were up, when the node was told. */
#define NOTE(log, n) notedIn[2 * (log) + (n)]

byte up, told, keeps, names, recorded;
byte givenUp;          /* By the recovery that stands. No rule may look at this. */
bit readmitted;        /* The third node was back in service before this command. No rule may look at this. */
byte drawn = 1, created = 1, commands, changes;
bit owner, stopped;

hidden byte revocations_stay, only_revoked_tokens_go, no_voter_is_removed, the_given_up_merge_nothing;
hidden byte gone;

#define other (1 - me)
#define READS (HAS(up, me) && HAS(up, owner) && !stopped)

#define NEWER(a, b) (r[a].era > r[b].era || r[a].era == r[b].era && r[a].position > r[b].position)

/* The tokens that a accepts, and that b knows to be revoked. */
#if defined(NO_CREATED)
#define REVIVES(a, b) (r[a].tokens & r[b].tombstone)
#elif defined(NO_SPARING)
#define REVIVES(a, b) (r[b].tombstone -> r[a].tokens & ~r[b].tokens : 0)
#else
#define REVIVES(a, b) (r[a].tokens & (r[b].tombstone | r[b].passed & ~r[b].tokens))
#endif

#define PARTED(a, b)   (r[a].eras && r[b].era && !HAS(r[a].eras, r[b].era))
#define OUTDOES(a, b)  (NEWER(a, b) && (REVIVES(a, b) || PARTED(a, b) || r[b].removed && !r[a].removed))
#define RIVALS(a, b)   (OUTDOES(a, b) || OUTDOES(b, a))
#define LACKS(a, kept) (RIVALS(a, kept) && (REVIVES(a, kept) || r[kept].removed && !r[a].removed))
#define OWES(a)        (LACKS(a, KEPT(me)) || LACKS(a, PEER(me)))

/* b has been changed in a later era than a, and has the node that a has removed. See WithoutLostRemovals. */
#define LOST_REMOVAL(a, b) (r[a].removed && !r[b].removed && r[b].era > r[a].era && !PARTED(b, a))
#define SAME(a, b)         (!NEWER(a, b) && !NEWER(b, a))

#if defined(NO_DOUBT)
#define DOUBTS false
#elif defined(NO_DOUBT_ONCE_BEGUN)
#define DOUBTS (HAS(names, me) && NEWER(OWN(other), OWN(me)) && r[OWN(other)].removed && !r[OWN(me)].removed)
#else
#define DOUBTS (HAS(names, me) && NEWER(OWN(other), OWN(me)) && (!stopped || r[OWN(other)].removed && !r[OWN(me)].removed))
#endif

#define PREDATES(era) ((era) && !HAS(r[KEPT(me)].eras | r[PEER(me)].eras | heard[me], era))
#ifdef NO_DROPPING
#define DROPS false
#else
#define DROPS (HAS(keeps, me) && PREDATES(NOTE(owner, me)))
#endif

#ifdef NO_FIRST_CHANGE
#define NOTE_DUE (!HAS(recorded, me) && HAS(names, me))
#else
#define NOTE_DUE (!HAS(recorded, me) && (HAS(names, me) || OWES(OWN(me))))
#endif

/* See amender.peerKnowsMore. */
#define AWAITS_PEER (HAS(up, other) && NEWER(OWN(other), STANDS) && NEWER(OWN(other), OWN(me)) && !RIVALS(OWN(other), OWN(me)) && !DOUBTS)
#define RESTORES    (NEWER(OWN(me), STANDS) && !RIVALS(OWN(me), STANDS))
#ifdef NO_AWAITING_OWNER
#define AWAITS_OWNER false
#else
#define AWAITS_OWNER (RESTORES && !HAS(keeps, me) && (r[OWN(owner)].era != r[OWN(me)].era || NEWER(OWN(me), OWN(owner))))
#endif

/* See registrar.awaitsNote. It holds back any node that was named. Here it holds back only one with copies, so that AWAITS_OWNER is checked too. */
#ifdef NO_AWAITING_NOTE
#define AWAITS_NOTE false
#else
#define AWAITS_NOTE (me != owner && HAS(keeps, me) && HAS(names & ~recorded, owner))
#endif
#define WRITES      (READS && !DROPS && !AWAITS_PEER && !AWAITS_OWNER && !AWAITS_NOTE)

byte era; /* That of the log that stands. */

inline assign(to, from) {
	r[to].era = r[from].era; r[to].position = r[from].position; r[to].eras = r[from].eras;
	r[to].tokens = r[from].tokens; r[to].tombstone = r[from].tombstone; r[to].passed = r[from].passed;
	r[to].removed = r[from].removed; r[to].revoked = r[from].revoked
}

inline forget() {
	assign(KEPT(me), EMPTY);
	assign(PEER(me), EMPTY);
	heard[me] = 0;
	leave(keeps); leave(names); leave(recorded)
}

inline revoke(set) {
	r[STANDS].tokens = r[STANDS].tokens & ~(set);
	r[STANDS].revoked = r[STANDS].revoked | (set);
	r[STANDS].tombstone = ((set) == 3 -> 2 : ((set) -> (set) : r[STANDS].tombstone))
}

inline merge(kept) {
	if
	:: LACKS(STANDS, kept) ->
		printf("%d merges\n", me);
		check(the_given_up_merge_nothing, !HAS(givenUp, me));
		gone = REVIVES(STANDS, kept);
		check(only_revoked_tokens_go, WITHIN(gone, r[kept].revoked));
		revoke(gone);
		check(no_voter_is_removed, !readmitted || r[STANDS].removed || !r[kept].removed);
		r[STANDS].removed = r[STANDS].removed | r[kept].removed
	:: else
	fi
}

/* Every write begins with what must be restored or merged. */
inline write() {
	if
	:: RESTORES ->
		check(no_voter_is_removed, !HAS(givenUp, me) || !r[OWN(me)].removed || r[OWN(owner)].removed || r[STANDS].removed);
		gone = r[STANDS].tokens & ~r[OWN(me)].tokens;
		revoke(gone);
		r[STANDS].tokens = r[OWN(me)].tokens;
		r[STANDS].passed = r[STANDS].passed | r[OWN(me)].passed;
		r[STANDS].revoked = r[STANDS].revoked | r[OWN(me)].revoked;
		r[STANDS].removed = r[STANDS].removed | r[OWN(me)].removed;
		r[STANDS].eras = r[STANDS].eras | ONE(r[OWN(me)].era) & ~1
	:: else
	fi;
	merge(KEPT(me));
	merge(PEER(me));
	r[STANDS].era = era;
	r[STANDS].position++;
	r[STANDS].eras = r[STANDS].eras | ONE(era) & ~1
}

inline read() {
	if
	:: !OWES(STANDS) && (NEWER(STANDS, OWN(me)) || RIVALS(OWN(me), STANDS)) ->
		printf("%d takes the log's\n", me);
		assign(OWN(me), STANDS)
	:: else
	fi
}

inline change(what) {
	if
	:: WRITES && changes < CHANGES ->
		printf("%d makes change %d\n", me, what);
		changes++;
		write();
		if
		:: what == 0 && !HAS(created, 1) ->
			created = 3;
			r[STANDS].tokens = r[STANDS].tokens | 2;
			r[STANDS].passed = r[STANDS].passed | 2
		:: what == 1 || what == 2 -> gone = r[STANDS].tokens & what; revoke(gone)
		:: what == 3 -> r[STANDS].removed = 1
		:: what == 4 -> r[STANDS].tombstone = 4 /* That of some other token. */
		:: else
		fi;
		read()
	:: else
	fi
}

/* One round of mergeKept, or with nothing kept a confirmation. */
inline settle() {
	if
	:: READS && DROPS -> printf("%d drops its copies\n", me); forget()
	:: WRITES && NOTE_DUE ->
		printf("%d notes the recovery\n", me);
		write();
		NOTE(owner, other) = (HAS(names, me) -> era : NOTE(owner, other));
		join(recorded);
		read()
	:: WRITES && !NOTE_DUE && OWES(STANDS) -> write(); read()
	:: READS && !DROPS && !NOTE_DUE && !OWES(STANDS) ->
		read();
		check(revocations_stay, (r[OWN(me)].tokens & (r[KEPT(me)].revoked | r[PEER(me)].revoked)) == 0);
		forget()
	:: else
	fi
}

inline hear() {
	if
	:: up == 3 && NEWER(OWN(other), OWN(me)) && !RIVALS(OWN(other), OWN(me)) && !DOUBTS && !OWES(OWN(other)) ->
		printf("%d takes the other's copy\n", me);
		check(no_voter_is_removed, !HAS(givenUp, other) || !r[OWN(other)].removed || r[OWN(me)].removed || r[STANDS].removed);
		check(the_given_up_merge_nothing, !HAS(givenUp, other) || !NEWER(OWN(other), STANDS));
		assign(OWN(me), OWN(other))
	:: else
	fi
}

inline replicate() {
	if
	:: READS && me != owner ->
		assign(LOG(me), STANDS);
		logEra[me] = era;
		NOTE(me, 0) = NOTE(owner, 0);
		NOTE(me, 1) = NOTE(owner, 1)
	:: else
	fi
}

#ifdef NO_LOST_REMOVALS
#define FORGETS(a, b) false
#else
#define FORGETS(a, b) LOST_REMOVAL(a, b)
#endif

inline keep(n) {
	if
	:: HAS(up, n) ->
		if
		:: up == 3 && RIVALS(OWN(0), OWN(1)) && !(HAS(keeps, n) && SAME(PEER(n), OWN(1 - n)) && r[PEER(n)].position) ->
			assign(PEER(n), OWN(1 - n));
			r[PEER(n)].removed = r[PEER(n)].removed && !FORGETS(OWN(1 - n), OWN(n))
		:: else
		fi;
#ifndef NO_HEARD
		heard[n] = heard[n] | HAS(up, 0) << logEra[0] | HAS(up, 1) << logEra[1];
#endif
		if
		:: HAS(keeps, n) && SAME(KEPT(n), OWN(n))
		:: else ->
			assign(KEPT(n), OWN(n));
			r[KEPT(n)].removed = r[KEPT(n)].removed && !(up == 3 && FORGETS(OWN(n), OWN(1 - n)))
		fi
	:: else
	fi
}

/* The log has no owner, and an operator tells the nodes that are up. No election need follow. */
inline command() {
	if
	:: HAS(up, me) && commands < RECOVERIES ->
		printf("the nodes %d are told to recover\n", up);
		commands++;
		stopped = 1;
		readmitted = up == 3 && !keeps && (LOST_REMOVAL(OWN(0), OWN(1)) || LOST_REMOVAL(OWN(1), OWN(0)));
		keep(0);
		keep(1);
		told = up;
		keeps = keeps | up;
		recorded = recorded & ~up;
		givenUp = 0;
#ifndef NO_NOTE
		names = (up == 3 -> 0 : names | up)
#endif
	:: else
	fi
}

/* It draws any era beyond those of its log and of the copies that it has kept. */
inline elect(drawing, wiped) {
	if
	:: stopped && HAS(up & told, me) && drawing <= RECOVERIES && !HAS(drawn, drawing) &&
	   drawing > r[KEPT(me)].era && drawing > r[PEER(me)].era && (wiped || drawing > logEra[me]) ->
		printf("%d recovers in era %d, from an empty log: %d\n", me, drawing, wiped);
		if
		:: wiped -> assign(LOG(me), EMPTY); r[LOG(me)].tokens = 1; r[LOG(me)].passed = 1; NOTE(me, 0) = 0; NOTE(me, 1) = 0
		:: else
		fi;
		drawn = drawn | ONE(drawing);
		era = drawing;
		logEra[me] = era;
		owner = me;
		stopped = 0;
		givenUp = 3 & ~told;
		told = 0
	:: else
	fi
}

active [2] proctype node() {
	d_step { r[OWN(me)].tokens = 1; r[OWN(me)].passed = 1; assign(LOG(me), OWN(me)); join(up) }
	do
	either(up = up ^ ONE(me); printf("the nodes %d are up\n", up))
	either(change(0)) either(change(1)) either(change(2)) either(change(3)) either(change(4))
	either(settle())
	either(hear())
	either(replicate())
	either(command())
	either(elect(1, 0)) either(elect(2, 0)) either(elect(3, 0))
	either(elect(1, 1)) either(elect(2, 1)) either(elect(3, 1))
	od
}
