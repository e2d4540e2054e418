/*
 * The provisional debit of an account with a limit. It mirrors core/ledger/draft_limits.go and core/service/policy_limits.go.
 *
 * The account may stake one bet a day. Its owner and the market's may each freeze for any time, which stops their clocks.
 * CHECKED stands for readings.pml: a majority's readings, taken after a bet had entered the cluster, agree with a clock.
 * A day has two ticks, of which the second is its last seconds. A debit that is open may be swept at any step.
 */

#include "sites.pml"

#define BETS   3
#define END    4
#define NEVER  255
#define DAY(t)  ((t) / 2)
#define LATE(t) ((t) % 2 == 1)
#define CHECKED(clock, b) (clock >= enteredAt[b])

#define NEW      0
#define DEBITED  1
#define OVER     2

byte time, accounts, markets;    /* The true time, and the two owners' clocks. */
byte newest, used, held;         /* The account: the time of its newest entry, that day's count, and its open debits. */
byte enteredAt[BETS] = NEVER;    /* By the true time. */
byte stage[BETS], countedIn[BETS];
bool provisional[BETS];
byte accepted[DAY(END) + 1];     /* Bets, by the day that counted them. */

hidden byte no_limit_is_passed, no_bet_counts_in_a_day_that_was_over, a_rejection_is_true;

#define DATE (accounts > newest -> accounts : newest)
#define USED (DAY(DATE) == DAY(newest) -> used : 0)

#ifdef NO_CHECKED_REJECTION
#define HAS_ROOM true
#else
#define HAS_ROOM (used == 0)
#endif

#ifdef NO_CHECKED_LAST_SECONDS
#define MAY_SKIP_CHECK HAS_ROOM
#else
#define MAY_SKIP_CHECK (HAS_ROOM && !LATE(DATE))
#endif

inline enter(b) {
	enteredAt[b] == NEVER ->
	enteredAt[b] = time;
	printf("bet %d enters the cluster at %d\n", b, time)
}

/* A debit that is over the limit only by open ones waits for them. */
inline debit(b) {
	enteredAt[b] != NEVER && stage[b] == NEW && (MAY_SKIP_CHECK || CHECKED(accounts, b)) && (used == 0 || held == 0) ->
	used = USED;
	newest = DATE;
	printf("bet %d meets a count of %d, at %d by the account's clock\n", b, used, newest);
	if
	:: used == 0 -> used++; held++; stage[b] = DEBITED; countedIn[b] = DAY(newest); provisional[b] = !LATE(newest)
	:: else -> stage[b] = OVER; check(a_rejection_is_true, DAY(newest) >= DAY(enteredAt[b]) && accepted[DAY(newest)] > 0)
	fi
}

#if defined(NO_END_DAY)
#define IN_ITS_DAY(b) CHECKED(markets, b)
#elif defined(NO_CHECKED_MARKET)
#define IN_ITS_DAY(b) (DAY(markets) <= countedIn[b])
#else
#define IN_ITS_DAY(b) (CHECKED(markets, b) && DAY(markets) <= countedIn[b])
#endif

inline place(b) {
	stage[b] == DEBITED && (!provisional[b] || IN_ITS_DAY(b)) ->
	printf("bet %d is accepted, and counts in day %d\n", b, countedIn[b]);
	stage[b] = OVER;
	held--;
	accepted[countedIn[b]]++;
	check(no_limit_is_passed, accepted[countedIn[b]] == 1);
	check(no_bet_counts_in_a_day_that_was_over, countedIn[b] >= DAY(enteredAt[b]))
}

inline refund(b) {
	stage[b] == DEBITED ->
	printf("bet %d is aborted, and refunded\n", b);
	stage[b] = OVER;
	held--;
	used = USED;
	newest = DATE;
	used = used - (countedIn[b] == DAY(newest))
}

active proctype cluster() {
end:
	do
	either(time < END -> time++; printf("it is %d\n", time))
	either(accounts < time -> accounts++)
	either(markets < time -> markets++)
	of_three(enter)
	of_three(debit)
	of_three(place)
	of_three(refund)
	od
}
