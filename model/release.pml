/*
 * Elections, vouching, release and trimming, with no clock at all. It mirrors
 * internal/core/lease/mandate.go, and election.go, succession.go, vouch.go, release.go,
 * near.go and witness.go in internal/core/shard.
 *
 * Nothing that was sent is ever withdrawn. A bid, an append or a vouch may
 * arrive at any later time, or never, or twice. A vote or an acknowledgement
 * goes on counting after its sender has forgotten it.
 *
 * At the start epoch 1 has begun, north-1 owns it, and everyone is Vouched.
 */

#include "sites.pml"
#include "log.pml"

/* ENTRIES, BIDS and RESTARTS bound a whole run. One that is not given has no bound. */
#ifdef ENTRIES
#define ENTRY_LEFT (COUNT(ALL_ENTRIES) < ENTRIES)
#else
#define ENTRY_LEFT true
#endif
#ifdef BIDS
byte bids;
#define BID_LEFT(e) (bids < BIDS && e <= bids + 2)
#define spendBid    bids++
#else
#define BID_LEFT(e) true
#define spendBid    skip
#endif
#ifdef RESTARTS
byte restarts;
#define RESTART_LEFT (restarts < RESTARTS)
#define spendRestart restarts++
#else
#define RESTART_LEFT true
#define spendRestart skip
#endif

/* On disk. */
byte epoch[VOTERS] = 1;
byte log[VOTERS];
byte amnesiac; /* The replicas that know that they lost data. Empty without EMPTY_ANYWHERE. */

/* In memory. A replica that is neither suspect nor vouched is Rejoining. */
byte suspect, vouched = EVERYONE, owners = ONE(0); /* Sets of replicas. */
byte vouchedBy[VOTERS];                            /* An index. */
#ifdef RECOVER
byte formerly[VOTERS]; /* What that was, when a suspect started again. */
byte recoveries;       /* The grants of recoveries. An epoch's era tells whether its log has one. */
#endif

typedef Campaign {
	byte votes;    /* Empty unless the replica is standing. */
	byte amnesiac; /* Those of them that said that they had lost data. */
	byte boots     /* For a unanimous bid: who has not restarted since it was made. */
}
Campaign campaign[VOTERS];

/* In flight. */
byte acks[8];         /* Who has acknowledged each entry. */
byte naming[VOTERS];  /* The entries that name a suspect's present boot. */
byte granted[VOTERS]; /* The unanimous grants for which that boot voted. */
byte ownerOf[5];

/* Known to the checker alone. */
byte released, trimmed; /* Each grows as early as anyone could know it. */
byte committed;         /* By a majority in the entry's own epoch. */
byte old;               /* The replicas that lost data unawares, and are not yet Vouched again. */

hidden byte i, n, some, prefix;

/* ---- Properties ---- */

hidden byte one_owner_per_epoch, no_released_entry_is_lost, every_majority_has_the_data;

inline checkReleased() {
	check(no_released_entry_is_lost, WITHIN(released, NEWEST_LOG));
#ifdef TRIM
	/* The witness answers for entries that it no longer has. Any majority of
	 * good disks must still hold their bytes, or it could not be repaired. */
	for (n : 0 .. 2 * EPOCHS - 1) {
		some = old;
		for (i : 0 .. VOTERS - 1) { some = some | HAS(log[i], n) << i }
		check(every_majority_has_the_data, !HAS(trimmed, n) || MAJORITY(some & ~WITNESS))
	}
#endif
}

/* ---- Elections ---- */

#define STANDING(c)  (campaign[c].votes != 0)
#define UNANIMOUS(c) (campaign[c].boots != 0)

inline enter(r, e) {
	epoch[r] = e;
	owners = owners & ~ONE(r);
	campaign[r].votes = 0; campaign[r].amnesiac = 0; campaign[r].boots = 0
}

/* Any entry that is written during a suspect's boot may be the one that names it. */
inline write(e, entry) {
	written[e] = written[e] | ONE(entry);
	for (i : 0 .. VOTERS - 1) { naming[i] = naming[i] | HAS(suspect, i) << (entry) }
}

inline win(c) {
	printf("%d wins epoch %d, and writes its grant as entry %d\n", c, epoch[c], FIRST(epoch[c]));
	check(one_owner_per_epoch, written[epoch[c]] == 0);
	written[epoch[c]] = log[c];
	write(epoch[c], FIRST(epoch[c]));
#ifdef RECOVER
	recoveries = recoveries | UNANIMOUS(c) << FIRST(epoch[c]);
#endif
	some = campaign[c].votes & campaign[c].boots & suspect;
	for (i : 0 .. VOTERS - 1) { granted[i] = granted[i] | HAS(some, i) << FIRST(epoch[c]) }
	enter(c, epoch[c]);
	owners = owners | ONE(c);
#ifdef NEAR_SIDE
	ownerOf[epoch[c]] = c;
#endif
	checkReleased()
}

#define INTACT(c) (campaign[c].votes & ~campaign[c].amnesiac)

/* With RECOVER, the operator gives up on whoever has not voted, dead or not. */
#if defined(NO_REMAINING_MAJORITY)
#define ALL_VOTED(c) (COUNT(campaign[c].votes) >= COPIES)
#elif defined(NO_UNANIMITY) || defined(NO_INTACT_MAJORITY)
#define ALL_VOTED(c) MAJORITY(campaign[c].votes)
#elif defined(RECOVER)
#define ALL_VOTED(c) MAJORITY(INTACT(c))
#elif defined(NO_INTACT)
#define ALL_VOTED(c) (campaign[c].votes == EVERYONE && MAJORITY(INTACT(c)))
#else
#define ALL_VOTED(c) (INTACT(c) == EVERYONE)
#endif
#define MANDATE(c) (UNANIMOUS(c) -> ALL_VOTED(c) : MAJORITY(campaign[c].votes))

#ifdef NO_CATCH_UP
#define TRUSTED(r) (!HAS(suspect, r))
#else
#define TRUSTED(r) HAS(vouched, r)
#endif

/* Recovery promises nothing if a remaining disk is old. Those given up on may be. */
#if defined(RECOVER) && !defined(NO_GOOD_DISKS)
#define INVITED(r) (!HAS(old, r))
#else
#define INVITED(r) true
#endif

/* A boot that began after the bid may have forgotten something that happened
 * after the others voted. */
#ifdef NO_SAME_BOOT
#define SAME_BOOT(c) true
#else
#define SAME_BOOT(c) HAS(campaign[c].boots, me)
#endif

/* A bid that needs the vote of a replica already in its epoch is left out, to save states. */
#if defined(RECOVER) || defined(NO_UNANIMITY) || defined(NO_SAME_BOOT)
#define HOPEFUL(e) true
#else
#define HOPEFUL(e) (epoch[0] < e && epoch[1] < e && epoch[2] < e && epoch[VOTERS - 2] < e && epoch[VOTERS - 1] < e)
#endif

/* A voter whose disk takes no entries is one that loses every append. It does not stand, and yet must vote for no shorter log. */
#ifdef NO_EXHAUSTED_LOG
#define WOULD_VOTE(c, e, unanimous) (epoch[me] < e && (log[c] >= log[me] || unanimous && HAS(WITNESS, me)))
#else
#define WOULD_VOTE(c, e, unanimous) (epoch[me] < e && log[c] >= log[me])
#endif

/* A recovery may have given up the entry that a rejoining replica waits for, so that replica starts again. */
inline rejoinAgain(r, c) {
#ifdef RECOVER
	suspect = suspect | (UNANIMOUS(c) && vouchedBy[r]) << r;
	formerly[r] = (UNANIMOUS(c) && vouchedBy[r] -> vouchedBy[r] : formerly[r]);
	vouchedBy[r] = (UNANIMOUS(c) -> 0 : vouchedBy[r])
#else
	skip
#endif
}

inline castVote(c) {
	printf("%d votes for %d in epoch %d\n", me, c, epoch[c]);
	rejoinAgain(me, c);
	enter(me, epoch[c]);
	join(campaign[c].votes);
	campaign[c].boots = campaign[c].boots | UNANIMOUS(c) << me;
	campaign[c].amnesiac = campaign[c].amnesiac | (ONE(me) | ONE(c)) & amnesiac;
	if
	:: MANDATE(c) && ENTRY_LEFT -> win(c)
	:: else
	fi
}

/* A bid changes nothing until it is answered, so it is made with its first vote. */
inline firstVote(c, e, unanimous) {
	c != me && e <= EPOCHS && epoch[c] < e && WOULD_VOTE(c, e, unanimous) && BID_LEFT(e) && ENTRY_LEFT &&
	(unanimous -> INVITED(c) && INVITED(me) && HOPEFUL(e) : TRUSTED(c) && TRUSTED(me)) ->
	printf("%d stands in epoch %d, unanimous: %d\n", c, e, unanimous);
	spendBid;
	enter(c, e);
	campaign[c].votes = ONE(c);
	campaign[c].boots = (unanimous -> EVERYONE : 0);
	rejoinAgain(c, c);
	castVote(c)
}

inline laterVote(c) {
	STANDING(c) && WOULD_VOTE(c, epoch[c], UNANIMOUS(c)) && ENTRY_LEFT &&
	(UNANIMOUS(c) -> INVITED(me) && SAME_BOOT(c) : TRUSTED(me)) ->
	castVote(c)
}

/* ---- Copying and release ---- */

inline propose() {
	HAS(owners, me) && !HAS(written[epoch[me]], FIRST(epoch[me]) + 1) && ENTRY_LEFT ->
	n = FIRST(epoch[me]) + HAS(written[epoch[me]], FIRST(epoch[me]));
	printf("%d writes entry %d\n", me, n);
	write(epoch[me], n)
}

/* An owner releases nothing that is not committed, whoever stands in. So the
 * checker counts an entry as released from the moment that it could commit. */
#define COMMITTED(e) (EPOCH_OF(n) == e && MAJORITY(acks[n]))

/* A follower in the other region needs no word of a commit, and no living owner. */
#define IN_BOTH(e) (HAS(acks[n], ownerOf[e]) && (acks[n] & ~WITNESS & ~SITE(ownerOf[e])))
#if !defined(NEAR_SIDE)
#define NEAR(e) false
#elif defined(NO_CURRENT_EPOCH)
#define NEAR(e) (IN_BOTH(e) && MAJORITY(acks[n]))
#elif defined(NO_NEAR_MAJORITY)
#define NEAR(e) (IN_BOTH(e) && EPOCH_OF(n) == e)
#else
#define NEAR(e) (IN_BOTH(e) && MAJORITY(acks[n]) && EPOCH_OF(n) == e)
#endif

#if !defined(TRIM)
#define MAY_TRIM false
#elif defined(NO_THREE_OF_FOUR)
#define MAY_TRIM (HAS(committed, n) && (acks[n] & NORTH) && (acks[n] & SOUTH))
#else
#define MAY_TRIM MAJORITY(acks[n] & ~WITNESS)
#endif

#ifdef NO_CURRENT_EPOCH
#define COUNTS(e) true
#else
#define COUNTS(e) (EPOCH_OF(n) == e)
#endif

/* Acknowledgements that no rule will look at again are dropped, to save states. */
#ifdef TRIM
#define SETTLED (committed & trimmed)
#else
#define SETTLED committed
#endif

inline acknowledge(e) {
	for (n : 0 .. 2 * e - 1) {
		if
		:: HAS(prefix, n) && COUNTS(e) ->
			join(acks[n]);
			committed = committed | COMMITTED(e) << n;
			released = released | (COMMITTED(e) || NEAR(e) -> UP_TO(prefix, n) : 0);
			trimmed = trimmed | (MAY_TRIM -> UP_TO(prefix, n) : 0)
		:: else
		fi
	}
	for (n : 0 .. 2 * e - 1) { acks[n] = (HAS(SETTLED, n) -> 0 : acks[n]) }
}

#ifdef NO_SILENCE
#define FOLLOWS(e) (epoch[me] <= e)
#else
#define FOLLOWS(e) (epoch[me] <= e && !HAS(suspect, me))
#endif

inline follow(e) {
	if
	:: epoch[me] < e || STANDING(me) -> enter(me, e)
	:: else
	fi
}

/* Syncs the log of epoch e's owner, up to an entry. The owner syncs its own
 * entries by the same road, and skipping to a trim point has the same effect on the witness. */
inline append(e, entry) {
	HAS(written[e], entry) && FOLLOWS(e) ->
	printf("%d syncs up to entry %d in epoch %d\n", me, entry, e);
	follow(e);
	prefix = UP_TO(written[e], entry);
	log[me] = (WITHIN(prefix, log[me]) -> log[me] : prefix);
	acknowledge(e);
	if
	:: vouchedBy[me] && COUNT(prefix & released) >= vouchedBy[me] ->
		printf("%d is vouched for\n", me);
		join(vouched); leave(old); leave(amnesiac); vouchedBy[me] = 0
	:: else
	fi;
	checkReleased()
}

/* ---- Restarts and vouching ---- */

#if defined(NO_COMMIT)
#define VOUCHING (granted[me] | naming[me])
#elif defined(NO_NAMED_BOOT)
#define VOUCHING (granted[me] | committed)
#else
#define VOUCHING (granted[me] | naming[me] & committed)
#endif

inline rejoin(entry) {
	HAS(suspect, me) && HAS(VOUCHING, entry) && epoch[me] <= EPOCH_OF(entry) ->
	printf("%d rejoins by entry %d\n", me, entry);
	follow(EPOCH_OF(entry));
	leave(suspect);
	vouchedBy[me] = COUNT(LOG_AT(entry));
#ifdef RECOVER
	/* Its first entry stands if the recovery came to nothing. */
	vouchedBy[me] = (formerly[me] && !(LOG_AT(entry) & recoveries) -> formerly[me] : vouchedBy[me]);
	formerly[me] = 0;
#endif
	naming[me] = 0; granted[me] = 0
}

inline boot(e, kept) {
	printf("%d restarts in epoch %d with log %d\n", me, e, kept);
	spendRestart;
	log[me] = kept;
	enter(me, e);
	leave(vouched); join(suspect);
	vouchedBy[me] = 0; naming[me] = 0; granted[me] = 0;
#ifdef RECOVER
	formerly[me] = 0;
#endif
	for (i : 0 .. VOTERS - 1) { leave(campaign[i].boots) }
}

/* Nobody notices an old disk, or even an empty one. */
#define MAY_BE_OLD WITHIN(old, SITE(me))

/* A restart that loses nothing only takes choices away, so most searches leave it out. */
inline restart() { RESTART_LEFT -> boot(epoch[me], log[me]) }

#define LOSES(e, kept) (e < epoch[me] || !WITHIN(log[me], kept))

inline restartEmpty() { RESTART_LEFT && LOSES(1, 0) && MAY_BE_OLD -> join(old); leave(amnesiac); boot(1, 0) }

/* Beyond the fault model: any disks may be lost as well, if each knows that it was. */
inline restartAmnesiac() { RESTART_LEFT && LOSES(1, 0) -> join(amnesiac); leave(old); boot(1, 0) }

/* An old disk holds any log of its past, and has forgotten every later vote. */
inline restartOld(entry) {
	RESTART_LEFT && HAS(ALL_ENTRIES, entry) && EPOCH_OF(entry) <= epoch[me] &&
	LOSES(EPOCH_OF(entry), LOG_AT(entry)) && MAY_BE_OLD ->
	join(old); leave(amnesiac); boot(EPOCH_OF(entry), LOG_AT(entry))
}

#ifdef READS
#include "reads.pml"
#endif

active [VOTERS] proctype replica() {
end:
	do
	any_bid(firstVote)
	any_voter(laterVote)
	either(propose())
	any_epoch_and_entry(append)
	any_entry(rejoin)
#ifdef CRASHES
	either(restart())
#endif
	either(restartEmpty())
#ifdef EMPTY_ANYWHERE
	either(restartAmnesiac())
#endif
	any_entry(restartOld)
#ifdef READS
	either(beginRead())
	either(acceptRound())
#endif
	od
}
