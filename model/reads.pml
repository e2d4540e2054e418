/*
 * Owner reads, as part of release.pml. That model has no clock, so an owner
 * never notices that its lease has run out: its clock may as well be frozen.
 *
 * A read waits for the owner's whole log as it was when the read arrived. It is
 * stale only if that log lacks an entry which was released by then, so only
 * such a read is followed. Its round must never be confirmed.
 */

byte readIn;   /* The epoch of the owner that holds the read, or 0. */
byte accepted; /* Who accepted a round that began after it arrived. */

hidden byte no_owner_read_is_stale;

#ifdef NO_ROUND
#define CONFIRMED true
#else
#define CONFIRMED MAJORITY(accepted)
#endif

inline beginRead() {
	HAS(owners & vouched, me) && readIn == 0 && !WITHIN(released, written[epoch[me]]) ->
	readIn = epoch[me];
	join(accepted);
	check(no_owner_read_is_stale, !CONFIRMED)
}

inline acceptRound() {
	readIn != 0 && FOLLOWS(readIn) ->
	follow(readIn);
	join(accepted);
	check(no_owner_read_is_stale, !CONFIRMED)
}
