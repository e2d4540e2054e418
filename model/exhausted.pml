/*
 * One election beside voters whose disks take no entries. It mirrors Poll.tally and Electorate.Tally
 * in internal/core/lease, and election.count in internal/core/replica.
 *
 * To safety, such a voter is one that loses every append, which release.pml allows. Here the question is
 * whether its vote is hoped for where that helps, and only there. Every log is the same, unless the
 * candidate is exhausted and alone has the newest entry (Poll.OnlyHope). Nothing fails meanwhile.
 */

#include "sites.pml"

mtype = { none, recovery, unanimous, majority };

byte up, vouched, lost, exhausted; /* Sets of voters. */
bool permitted;                    /* An operator has given up on the dead, and on those that lost their data. */
bool longest;                       /* Nobody else has the candidate's last entry. */
byte candidate, votes, counted; /* The last are the votes that may make up a mere majority. */
mtype hope = none, mandate = none;

hidden byte no_needless_wait, a_winner_can_commit;

#define ROOMY    (up & ~exhausted)
#define GIVEN_UP (EVERYONE & ~up | lost)

inline tally(result, voters, trusted, mayRecover) {
	if
	:: !HAS(voters, candidate) -> result = none
	:: else ->
		result = (HAS(trusted, candidate) && MAJORITY(voters & trusted) -> majority :
			((voters & ~lost) == EVERYONE -> unanimous :
			(mayRecover && (voters | GIVEN_UP) == EVERYONE && MAJORITY(voters & ~lost) -> recovery : none)))
	fi
}

#if defined(NO_VOTE_IN_ELECTION)
#define HELPS(m) (m == recovery)
#elif defined(NO_VOTE_IN_RECOVERY)
#define HELPS(m) (m == unanimous)
#else
#define HELPS(m) (m == unanimous || m == recovery)
#endif

#ifdef NO_ROOMY_MAJORITY
#define OTHERS_COULD_COMMIT true
#else
#define OTHERS_COULD_COMMIT MAJORITY(ROOMY)
#endif

/* A rival gets no vote from the candidate, whose log is longer. */
#define OTHERS_COULD_WIN MAJORITY(ROOMY & vouched)

inline poll() {
	tally(hope, ROOMY, vouched, permitted);
	if
	:: hope == none && HAS(ROOMY, candidate) ->
		tally(hope, up, vouched & ROOMY, permitted);
		hope = (HELPS(hope) && OTHERS_COULD_COMMIT -> hope : none)
#ifndef NO_PASSING_ON
	:: hope == none && longest && !OTHERS_COULD_WIN ->
		tally(hope, up, 0, false);
		hope = (OTHERS_COULD_COMMIT -> hope : none)
#endif
	:: else
	fi
}

/* A mere majority vouches for nobody, so one that needs an exhausted voter must not end a campaign that hoped for more. */
#ifdef NO_WAITING_ON
#define TRUSTED vouched
#else
#define TRUSTED (vouched & (hope == majority -> EVERYONE : (longest -> 0 : ROOMY)))
#endif

inline vote(v) {
	!HAS(votes, v) && HAS((hope == majority -> (vouched) : up), v) ->
	printf("%d votes\n", v);
	votes = votes | ONE(v);
	counted = TRUSTED;
	tally(mandate, votes, counted, hope == recovery)
}

#define FOLLOWERS (ROOMY & (vouched | (mandate == majority -> 0 : votes)))

/* A recovery does not wait for a voter that it gave up. If that one was needed, the shard waits for room, so status advises none then. */
#define LEFT_OUT (ROOMY & lost & ~votes)

active proctype shard() {
	atomic {
		for (candidate : 0 .. VOTERS - 1) {
			if
			:: skip
			:: up = up | ONE(candidate);
				if
				:: skip
				:: vouched = vouched | ONE(candidate)
				:: lost = lost | ONE(candidate)
				fi;
				if
				:: skip
				:: exhausted = exhausted | ONE(candidate)
				fi
			fi
		}
		select (permitted : 0 .. 1);
		select (candidate : 0 .. VOTERS - 1);
		if
		:: longest = HAS(exhausted, candidate)
		:: skip
		fi;
		poll();
		check(no_needless_wait, hope != none || !longest || OTHERS_COULD_WIN || !MAJORITY(ROOMY) || GIVEN_UP);
		printf("up %d, vouched %d, lost %d, exhausted %d: %d may stand\n", up, vouched, lost, exhausted, candidate);
		check(no_needless_wait, hope != none || !HAS(ROOMY, candidate) || !MAJORITY(ROOMY & ~lost) || GIVEN_UP && !permitted)
	}
	if
	:: hope != none ->
		do
		:: mandate != none -> break
		:: mandate == none ->
			if
			any_voter(vote)
			fi
		od;
		check(a_winner_can_commit, MAJORITY(FOLLOWERS | (mandate == recovery -> LEFT_OUT : 0)))
	:: else
	fi
}
