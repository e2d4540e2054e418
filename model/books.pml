/*
 * Two shards' logs, for funds.pml and reconcile.pml: one keeps an account's statement, and the other a market.
 *
 * A release moves money as a payout does, so payouts stand for both.
 */

#ifndef BETS
#define BETS 2
#endif
#ifndef PAYOUTS
#define PAYOUTS 1
#endif
#ifndef STAKES
#define STAKES 2 /* A stake is from 1 to this. A payout or a withdrawal is 1. */
#endif
#define FUNDS 2 /* The one deposit. */

#define ACCOUNT 0
#define MARKET  1

mtype = {
	deposit, withdrawal, debit, refund, settlement, credit, undone, charge, exclusion, reopen, /* On the statement. */
	bet, payout, paid, reversal, charged, grant,                                               /* On the market. */
	accepted, rejected, aborted
}

typedef Entry {
	mtype kind, outcome;
	byte  key, amount;
	byte  stamp; /* The place in its own log. */
	byte  needs  /* A stamp of the other shard, or zero. */
}
typedef Log { byte length, released; Entry at[LONGEST + 1] }

Log  shard[2];
byte epoch = 1;

/* If the two share a shard, they are parts of one log. This says which has each of its entries. */
#ifdef ONE_SHARD
bit order[2 * LONGEST + 1];
#define noteOrder(side) order[shard[ACCOUNT].length + shard[MARKET].length] = side
#else
#define noteOrder(side) skip
#endif

#define statement shard[ACCOUNT]
#define market    shard[MARKET]

/* Stamps compare by epoch first. The serial counts the records that concern money. */
#define STAMP(e, serial) (16 * (e) + (serial))
#define SERIAL(stamp)    ((stamp) % 16)

hidden byte  i, j, s, found, other, fence, serial, need;
hidden short balance, held, escrow, paidIn, ample;

/* find leaves the place of the last such entry among a log's first n, or zero. */
inline find(where, side, n, what, id) {
	where = 0;
	for (j : 1 .. n) { where = (shard[side].at[j].kind == what && shard[side].at[j].key == id -> j : where) }
}

#ifdef NO_COUNTING_ABORTS
#define COUNTS(what, how) (what != settlement && what != paid && what != charged && what != grant && how != aborted)
#else
#define COUNTS(what, how) (what != settlement && what != paid && what != charged && what != grant)
#endif

inline append(side, what, id, sum, how, needed) {
	serial = SERIAL(shard[side].at[shard[side].length].stamp) + COUNTS(what, how);
	shard[side].length++;
	noteOrder(side);
	s = shard[side].length;
	shard[side].at[s].kind = what;
	shard[side].at[s].key = id;
	shard[side].at[s].amount = sum;
	shard[side].at[s].outcome = how;
	shard[side].at[s].stamp = STAMP((side == MARKET -> epoch : 0), serial);
	shard[side].at[s].needs = needed;
	printf("%e %d of %d: %e\n", what, id, sum, how)
}

inline dropLast(side) {
	s = shard[side].length;
	shard[side].at[s].kind = 0;
	shard[side].at[s].key = 0;
	shard[side].at[s].amount = 0;
	shard[side].at[s].outcome = 0;
	shard[side].at[s].stamp = 0;
	shard[side].at[s].needs = 0;
	noteOrder(0);
	shard[side].length--
}

#define IS(e, what) (e.kind == what && e.outcome == accepted)

/* addUpStatement sets balance, held and paidIn from the first n entries. */
inline addUpStatement(n) {
	balance = 0; held = 0; paidIn = 0;
	for (i : 1 .. n) {
		if
		:: IS(statement.at[i], deposit)    -> balance = balance + FUNDS; paidIn = paidIn + FUNDS
		:: IS(statement.at[i], withdrawal) -> balance--; paidIn--
		:: IS(statement.at[i], credit)     -> balance++
		:: IS(statement.at[i], undone)     -> balance--
		:: IS(statement.at[i], debit)      -> balance = balance - statement.at[i].amount; held = held + statement.at[i].amount
		:: IS(statement.at[i], refund)     -> balance = balance + statement.at[i].amount; held = held - statement.at[i].amount
		:: IS(statement.at[i], settlement) -> held = held - statement.at[i].amount
		:: else
		fi
	}
}

inline addUpMarket(n) {
	escrow = 0;
	for (i : 1 .. n) {
		if
		:: IS(market.at[i], bet)    -> escrow = escrow + market.at[i].amount
		:: IS(market.at[i], payout) -> escrow--
		:: else
		fi
	}
}

/* newestCredited leaves the newest stamp of a credit among the first n entries. */
inline newestCredited(n) {
	fence = 0;
	for (i : 1 .. n) { fence = (statement.at[i].kind == credit && statement.at[i].needs > fence -> statement.at[i].needs : fence) }
}

inline takeDeposit() {
	find(found, ACCOUNT, statement.length, deposit, 0);
	if
	:: !found -> append(ACCOUNT, deposit, 0, FUNDS, accepted, 0)
	:: else
	fi
}

byte key, stake, seen, also;

/* The choices are made inside the step, and are no part of the state. */
#define choosing(choices, step) :: atomic { choices; d_step { step; key = 0; stake = 0; seen = 0; also = 0 } }
#define A_BET    select(key : 1 .. BETS)
#define A_STAKE  select(stake : 1 .. STAKES)
#define A_PAYOUT select(key : 1 .. PAYOUTS)
