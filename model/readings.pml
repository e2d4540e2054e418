/*
 * The readings of the clock that come with an election. It mirrors tenure.clockCheckedBefore.
 *
 * A bet with a deadline waits at a replica, which stands, asks a voter for the time, and decides.
 * Its machine may freeze at any step, which stops both of its clocks, so one number stands for both.
 * The voter knows the true time, and stands for the rest of a majority. The tolerance is zero.
 */

#include "sites.pml"

#define NOT_AFTER 3
#define END       7
#define NEVER     255

byte time, clock;
byte arrivedAt = NEVER, trulyArrivedAt; /* This and the times below are by the replica's clock. */
byte stoodAt = NEVER;
byte askedAt = NEVER;
byte reading = NEVER;                   /* The voter's answer. It may take any time to arrive. */

hidden byte no_late_bet_is_accepted;

#ifdef NO_EARLIER_ARRIVAL
#define WAITED_FOR_THE_ELECTION true
#elif defined(NO_STRICTLY_EARLIER)
#define WAITED_FOR_THE_ELECTION (arrivedAt <= stoodAt)
#else
#define WAITED_FOR_THE_ELECTION (arrivedAt < stoodAt)
#endif

#ifdef NO_LATER_QUESTION
#define READ_SINCE_IT_STOOD true
#else
#define READ_SINCE_IT_STOOD (askedAt >= stoodAt)
#endif

#define CHECKED (stoodAt != NEVER && WAITED_FOR_THE_ELECTION && READ_SINCE_IT_STOOD && reading <= clock)

inline accept() {
	arrivedAt != NEVER && CHECKED && clock <= NOT_AFTER ->
	printf("the bet is accepted at %d by the replica's clock\n", clock);
	check(no_late_bet_is_accepted, trulyArrivedAt <= NOT_AFTER)
}

active proctype replica() {
end:
	do
	either(time < END -> time++; clock++)
	either(time < END -> time++; printf("the machine is frozen for a tick\n"))
	either(arrivedAt == NEVER -> arrivedAt = clock; trulyArrivedAt = time; printf("the bet arrives at %d\n", time))
	either(stoodAt == NEVER -> stoodAt = clock; printf("the replica stands\n"))
	either(askedAt == NEVER -> askedAt = clock; printf("it asks for the time\n"))
	either(askedAt != NEVER && reading == NEVER -> reading = time; printf("the voter reads %d\n", time))
	either(accept())
	od
}
