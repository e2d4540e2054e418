/*
 * Two ledgers that use the same epochs, and a replica that meets both. It mirrors
 * landmarks.go in internal/core/shard.
 *
 * The other models show that no covered fault starts a second ledger. Here one may start at any
 * time, from any part of the first, as if its nodes had all come back on old disks. Each ledger
 * is just the log of its present owner, and commits when it likes. The replica follows either
 * owner at any time, and may restart on any disk that it could have had.
 */

#include "sites.pml"

#ifndef LENGTH
#define LENGTH 4
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif

#define REPLICA 2 /* Logs 0 and 1 are the ledgers'. */
#define AT(who, i) entry[(who) * (LENGTH + 1) + (i)]

/* An entry is its epoch, the ledger that wrote it, and whether it is a landmark. Raft sees only the first. */
#define ENTRY(epoch, ledger, landmark) ((epoch) * 4 + (ledger) * 2 + (landmark))
#define EPOCH(e) ((e) / 4)
#ifdef NO_RANDOM_NUMBER
#define LANDMARK(e) ((e) % 2)
#else
#define LANDMARK(e) ((e) % 2 -> (e) % 4 : 0)
#endif

#define HOLDS(g, i) ((i) <= last[REPLICA] && EPOCH(AT(REPLICA, i)) == EPOCH(AT(g, i)))
#define MAX(a, b)   ((a) > (b) -> (a) : (b))
#define MIN(a, b)   ((a) < (b) -> (a) : (b))

byte entry[3 * (LENGTH + 1)];
byte last[3], committed[3];
byte epoch[3];    /* Zero for a ledger that has not begun. */
byte founded[2];  /* The ledger's first grant. Until that commits, nobody is vouched for in it. */
byte compared[2]; /* The owner has the replica's word up to here. */
byte followed;    /* The ledger whose owner the replica last heard in this boot, as a set. */
bool stopped;

hidden byte i, same, shownUntil, differ, mixed;
hidden byte no_two_ledgers_are_joined, only_another_ledger_stops_it;

inline cut(who, end) {
	for (i : end + 1 .. LENGTH) {
		AT(who, i) = 0
	}
	last[who] = end;
	committed[who] = MIN(committed[who], end)
}

inline write(g, landmark) {
	last[g]++;
	AT(g, last[g]) = ENTRY(epoch[g], g, landmark)
}

#ifdef NO_LANDMARKS
#define IS_LANDMARK(byEveryone) 0
#elif defined(NO_LATER_LANDMARKS)
#define IS_LANDMARK(byEveryone) (last[g] == 0)
#else
#define IS_LANDMARK(byEveryone) (byEveryone)
#endif

/* The winner has what is committed, and perhaps more. */
inline grant(g, end, next, byEveryone) {
	printf("ledger %d begins epoch %d after entry %d; by everyone: %d\n", g, next, end, byEveryone);
	cut(g, end);
	epoch[g] = next;
	compared[g] = 0;
	same = IS_LANDMARK(byEveryone);
	write(g, same);
	founded[g] = (founded[g] == 0 || founded[g] > committed[g] -> last[g] : founded[g])
}

inline elect(g, end, byEveryone) {
	if
	:: epoch[g] > 0 && epoch[g] < EPOCHS && committed[g] <= end && end <= last[g] && end < LENGTH &&
	   (byEveryone || committed[g] >= founded[g]) ->
		grant(g, end, epoch[g] + 1, byEveryone)
	:: else
	fi
}

/* Every boot is suspect, so a ledger begins with an election by everyone. */
inline begin(g, end) {
	if
	:: epoch[g] == 0 && (g == 0 || epoch[0] > 0) && end <= last[0] && end < LENGTH && EPOCH(AT(0, end)) < EPOCHS ->
		for (i : 1 .. end) {
			AT(g, i) = AT(0, i)
		}
		last[g] = end;
		differ = EPOCH(AT(g, end)) + 1;
		grant(g, end, differ, true)
	:: else
	fi
}

inline decide(g) {
	if
	:: epoch[g] > 0 && last[g] < LENGTH -> printf("ledger %d decides a bet\n", g); write(g, 0)
	:: else
	fi
}

#ifdef NO_DENYING /* Only two landmarks at one index would differ. */
#define BOTH_KNOW(g, i) (LANDMARK(AT(REPLICA, i)) && LANDMARK(AT(g, i)))
#else
#define BOTH_KNOW(g, i) true
#endif
#define DIFFER(g, i) (BOTH_KNOW(g, i) && LANDMARK(AT(REPLICA, i)) != LANDMARK(AT(g, i)))

/* The owner shows its landmarks until the replica has acknowledged its grant, and so all of them. */
inline mustRecognise(g, prev) {
	differ = false; shownUntil = 0;
	for (i : 1 .. last[g]) {
#ifdef NO_SHOWING_TO_GRANT
		shownUntil = (LANDMARK(AT(g, i)) -> i : shownUntil)
#else
		shownUntil = (EPOCH(AT(g, i)) > EPOCH(AT(g, i - 1)) -> i : shownUntil)
#endif
	}
	same = committed[REPLICA];
#ifndef NO_UNCOMMITTED
	same = (HOLDS(g, prev) -> MAX(same, prev) : same);
#endif
#ifndef NO_OVERLAP
	same = (prev < last[g] && HOLDS(g, prev + 1) -> MAX(same, prev + 1) : same);
#endif
	for (i : 1 .. last[g]) {
		differ = differ || compared[g] < shownUntil && i <= same && DIFFER(g, i)
	}
}

/* Sets mixed if the replica's log is not the owner's, up to the entry same. */
inline audit(g) {
	mixed = false;
	for (i : 1 .. same) {
		mixed = mixed || AT(REPLICA, i) != AT(g, i)
	}
}

/* A replica crashes if it hears two owners of one epoch. Here it drops the message, and may restart at any time. */
#ifdef NO_ONE_OWNER
#define SECOND_OWNER(g) false
#else
#define SECOND_OWNER(g) (epoch[g] == epoch[REPLICA] && HAS(followed, 1 - g))
#endif

/* An append of the entry after prev, if there is one, and its acknowledgement. Raft keeps an entry that it takes to be the same. */
inline append(g, prev) {
	if
	:: epoch[g] > 0 && epoch[g] >= epoch[REPLICA] && prev <= last[g] && !SECOND_OWNER(g) ->
		printf("ledger %d sends what follows entry %d\n", g, prev);
		followed = ONE(g);
		epoch[REPLICA] = epoch[g];
		mustRecognise(g, prev);
		same = MIN(prev + 1, last[g]);
		if
		:: differ || same <= committed[REPLICA] && !HOLDS(g, same) ->
			same = MIN(last[g], last[REPLICA]);
			audit(g);
			check(only_another_ledger_stops_it, mixed && epoch[1] > 0);
			stopped = true
		:: else ->
			if
			:: HOLDS(g, prev) ->
				if
				:: !HOLDS(g, same) -> cut(REPLICA, prev); last[REPLICA] = same; AT(REPLICA, same) = AT(g, same)
				:: else
				fi;
				audit(g);
				check(no_two_ledgers_are_joined, !mixed);
				committed[REPLICA] = MAX(committed[REPLICA], MIN(committed[g], same));
				compared[g] = MAX(compared[g], same)
			:: else
			fi
		fi
	:: else
	fi
}

/* A vote is the first acknowledgement of a log that ends on the winner's, but it shows no comparison. */
inline vote(g) {
#ifdef NO_REAL_ACK
	if
	:: last[REPLICA] < last[g] && HOLDS(g, last[REPLICA]) -> compared[g] = MAX(compared[g], last[REPLICA])
	:: else
	fi
#else
	skip
#endif
}

/* The disk is an earlier one of its own, or was copied from a node of either ledger. It may have lost the commit index. */
inline restart(from, end) {
	if
	:: end <= last[from] ->
		printf("the replica restarts with %d entries of log %d\n", end, from);
		for (i : 1 .. end) {
			AT(REPLICA, i) = AT(from, i)
		}
		cut(REPLICA, end);
		committed[REPLICA] = 0;
		followed = 0;
		epoch[REPLICA] = EPOCH(AT(REPLICA, end));
#ifndef NO_NEW_BOOT
		compared[0] = 0; compared[1] = 0
#endif
	:: else
	fi
}

active proctype ledgers() {
	byte g, n;
	do
	:: stopped -> break
	:: atomic {
		!stopped;
		select (g : 0 .. 1);
		select (n : 0 .. LENGTH);
		if
		either(begin(g, n))
		either(elect(g, n, false))
		either(elect(g, n, true))
		either(decide(g))
		either(committed[g] = last[g])
		either(append(g, n))
		either(vote(g))
		either(restart(g, n))
		either(restart(REPLICA, n))
		fi;
		g = 0; n = 0
	}
	od
}
