/*
 * A recovery that chooses new voters. It mirrors reseat.go in internal/core/shard, and
 * SpeakForCluster in internal/core/lease/mandate.go.
 *
 * Each region has a spare node. Disks have gone bad in any way, so nobody knows which
 * nodes are the voters: any choice of them may go on with the old ledger at any time, if
 * most of it is vouched for, or by a recovery of its own. That includes nodes which the
 * operator has given up. The candidate may stall for ever between any two steps, as if
 * it had died. Any node may restart, and the operator may run the command again much later.
 *
 * The command has said how much of the log remains. Either every node has that much, or
 * only the candidate and one other do, and each may lose it. See Permission.KeepsLess.
 */

#include "sites.pml"

#define NODES      (VOTERS + 2)
#define CLUSTER    (ONE(NODES) - 1)
#define IN_NORTH   (NORTH | ONE(VOTERS))
#define IN_SOUTH   (SOUTH | ONE(VOTERS + 1))
#define SEATS(set) (COUNT((set) & IN_NORTH) == COPIES && COUNT((set) & IN_SOUTH) == COPIES && ((set) & WITNESS))
#define AT_MOST(n, limit) ((n) < (limit) -> (n) : (limit))
#define FILLS(set) (AT_MOST(COUNT((set) & IN_NORTH), COPIES) + AT_MOST(COUNT((set) & IN_SOUTH), COPIES) + COUNT((set) & WITNESS))

#define CANDIDATE 0

byte vouched = CLUSTER; /* In the old ledger. */
byte ahead;             /* Holds a committed entry that the candidate lacks. */
byte votes;
byte forgot;            /* Has voted, and would now help the old voters all the same. */
byte counted = CLUSTER; /* Has as much of the log as the command said would remain. */
bool reseated;
byte movedOn;           /* Holds an entry that the new voters have committed. */

hidden byte one_ledger, keeps_what_it_said;

/* The winner has the latest log of those that vote. */
#ifdef NO_KEPT /* It only waits for a node that has more. */
#define MAY_WIN(voters) (((voters) & counted) || counted == 0)
#else
#define MAY_WIN(voters) ((voters) & counted)
#endif

inline loseLog(n) {
	counted = (counted == CLUSTER -> counted : counted & ~ONE(n))
}

/* Some voters elect an owner, or have one, and commit an entry. It may vouch for any other node. */
inline goOn(voters, holders, vouchee) {
	if
	:: SEATS(voters) && WITHIN(holders, voters & vouched & ~ONE(CANDIDATE)) && MAJORITY(holders) ->
		printf("%d of the voters %d commit an entry\n", holders, voters);
		check(one_ledger, !reseated);
		ahead = ahead | holders;
		vouched = vouched | ONE(vouchee)
	:: else
	fi
}

/* The permission lets any voters recover their own log too, vouched for or not. See election.superseded. */
#ifdef NO_SUPERSEDING
#define WOULD_RECOVER CLUSTER
#else
#define WOULD_RECOVER ((CLUSTER & ~votes) | forgot)
#endif

/* A voter forgets its vote, but also the permission, which the command does not repeat to a node that has restarted. */
inline restart(n) {
#ifdef NO_OWN_PERMISSION
	forgot = forgot | (votes & ONE(n))
#else
	skip
#endif
}

inline recoverAmong(voters, holders) {
	if
	:: SEATS(voters) && WITHIN(holders, voters & WOULD_RECOVER & ~ONE(CANDIDATE)) && MAJORITY(holders) && MAY_WIN(holders) ->
		printf("%d of the voters %d recover\n", holders, voters);
		check(keeps_what_it_said, (holders & counted) != 0);
		check(one_ledger, !reseated);
		ahead = ahead | holders;
		vouched = vouched | holders
	:: else
	fi
}

#ifdef NO_COVERING
#define MAY_VOTE(n) true
#else
#define MAY_VOTE(n) !HAS(ahead, n)
#endif

inline vote(n) {
	if
	:: MAY_VOTE(n) && !HAS(votes, n) ->
		printf("%d votes\n", n);
#ifndef NO_STARTING_OVER
		vouched = vouched & ~ONE(n);
#endif
		votes = votes | ONE(n)
	:: else
	fi
}

#ifdef NO_SPEAKING_FOR_ALL /* Most of the new voters would do. */
#define MANDATE(seats) MAJORITY(votes & (seats))
#else
#define MANDATE(seats) (FILLS(CLUSTER & ~votes) <= COPIES)
#endif

inline win(seats) {
	if
	:: SEATS(seats) && HAS(seats & votes, CANDIDATE) && MANDATE(seats) && MAY_WIN(ONE(CANDIDATE)) ->
		printf("the new voters are %d\n", seats);
		check(keeps_what_it_said, HAS(counted, CANDIDATE));
		check(one_ledger, ahead == 0 && MAJORITY(votes & seats));
		reseated = true
	:: else
	fi
}

/* The new voters, or any that they have since swapped in, commit an entry. */
inline moveOn(voters, holders) {
	if
	:: reseated && movedOn == 0 && WITHIN(holders, voters) && MAJORITY(holders) ->
		printf("%d of the new voters %d commit an entry\n", holders, voters);
		movedOn = holders
	:: else
	fi
}

/* A later command ends all superseding. Only its survey then keeps the old voters from a
 * ledger of their own, unless a node that answers has the new one. See checkSilentAreFew. */
#ifdef NO_FEW_SILENT
#define FEW_SILENT(answering) true
#else
#define FEW_SILENT(answering) (FILLS(CLUSTER & ~(answering)) <= COPIES)
#endif

inline recoverLater(answering) {
	if
	:: MAJORITY(answering) && (answering & movedOn) == 0 && FEW_SILENT(answering) ->
		printf("a later command recovers the old voters among %d\n", answering);
		check(one_ledger, movedOn == 0)
	:: else
	fi
}

active proctype cluster() {
	byte n, set, some;
	if
	:: COPIES == 1 -> counted = ONE(CANDIDATE) | ONE(NODES - 1)
	:: skip
	fi;
	do
	:: atomic {
		select (n : 0 .. NODES - 1);
		if
		either(vote(n))
		either(restart(n))
		either(loseLog(n))
		:: select (set : 0 .. CLUSTER);
			if
			either(win(set))
			either(recoverLater(set))
			:: SEATS(set) ->
				select (some : 0 .. CLUSTER);
				if
				either(goOn(set, some, n))
				either(recoverAmong(set, some))
				either(moveOn(set, some))
				fi
			fi
		fi;
		n = 0; set = 0; some = 0
	}
	od
}
