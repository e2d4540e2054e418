/*
 * Elections, recovery, vouching, the floor, release and trimming, with no clock at all. It mirrors
 * internal/core/lease/mandate.go, and election.go, succession.go, vouch.go, release.go,
 * near.go and witness.go in internal/core/replica.
 *
 * Nothing that was sent is ever withdrawn. A bid, an append or a vouch may
 * arrive at any later time, or never, or twice. A vote or an acknowledgement
 * goes on counting after its sender has forgotten it.
 *
 * At the start epoch 1 has begun, north-1 owns it, and everyone is Vouched. With SALVAGED,
 * the run starts where a salvage ends: see opening.pml.
 */

#include "sites.pml"
#include "log.pml"

/* ENTRIES, BIDS and RESTARTS bound a whole run. One that is not given has no bound. */
#ifdef ENTRIES
#define ENTRY_LEFT (COUNT(ALL_ENTRIES) < ENTRIES)
#else
#define ENTRY_LEFT true
#endif
#if defined(BIDS) && defined(RECOVER) /* A recovery may lie below an epoch in which a voter that it left out still stands. */
byte bids;
#define BID_LEFT(e) (bids < BIDS)
#define spendBid    bids++
#elif defined(BIDS)
byte bids;
#define BID_LEFT(e) (bids < BIDS && e <= bids + 2)
#define spendBid    bids++
#else
#define BID_LEFT(e) true
#define spendBid    skip
#endif
#ifndef RESTARTING /* The set of replicas that may restart. */
#define RESTARTING EVERYONE
#endif
#ifdef RESTARTS
byte restarts;
#define RESTART_LEFT (restarts < RESTARTS && HAS(RESTARTING, me))
#define spendRestart restarts++
#else
#define RESTART_LEFT HAS(RESTARTING, me)
#define spendRestart skip
#endif

/* On disk. */
byte epoch[VOTERS] = 1;
byte log[VOTERS];
byte amnesiac; /* The replicas that know that they lost data. Empty without EMPTY_ANYWHERE. */
byte floorOf[VOTERS]; /* The log that ends at its floor, until it is Vouched. */

/* In memory. A replica that is neither suspect nor vouched is Rejoining. */
byte suspect, vouched = EVERYONE, owners = ONE(0); /* Sets of replicas. */
byte vouchedBy[VOTERS];                            /* An index. */

typedef Campaign {
	byte votes;    /* Empty unless the replica is standing. */
	byte amnesiac; /* Those of them that said that they had lost data. */
	byte old;      /* Those that had lost data unawares. Only the checker knows. */
	byte boots     /* For a unanimous bid or a recovery: who has not restarted since it was made. */
}
Campaign campaign[VOTERS];

/* In flight. */
byte acks[8];         /* Who has acknowledged each entry. */
byte naming[VOTERS];  /* The entries that name a suspect's present boot. */
byte granted[VOTERS]; /* The grants that vouch for that boot. */
byte ownerOf[5];

/* Known to the checker alone. */
byte released, trimmed; /* Each grows as early as anyone could know it. */
byte committed;         /* By a majority in the entry's own epoch. */
byte old;               /* The replicas that lost data unawares, and are not yet Vouched again. */

hidden byte i, n, some, prefix;

#ifdef SALVAGED
byte blank, foreign; /* The disks of no generation, and those of the parent. */
#endif
#if defined(SALVAGED) && !defined(NO_GENERATIONS)
#define OURS(r) (!HAS(blank | foreign, r))
#else
#define OURS(r) true
#endif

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
	campaign[r].votes = 0; campaign[r].amnesiac = 0; campaign[r].old = 0; campaign[r].boots = 0
}

/* Any entry that is written during a suspect's boot may be the one that names it. */
inline write(e, entry) {
	written[e] = written[e] | ONE(entry);
	for (i : 0 .. VOTERS - 1) { naming[i] = naming[i] | HAS(suspect, i) << (entry) }
}

#define INTACT(c) (campaign[c].votes & ~campaign[c].amnesiac)

/* A recovery leaves some voters out. One of those may still hold a vote that an amnesiac has forgotten,
 * for a later epoch. So the amnesiac must not help to commit until an entry has committed without it. */
#ifdef NO_INTACT_GRANT
#define VOUCHED_BY_GRANT(c) campaign[c].votes
#else
#define VOUCHED_BY_GRANT(c) INTACT(c)
#endif

inline win(c) {
	printf("%d wins epoch %d, and writes its grant as entry %d\n", c, epoch[c], FIRST(epoch[c]));
	check(one_owner_per_epoch, written[epoch[c]] == 0);
	written[epoch[c]] = log[c];
	write(epoch[c], FIRST(epoch[c]));
	some = VOUCHED_BY_GRANT(c) & campaign[c].boots & suspect;
	for (i : 0 .. VOTERS - 1) { granted[i] = granted[i] | HAS(some, i) << FIRST(epoch[c]) }
	enter(c, epoch[c]);
	owners = owners | ONE(c);
#ifdef NEAR_SIDE
	ownerOf[epoch[c]] = c;
#endif
	checkReleased()
}

#if defined(NO_UNANIMITY)
#define ALL_VOTED(c) MAJORITY(campaign[c].votes)
#elif defined(NO_INTACT)
#define ALL_VOTED(c) (campaign[c].votes == EVERYONE && MAJORITY(INTACT(c)))
#else
#define ALL_VOTED(c) (INTACT(c) == EVERYONE)
#endif

#if defined(NO_REMAINING_MAJORITY)
#define ENOUGH_REMAIN(c) (COUNT(INTACT(c)) >= COPIES)
#elif defined(NO_INTACT_MAJORITY)
#define ENOUGH_REMAIN(c) MAJORITY(campaign[c].votes)
#else
#define ENOUGH_REMAIN(c) MAJORITY(INTACT(c))
#endif

/* An owner counts its own copy, so to elect an amnesiac is to vouch for it. */
#ifdef NO_INTACT_CANDIDATE
#define FIT_TO_LEAD(c) true
#else
#define FIT_TO_LEAD(c) HAS(INTACT(c), c)
#endif

/* Recovery promises nothing if a remaining disk is old unnoticed. Those given up on may be. */
#ifdef NO_GOOD_DISKS
#define GOOD_DISKS(c) true
#else
#define GOOD_DISKS(c) (campaign[c].old == 0)
#endif

/* The operator gives up on whoever has not voted, dead or not. */
#ifdef RECOVER
#define RECOVERY(c) (ENOUGH_REMAIN(c) && FIT_TO_LEAD(c) && GOOD_DISKS(c))
#else
#define RECOVERY(c) false
#endif
#define MANDATE(c) (UNANIMOUS(c) -> ALL_VOTED(c) || RECOVERY(c) : MAJORITY(campaign[c].votes))

#ifdef NO_CATCH_UP
#define TRUSTED(r) (!HAS(suspect, r))
#else
#define TRUSTED(r) HAS(vouched, r)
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
#define COVERS_LOG(c, unanimous) (log[c] >= log[me] || unanimous && HAS(WITNESS, me))
#else
#define COVERS_LOG(c, unanimous) (log[c] >= log[me])
#endif

#ifdef NO_FLOOR
#define COVERS_FLOORS(c) true
#else
#define COVERS_FLOORS(c) (log[c] >= floorOf[me] && log[c] >= floorOf[c])
#endif

/* A recovery takes the epoch after the highest that its voters report. Here it may take any later one too. */
#ifdef NO_LATER_EPOCH
#define LATER(e, unanimous) (epoch[me] < e || unanimous)
#else
#define LATER(e, unanimous) (epoch[me] < e)
#endif

#define WOULD_VOTE(c, e, unanimous) (OURS(me) && OURS(c) && LATER(e, unanimous) && COVERS_LOG(c, unanimous) && COVERS_FLOORS(c))

inline castVote(c) {
	printf("%d votes for %d in epoch %d\n", me, c, epoch[c]);
	enter(me, epoch[c]);
	join(campaign[c].votes);
	campaign[c].boots = campaign[c].boots | UNANIMOUS(c) << me;
	campaign[c].amnesiac = campaign[c].amnesiac | (ONE(me) | ONE(c)) & amnesiac;
#ifdef RECOVER
	campaign[c].old = campaign[c].old | (ONE(me) | ONE(c)) & old;
#endif
	if
	:: MANDATE(c) && ENTRY_LEFT -> win(c)
	:: else
	fi
}

/* A bid changes nothing until it is answered, so it is made with its first vote. */
inline firstVote(c, e, unanimous) {
	c != me && e <= EPOCHS && epoch[c] < e && WOULD_VOTE(c, e, unanimous) && BID_LEFT(e) && ENTRY_LEFT &&
	(unanimous -> HOPEFUL(e) : TRUSTED(c) && TRUSTED(me)) ->
	printf("%d stands in epoch %d, unanimous: %d\n", c, e, unanimous);
	spendBid;
	enter(c, e);
	campaign[c].votes = ONE(c);
	campaign[c].boots = (unanimous -> EVERYONE : 0);
	castVote(c)
}

inline laterVote(c) {
	c != me && STANDING(c) && WOULD_VOTE(c, epoch[c], UNANIMOUS(c)) && ENTRY_LEFT &&
	(UNANIMOUS(c) -> SAME_BOOT(c) : TRUSTED(me)) ->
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

/* An owner waits for nobody's word. One that its grant vouches for may rejoin at once, which is the same. */
#define COUNTS_ITSELF(e) (HAS(owners & amnesiac, me) && epoch[me] == e)

#ifdef NO_SILENCE
#define FOLLOWS(e) (epoch[me] <= e)
#else
#define FOLLOWS(e) (OURS(me) && epoch[me] <= e && (!HAS(suspect, me) || COUNTS_ITSELF(e)))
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
		join(vouched); leave(old); vouchedBy[me] = 0; floorOf[me] = 0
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

/* An amnesiac takes that entry as its floor. A restart before the floor is saved is a restartAmnesiac. */
inline rejoin(entry) {
	OURS(me) && HAS(suspect, me) && HAS(VOUCHING, entry) && epoch[me] <= EPOCH_OF(entry) ->
	printf("%d rejoins by entry %d\n", me, entry);
	follow(EPOCH_OF(entry));
	leave(suspect);
	vouchedBy[me] = COUNT(LOG_AT(entry));
	floorOf[me] = (HAS(amnesiac, me) -> LOG_AT(entry) : floorOf[me]);
	leave(amnesiac);
	naming[me] = 0; granted[me] = 0
}

inline boot(e, kept) {
	printf("%d restarts in epoch %d with log %d\n", me, e, kept);
	spendRestart;
	log[me] = kept;
	enter(me, e);
	leave(vouched); join(suspect);
	vouchedBy[me] = 0; naming[me] = 0; granted[me] = 0;
	for (i : 0 .. VOTERS - 1) { leave(campaign[i].boots) }
}

/* Nobody notices an old disk, or even an empty one. */
#define MAY_BE_OLD WITHIN(old, SITE(me))

/* A restart that loses nothing only takes choices away, so most searches leave it out. */
inline restart() { RESTART_LEFT -> boot(epoch[me], log[me]) }

#define LOSES(e, kept) (e < epoch[me] || !WITHIN(log[me], kept) || floorOf[me])

inline goBack(e, kept) { join(old); leave(amnesiac); floorOf[me] = 0; boot(e, kept) }

inline restartEmpty() { RESTART_LEFT && OURS(me) && LOSES(1, 0) && MAY_BE_OLD -> goBack(1, 0) }

/* An old disk holds any log of its past, and has forgotten every later vote. */
inline restartOld(entry) {
	RESTART_LEFT && OURS(me) && HAS(ALL_ENTRIES, entry) && EPOCH_OF(entry) <= epoch[me] &&
	LOSES(EPOCH_OF(entry), LOG_AT(entry)) && MAY_BE_OLD ->
	goBack(EPOCH_OF(entry), LOG_AT(entry))
}

/* Beyond the fault model: any disks may be lost as well, if each knows that it was. */
inline restartAmnesiac() {
	RESTART_LEFT && LOSES(1, 0) ->
	join(amnesiac); leave(old); floorOf[me] = 0;
#ifdef SALVAGED
	join(blank); leave(foreign);
#endif
	boot(1, 0)
}

#ifdef READS
#include "reads.pml"
#endif
#ifdef SALVAGED
#include "opening.pml"
#endif

active [VOTERS] proctype replica() {
#ifdef SALVAGED
	enterGeneration();
#endif
end:
	do
#ifdef SALVAGED
	either(hearOwner())
#ifdef REPAIRS
	either(repair(0))
	either(repair(OPENING))
#endif
	either(hearParent())
	either(checkGeneration())
#endif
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
