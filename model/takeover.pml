/*
 * The first round trip of an epoch. It mirrors tenure.mayInherit, service.inherit
 * and followers.onVote in internal/core/replica.
 *
 * A winner decides at once, before its grant is released, on top of the entries
 * that it inherits. And it takes each vote as that voter's first acknowledgement.
 *
 * There is one key, which clients retry for ever. There are no leases: an old owner
 * goes on until it hears of a newer epoch. Old disks are release.pml's subject.
 */

#include "sites.pml"

#ifndef EPOCHS
#define EPOCHS 3
#endif
#define LONGEST (2 * EPOCHS) /* Each epoch adds its grant, and at most one record. */

/* Every log is the first few entries of some epoch's owner's log. */
typedef Log { byte from, length }
typedef Epoch {
	byte owner, votes, length;
	bool won, leads, hasKey;
	byte madeIn[LONGEST + 1]; /* The epoch of each entry. */
	byte keyAt;               /* The entry that holds the key's record, or zero. */
	Log  votedWith[VOTERS];   /* As each vote tells it. */
	byte credited[VOTERS]
}

Epoch ep[EPOCHS + 1];
byte  newest;
byte  epoch[VOTERS];
Log   memory[VOTERS], disk[VOTERS];
Log   shown; /* The longest log that any owner has applied. */

hidden byte i, holders, upTo;
hidden byte a_key_is_decided_once, what_was_shown_stays, a_credited_copy_exists;

#define mine            ep[epoch[me]]
#define OWNS            (mine.leads && mine.owner == me)
#define END(l)          ep[l.from].madeIn[l.length]
#define SYNCED          (memory[me].from == disk[me].from && memory[me].length == disk[me].length)
#define AGREE(a, b, n)  (ep[a].madeIn[n] == ep[b].madeIn[n])
#define HOLDS(l, e, n)  (l.length >= (n) && AGREE(l.from, e, n))
#define COVERS(e, l)    (ep[e].madeIn[ep[e].length] > END(l) || \
                         ep[e].madeIn[ep[e].length] == END(l) && ep[e].length >= l.length)

/* A log is named by the epoch of its last entry, so that equal logs are equal states. */
inline set(l, e, n) { l.from = ep[e].madeIn[n]; l.length = n }

/* Its acknowledgement arrives at once, but the owner may act on it at any later time. */
inline sync() {
	set(disk[me], memory[me].from, memory[me].length);
	if
	:: mine.leads && disk[me].from == epoch[me] -> mine.credited[me] = disk[me].length
	:: else
	fi
}

/* Without CRASHES, a disk syncs each write at once. */
inline write(e, n) {
	set(memory[me], e, n);
#ifndef CRASHES
	sync()
#endif
}

inline append() {
	mine.length++;
	mine.madeIn[mine.length] = epoch[me];
	write(epoch[me], mine.length)
}

inline resign() {
	if
	:: epoch[me] > 0 && mine.owner == me ->
		mine.leads = false;
		mine.hasKey = false;
		mine.votes = 0;
		for (i : 0 .. VOTERS - 1) { mine.credited[i] = 0; set(mine.votedWith[i], 0, 0) }
	:: else
	fi
}

inline enter(e) {
	if
	:: e > epoch[me] -> resign()
	:: else
	fi;
	epoch[me] = e
}

inline stand() {
	if
	:: newest < EPOCHS && SYNCED && (newest > 0 || me == 0) -> /* Until then the voters are alike. */
		newest++;
		enter(newest);
		mine.owner = me;
		mine.votes = ONE(me);
		mine.length = memory[me].length;
		for (i : 1 .. mine.length) { mine.madeIn[i] = ep[memory[me].from].madeIn[i] }
		mine.keyAt = (ep[memory[me].from].keyAt <= mine.length -> ep[memory[me].from].keyAt : 0);
		printf("%d stands in epoch %d with %d entries\n", me, newest, mine.length)
	:: else
	fi
}

#ifdef NO_SYNCED_VOTE
#define MAY_VOTE true
#else
#define MAY_VOTE SYNCED
#endif

/* A vote that is cast after the win stands for one that arrives after it. */
inline vote(e) {
	if
	:: e <= newest && e > epoch[me] && COVERS(e, memory[me]) && MAY_VOTE ->
		enter(e);
		if
		:: mine.votes != 0 -> /* The candidate has not given up. */
			join(mine.votes);
			set(mine.votedWith[me], memory[me].from, memory[me].length)
		:: else
		fi;
		printf("%d votes in epoch %d with %d entries\n", me, e, memory[me].length)
	:: else
	fi
}

inline apply(n) {
	check(what_was_shown_stays, AGREE(shown.from, epoch[me], (n < shown.length -> n : shown.length)));
	if
	:: n > shown.length -> set(shown, epoch[me], n)
	:: else
	fi
}

/* The ledger has applied what was shown, at best. The draft takes in the rest of the log. */
inline win() {
	if
	:: epoch[me] > 0 && mine.owner == me && !mine.won && MAJORITY(mine.votes) ->
		mine.won = true;
		mine.leads = true;
#ifdef NO_INHERITING
		mine.hasKey = mine.keyAt > 0 && HOLDS(shown, epoch[me], mine.keyAt);
#else
		mine.hasKey = mine.keyAt > 0;
#endif
#ifdef NO_WAIT_FOR_RELEASE
		upTo = mine.length;
		apply(upTo); /* It applies what it inherits instead. */
#endif
		append();
		printf("%d wins epoch %d\n", me, epoch[me])
	:: else
	fi
}

inline decide() {
	if
	:: OWNS && !mine.hasKey ->
		printf("%d decides the key in epoch %d\n", me, epoch[me]);
		check(a_key_is_decided_once, mine.keyAt == 0);
		append();
		mine.keyAt = mine.length;
		mine.hasKey = true
	:: else
	fi
}

#ifdef NO_SAME_END
#define ON_MY_LOG(l) (l.length <= mine.length)
#else
#define ON_MY_LOG(l) (l.length <= mine.length && AGREE(l.from, epoch[me], l.length))
#endif

inline credit(v) {
	if
	:: OWNS && HAS(mine.votes, v) && ON_MY_LOG(mine.votedWith[v]) && mine.votedWith[v].length > mine.credited[v] ->
		mine.credited[v] = mine.votedWith[v].length;
		printf("%d credits %d with %d entries, on its vote\n", me, v, mine.credited[v]);
		check(a_credited_copy_exists, epoch[v] > epoch[me] || HOLDS(disk[v], epoch[me], mine.credited[v]));
		set(mine.votedWith[v], 0, 0)
	:: else
	fi
}

/* Entries arrive one at a time, however long after their owner has gone. */
inline receive(e) {
	if
	:: e <= newest && e >= epoch[me] && ep[e].won && ep[e].owner != me ->
		enter(e);
		i = 1;
		do
		:: i <= ep[e].length && HOLDS(memory[me], e, i) -> i++
		:: else -> break
		od;
		if
		:: i <= ep[e].length -> write(e, i)
		:: else
		fi
	:: else
	fi
}

inline crash() {
	set(memory[me], disk[me].from, disk[me].length);
	resign()
}

/* As in release.pml, a majority is enough. That is no later than any real release. */
inline release(butLast) {
	upTo = (mine.length > butLast -> mine.length - butLast : 0);
	holders = 0;
	for (i : 0 .. VOTERS - 1) { holders = holders | (mine.credited[i] >= upTo -> ONE(i) : 0) }
	if
	:: OWNS && upTo > 0 && mine.madeIn[upTo] == epoch[me] && MAJORITY(holders) ->
		printf("%d releases %d entries in epoch %d\n", me, upTo, epoch[me]);
		apply(upTo)
	:: else
	fi
}

#if EPOCHS == 2
#define any_epoch(step) either(step(1)) either(step(2))
#else
#define any_epoch(step) either(step(1)) either(step(2)) either(step(3))
#endif

active [VOTERS] proctype replica() {
end:
	do
	either(stand())
	any_epoch(vote)
	either(win())
	either(decide())
	any_voter(credit)
	any_epoch(receive)
#ifdef CRASHES
	either(sync())
	either(crash())
#endif
	either(release(0))
	either(release(1))
	od
}
