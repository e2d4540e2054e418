/*
 * A swap, an old disk, and the races within elections and vouching, all together. It mirrors
 * mustWinAgain in internal/core/replica/election.go, and vouch.go and members.go beside it.
 *
 * The shard is 1+1+1, and south-1 is being replaced by south-2. Replicas learn of each step at any
 * time, and stand among the voters that they know. So a candidate may be no voter to the others: an
 * outsider. There are no clocks. A vote or an acknowledgement is counted as it is given, and still
 * counts after its sender's disk has gone back. A request for a vote may arrive at any later time.
 *
 * Once, the disk of replica BAD goes back to any prefix of its log and any earlier epoch, and nobody notices.
 * With EMPTY it is emptied instead, and knows that. It counts again once it has a floor.
 *
 * A recovery needs no step of its own. It is a majority of intact voters, and its grant vouches for no other,
 * so it is the ordinary mandate but that a replica with a floor counts. It must win again like any majority.
 */

#include "sites.pml"

#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef ENTRIES /* The longest log. */
#define ENTRIES 3
#endif
#ifndef BAD
#define BAD 2
#endif

/* 0 is north-1, 1 the leaver, 2 the witness, and 3 the newcomer. */
#define NODES  4
#define LEAVER 1
#define BEFORE 7
#define AFTER  13

/* The stages of the swap, and the kinds of entry that begin them. */
#define PLAIN 0
#define JOINT 1
#define LEFT  2

#define VOTING(stage)      ((stage) == PLAIN -> BEFORE : ((stage) == JOINT -> BEFORE | AFTER : AFTER))
#define QUORUM(set, stage) (((stage) == LEFT || MAJORITY((set) & BEFORE)) && ((stage) == PLAIN || MAJORITY((set) & AFTER)))

/* A log is a number, with five bits to an entry: its epoch, and then its kind. The first entry is lowest. */
#define ENTRY(log, n)  (((log) >> 5 * ((n) - 1)) & 31)
#define PREFIX(log, n) ((log) & (ONE(5 * (n)) - 1))
#define LENGTH(log)    (((log) > 0) + ((log) >= ONE(5)) + ((log) >= ONE(10)) + ((log) >= ONE(15)) + ((log) >= ONE(20)))
#define EPOCH_OF(log)  ((log) == 0 -> 0 : ENTRY(log, LENGTH(log)) >> 2)
#define KINDS(log)     (((log) | (log) >> 5 | (log) >> 10 | (log) >> 15 | (log) >> 20) & 3)
#define STAGE_OF(log)  (KINDS(log) >= LEFT -> LEFT : KINDS(log))
#define HOLDS(a, b)    (PREFIX(a, LENGTH(b)) == (b))
#define COVERS(a, b)   (EPOCH_OF(a) > EPOCH_OF(b) || EPOCH_OF(a) == EPOCH_OF(b) && LENGTH(a) >= LENGTH(b))

#define SUSPECT   0
#define REJOINING 1
#define VOUCHED   2

#define FOLLOWS 0
#define STANDS  1
#define LEADS   2

typedef Replica {
	int log;                /* On disk, with epoch and stage. */
	unsigned epoch : 3;
	unsigned stage : 2;     /* The last that it knows to be committed. */
	unsigned trust : 2;
	unsigned role : 2;
	unsigned again : 1;     /* A candidate that won the epoch before. */
	unsigned stale : 1;     /* A candidate that stood before BAD restarted. */
	unsigned votes : 4;
	unsigned sound : 4;     /* The votes of replicas that were vouched for. */
	unsigned commit : 3;    /* The rest is a leader's. */
	unsigned grantAt : 3;
	unsigned vouchAt : 3;   /* The entry that vouches for BAD, which alone can be a suspect. */
	short match             /* Three bits for each replica. */
};
Replica r[NODES];
byte vouchedBy; /* The entry that BAD must hold before it votes again. */

#ifdef EMPTY
int floorAt; /* The log that ends at BAD's floor, until it is vouched for. */
#define COUNTS(n)       (r[n].trust != SUSPECT)
#define COVERS_FLOOR(n) ((n) != BAD || COVERS(r[me].log, floorAt))
#define MAY_VOTE(n)     (COUNTS(n) && COVERS_FLOOR(n))
#define MAY_KEEP(entries, stage) (entries == 0 && stage == PLAIN)
#define setFloor(to)    floorAt = to
#else
#define COUNTS(n)       (r[n].trust == VOUCHED)
#define MAY_VOTE(n)     true
#define MAY_KEEP(entries, stage) true
#define setFloor(to)    skip
#endif

#define MATCH(n)        ((r[me].match >> 3 * (n)) & 7)
#define setMatch(n, to) r[me].match = r[me].match & ~(7 << 3 * (n)) | (to) << 3 * (n)

/* Known to the checker alone. */
int committed;
byte won;          /* The epochs that have had an owner. */
byte settledIn[3]; /* The epoch in which each stage was first committed. */
bit rolledBack;
byte started;

hidden byte i, k, holders, undecided, vouches, next;
hidden int prefix;
hidden byte one_owner_per_epoch, no_committed_entry_is_lost;

inline follow(n, newEpoch) {
	r[n].epoch = (newEpoch > r[n].epoch -> newEpoch : r[n].epoch);
	r[n].role = FOLLOWS; r[n].again = 0; r[n].stale = 0; r[n].votes = 0; r[n].sound = 0;
	r[n].commit = 0; r[n].grantAt = 0; r[n].vouchAt = 0; r[n].match = 0
}

/* A campaign that can no longer win is forgotten. A vote for it would only raise the voter's epoch. */
inline dropLostCampaigns() {
	for (i : 0 .. NODES - 1) {
		undecided = 0;
		for (k : 0 .. NODES - 1) { undecided = undecided | (r[k].epoch < r[i].epoch || k == BAD && !rolledBack) << k }
		if
		:: r[i].role == STANDS && !(HAS(r[i].sound, i) && QUORUM(r[i].sound | undecided, r[i].stage)) &&
		   !WITHIN(VOTING(r[i].stage), r[i].votes | undecided & ~(r[i].stale << BAD)) -> follow(i, 0)
		:: else
		fi
	}
}

#define step(action) :: d_step { action; dropLostCampaigns(); skip }

/* ---- The log ---- */

inline append(kind) { r[me].log = r[me].log | (r[me].epoch << 2 | kind) << 5 * LENGTH(r[me].log) }

inline catchUp(n, held) {
	if
	:: r[n].trust == REJOINING && held >= vouchedBy -> r[n].trust = VOUCHED; vouchedBy = 0; setFloor(0)
	:: else
	fi
}

inline commitEntry() {
	prefix = PREFIX(r[me].log, k);
	printf("%d commits entry %d\n", me, k);
	r[me].commit = k;
	r[me].stage = (STAGE_OF(prefix) > r[me].stage -> STAGE_OF(prefix) : r[me].stage);
	catchUp(me, k);
	check(no_committed_entry_is_lost, HOLDS(prefix, committed) || HOLDS(committed, prefix));
	committed = (HOLDS(prefix, committed) -> prefix : committed);
	settledIn[r[me].stage] = (settledIn[r[me].stage] == 0 && r[me].stage != PLAIN && !rolledBack -> r[me].epoch : settledIn[r[me].stage]);
	for (i : 0 .. NODES - 1) {
		check(no_committed_entry_is_lost, r[i].role != LEADS || r[i].epoch <= r[me].epoch || HOLDS(r[i].log, prefix))
	}
	if
	:: !HAS(VOTING(r[me].stage), me) -> follow(me, 0)
	:: else
	fi
}

/* A leader commits, one at a time, the entries from its grant on that a majority has acknowledged. */
inline advance() {
	setMatch(me, LENGTH(r[me].log));
	do
	:: k = (r[me].commit < r[me].grantAt -> r[me].grantAt : r[me].commit + 1);
	   holders = 0;
	   for (i : 0 .. NODES - 1) { holders = holders | (MATCH(i) >= k) << i }
	   if
	   :: r[me].role == LEADS && QUORUM(holders, r[me].stage) -> commitEntry()
	   :: else -> break
	   fi
	od;
	for (i : 0 .. NODES - 1) { /* What is committed need not be counted again. */
		k = (MATCH(i) > r[me].commit -> MATCH(i) : 0);
		setMatch(i, k)
	}
}

#define ROOM       (LENGTH(r[me].log) < ENTRIES)
#define REACHES(n) (r[me].role == LEADS && (n) != me && r[n].epoch <= r[me].epoch && !(r[me].stage == LEFT && (n) == LEAVER))

inline proposeNextStage() {
	r[me].role == LEADS && ROOM && r[me].commit >= r[me].grantAt && r[me].stage < LEFT && STAGE_OF(r[me].log) == r[me].stage ->
	printf("%d proposes stage %d of the swap\n", me, r[me].stage + 1);
	append((r[me].stage + 1));
	advance()
}

inline copyTo(n) {
	REACHES(n) && r[n].trust != SUSPECT ->
	printf("%d copies its log to %d\n", me, n);
	follow(n, r[me].epoch);
	r[n].log = r[me].log;
	r[n].stage = (r[me].stage > r[n].stage -> r[me].stage : r[n].stage);
	setMatch(n, LENGTH(r[me].log));
	catchUp(n, r[me].commit);
	advance()
}

/* With no owner, a replica takes another's word that an entry which it holds is committed. */
#define BEGINS(log, n, stage) (LENGTH(log) >= (n) && (ENTRY(log, n) & 3) == (stage))
#define SHARES(n, at)         (BEGINS(r[n].log, at, r[n].stage) && PREFIX(r[me].log, at) == PREFIX(r[n].log, at))
inline learnMembers(n) {
	r[me].role == FOLLOWS && r[n].stage > r[me].stage && (SHARES(n, 1) || SHARES(n, 2) || SHARES(n, 3) || SHARES(n, 4) || SHARES(n, 5)) ->
	printf("%d learns of stage %d from %d\n", me, r[n].stage, n);
	follow(me, r[n].epoch);
	r[me].stage = r[n].stage
}

/* ---- Vouching ---- */

inline proposeVouch() {
	REACHES(BAD) && r[BAD].trust == SUSPECT && r[me].vouchAt == 0 && ROOM ->
	printf("%d proposes to vouch for %d\n", me, BAD);
	append(PLAIN);
	r[me].vouchAt = LENGTH(r[me].log);
	setMatch(BAD, 0);
	advance()
}

inline letRejoin() {
	REACHES(BAD) && r[BAD].trust == SUSPECT && r[me].vouchAt != 0 && (r[me].vouchAt <= r[me].commit || r[me].vouchAt == r[me].grantAt) ->
	printf("%d lets %d rejoin\n", me, BAD);
	follow(BAD, r[me].epoch);
	r[BAD].trust = REJOINING;
	vouchedBy = r[me].vouchAt;
	setFloor(PREFIX(r[me].log, vouchedBy));
	r[me].vouchAt = 0
}

/* ---- Elections ---- */

/* Every campaign invites the replicas that are not vouched for. One that does not has only fewer ways to win. */
inline begin(newEpoch) {
	follow(me, newEpoch);
	r[me].role = STANDS;
	r[me].votes = ONE(me);
	r[me].sound = COUNTS(me) << me
}

#define HAS_MAJORITY (r[me].role == STANDS && HAS(r[me].sound, me) && QUORUM(r[me].sound, r[me].stage))
#define HAS_EVERYONE (r[me].role == STANDS && r[me].votes == VOTING(r[me].stage))
#ifdef NO_WINNING_AGAIN
#define MUST_WIN_AGAIN false
#else
#define MUST_WIN_AGAIN (r[me].stage == JOINT && !r[me].again)
#endif

inline lead(unanimous) {
	printf("%d leads epoch %d; unanimously: %d\n", me, r[me].epoch, unanimous);
	check(one_owner_per_epoch, !HAS(won, r[me].epoch));
	check(no_committed_entry_is_lost, r[me].epoch <= EPOCH_OF(committed) || HOLDS(r[me].log, committed));
	won = won | ONE(r[me].epoch);
	vouches = unanimous && HAS(r[me].votes, BAD) && !r[me].stale && r[BAD].trust == SUSPECT;
	follow(me, 0);
	if
	:: ROOM ->
		append(PLAIN);
		r[me].role = LEADS;
		r[me].grantAt = LENGTH(r[me].log);
		if
		:: vouches && me == BAD -> r[me].trust = REJOINING; vouchedBy = r[me].grantAt
		:: vouches && me != BAD -> r[me].vouchAt = r[me].grantAt
		:: else
		fi;
		advance()
	:: else
	fi
}

inline standAgain() {
	printf("%d has won epoch %d, and stands again\n", me, r[me].epoch);
	next = r[me].epoch + 1;
	if
	:: next <= EPOCHS -> begin(next); r[me].again = 1
	:: else -> follow(me, 0)
	fi
}

#define WOULD_VOTE(n, inEpoch) ((n) != me && HAS(VOTING(r[me].stage), n) && r[n].epoch < (inEpoch) && COVERS(r[me].log, r[n].log) && \
                                MAY_VOTE(n) && MAY_VOTE(me))

/* A campaign ends with its last vote. A patient one lets a majority pass, and waits for everyone, as standAgainToVouch does. */
inline count(n, patient) {
	printf("%d votes for %d in epoch %d\n", n, me, r[me].epoch);
	follow(n, r[me].epoch);
	r[me].votes = r[me].votes | !(r[me].stale && n == BAD) << n; /* See election.onReboot. */
	r[me].sound = r[me].sound | COUNTS(n) << n;
	r[me].sound = (patient -> 0 : r[me].sound);
	if
	:: HAS_MAJORITY && !MUST_WIN_AGAIN -> lead(false)
	:: HAS_MAJORITY && MUST_WIN_AGAIN -> standAgain()
	:: !HAS_MAJORITY && HAS_EVERYONE -> lead(true)
	:: else
	fi
}

inline getVote(n) { r[me].role == STANDS && WOULD_VOTE(n, r[me].epoch) -> count(n, false) }

/* A campaign begins with its first vote. Until then it would only have raised its own epoch. */
inline stand(n, newEpoch, patient) {
	HAS(VOTING(r[me].stage), me) && newEpoch > r[me].epoch && newEpoch <= EPOCHS && WOULD_VOTE(n, newEpoch) ->
	printf("%d stands in epoch %d\n", me, newEpoch);
	begin(newEpoch);
	count(n, patient)
}

/* ---- The old disk ---- */

/* A disk knows that the change of members before its last has committed, and learnt that no sooner than it happened.
 * It goes back to the lowest epoch that it can have had, since a higher one only takes choices away. */
inline rollBack(entries, oldStage) {
	me == BAD && !rolledBack && MAY_KEEP(entries, oldStage) && entries <= LENGTH(r[me].log) && oldStage <= r[me].stage &&
	oldStage <= STAGE_OF(PREFIX(r[me].log, entries)) && oldStage + 1 >= STAGE_OF(PREFIX(r[me].log, entries)) ->
	rolledBack = 1;
	follow(me, 0);
	r[me].log = PREFIX(r[me].log, entries);
	r[me].stage = oldStage;
	r[me].epoch = 1;
	follow(me, EPOCH_OF(r[me].log));
	follow(me, settledIn[oldStage]);
	r[me].trust = SUSPECT;
	printf("%d goes back to %d entries, epoch %d and stage %d\n", me, entries, r[me].epoch, oldStage);
	settledIn[JOINT] = 0; settledIn[LEFT] = 0;
	for (i : 0 .. NODES - 1) { r[i].stale = r[i].role == STANDS }
}

#define any_replica(action) step(action(0)) step(action(1)) step(action(2)) step(action(3))
#define stand_in(e)         stand_for(e, false) stand_for(e, true)
#define stand_for(e, all)   step(stand(0, e, all)) step(stand(1, e, all)) step(stand(2, e, all)) step(stand(3, e, all))
#define back_to(entries)    step(rollBack(entries, PLAIN)) step(rollBack(entries, JOINT)) step(rollBack(entries, LEFT))

active [NODES] proctype replica() {
	/* north-1 leads epoch 1, and has just proposed that both the leaver and the newcomer vote. */
	d_step {
		started == me;
		r[me].epoch = 1;
		r[me].trust = VOUCHED;
		if
		:: me == 0 -> r[me].role = LEADS; r[me].grantAt = 1; append(JOINT); advance(); won = ONE(1)
		:: else
		fi;
		started++
	}
	started == NODES;
end:
	do
	step(proposeNextStage())
	any_replica(copyTo)
	any_replica(learnMembers)
	step(proposeVouch())
	step(letRejoin())
	stand_in(2) stand_in(3) stand_in(4)
	any_replica(getVote)
	back_to(0) back_to(1) back_to(2) back_to(3) back_to(4)
	od
}
