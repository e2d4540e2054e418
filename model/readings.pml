/*
 * The readings of the clocks on which an owner may judge a deadline. It mirrors core/service/deadlines.go.
 *
 * A bet enters at the owner, or at a replica that forwards it with a reading of its own clock. It may then wait for anything,
 * such as its debit or an election, and keeps the moment of its arrival. The sender may have its neighbour second it, with a reading. Any minority of the machines may freeze, together or
 * apart, which stops their clocks. Every message may take any time. The tolerance is zero.
 */

#define COPIES 2
#include "sites.pml"

#define OWNER     0
#define SENDER    2
#define SECONDER  3
#define NOT_AFTER 1
#define END       3
#define NEVER     255

byte time, clock[VOTERS];
byte faulty;                     /* Those that have ever been frozen. */
byte enteredAt = NEVER;          /* By the true time. */
byte forwardedAt = NEVER;        /* The reading that goes with the bet. */
byte secondedAt = NEVER, secondedBy; /* The neighbour's reading, and the neighbour if that agreed. */
byte awake;                      /* The owner's Time.Awake, which the next two are by. */
byte arrivedAt = NEVER, askedAt = NEVER;
byte seenBy, agreeing;           /* Who agreed by the forward, and who by an answer. */
byte answering = NEVER, reading; /* The answer that is on its way. */

hidden byte no_late_bet_is_accepted;

inline tick(frozen) {
	time < END && COUNT(faulty | (frozen)) <= COPIES ->
	faulty = faulty | (frozen);
	time++;
	clock[0] = clock[0] + 1 - HAS(frozen, 0);
	clock[1] = clock[1] + 1 - HAS(frozen, 1);
	clock[2] = clock[2] + 1 - HAS(frozen, 2);
	clock[3] = clock[3] + 1 - HAS(frozen, 3);
	clock[4] = clock[4] + 1 - HAS(frozen, 4);
	printf("time passes, but for the set %d\n", frozen)
}

#define freezeAlone(i)     tick(ONE(i))
#define freezeWithOwner(i) tick(ONE(i) | ONE(OWNER))

inline arrive() {
#ifndef NO_NEW_MOMENT
	awake++;
#endif
	arrivedAt = awake;
	printf("the bet reaches the owner at %d\n", time)
}

#ifdef NO_READING_AFTER_THE_BET
#define MAY_READ true
#else
#define MAY_READ (enteredAt != NEVER)
#endif

inline takeForward() {
	enteredAt != NEVER && forwardedAt != NEVER && arrivedAt == NEVER ->
	arrive();
#ifdef NO_AGREEING_SENDER
	seenBy = ONE(SENDER)
#else
	seenBy = (forwardedAt <= clock[OWNER] -> ONE(SENDER) : 0)
#endif
}

#ifdef NO_SECOND_AFTER_THE_BET
#define MAY_SECOND true
#else
#define MAY_SECOND (forwardedAt != NEVER)
#endif

inline takeSecond() {
#ifdef NO_AGREEING_SECOND
	secondedAt != NEVER ->
#else
	secondedAt != NEVER && secondedAt <= clock[OWNER] ->
#endif
	secondedBy = ONE(SECONDER)
}

inline answer(i) {
	i != OWNER && askedAt != NEVER && answering == NEVER && !HAS(agreeing, i) ->
	answering = i;
	reading = clock[i];
	printf("voter %d reads %d\n", i, reading)
}

inline takeAnswer() {
	answering != NEVER ->
	agreeing = agreeing | (reading <= clock[OWNER] -> ONE(answering) : 0);
	answering = NEVER;
	reading = 0
}

#ifdef NO_LATER_QUESTION
#define READ_SINCE agreeing
#else
#define READ_SINCE (askedAt != NEVER && askedAt >= arrivedAt -> agreeing : 0)
#endif

#ifdef NO_MAJORITY
#define CHECKED (seenBy != 0)
#else
#define CHECKED MAJORITY(ONE(OWNER) | seenBy | (seenBy != 0 -> secondedBy : 0) | READ_SINCE)
#endif

inline accept() {
	arrivedAt != NEVER && CHECKED && clock[OWNER] <= NOT_AFTER ->
	printf("the bet is accepted at %d by the owner's clock\n", clock[OWNER]);
	check(no_late_bet_is_accepted, enteredAt <= NOT_AFTER)
}

active proctype cluster() {
end:
	do
	either(tick(0))
	any_voter(freezeAlone)
	any_voter(freezeWithOwner)
	either(enteredAt == NEVER -> enteredAt = time; printf("the bet enters the cluster at %d\n", time))
	either(enteredAt != NEVER && arrivedAt == NEVER -> arrive())
	either(MAY_READ && forwardedAt == NEVER -> forwardedAt = clock[SENDER]; printf("the sender reads %d\n", forwardedAt))
	either(takeForward())
	either(MAY_SECOND && secondedAt == NEVER -> secondedAt = clock[SECONDER]; printf("the neighbour reads %d\n", secondedAt))
	either(takeSecond())
	either(askedAt == NEVER -> askedAt = awake; printf("the owner asks for the time\n"))
	any_voter(answer)
	either(takeAnswer())
	either(accept())
	od
}
