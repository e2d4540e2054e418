/*
 * Money between two shards: one keeps an account's statement, and the other a market.
 *
 * Each shard is a log, of which a first part is released. Its owner decides on the whole
 * log, and a failover may drop the rest. What one shard hears of the other is any released
 * prefix, however old, at any time and any number of times. That stands for stale replicas,
 * deposed owners, and messages that are late, lost or repeated, so there are no messages.
 *
 * Clients repeat every key for ever, with either stake. A request that is parked or refused
 * is one whose step cannot be taken yet.
 */

#include "sites.pml"

#ifndef BETS
#define BETS 2
#endif
#ifndef PAYOUTS
#define PAYOUTS 1
#endif
#ifndef EPOCHS
#define EPOCHS 1 /* Of the market's shard. A restore begins one more. */
#endif
#define FUNDS   2 /* The one deposit. A stake is 1 or 2, and a payout or withdrawal is 1. */
#define LONGEST (2 * BETS + 2 * PAYOUTS + EPOCHS + 3)

#define ACCOUNT 0
#define MARKET  1

mtype = {
	deposit, withdrawal, debit, refund, settlement, credit, /* On the statement. */
	bet, payout, paid, grant,                               /* On the market. */
	accepted, rejected, aborted
}

typedef Entry {
	mtype kind, outcome;
	byte  key, amount;
	byte  mark; /* The place in its own log. */
	byte  needs /* A mark of the other shard, or zero. */
}
typedef Log { byte length, released; Entry at[LONGEST + 1] }

Log  shard[2];
byte epoch = 1;
bool restored;

#define statement shard[ACCOUNT]
#define market    shard[MARKET]

/* Marks compare by epoch first. The serial counts the records that concern money. */
#define MARK(e, serial) (16 * (e) + (serial))
#define SERIAL(mark)    ((mark) % 16)

hidden byte  i, j, s, found, other, fence, serial, need;
hidden short balance, held, escrow, paidIn, ample;
hidden byte  cut[2];
hidden byte  no_overdraft, no_money_is_made, a_key_moves_money_once, a_rejection_is_true,
             an_answered_payout_can_be_spent, the_books_balance_at_rest,
             a_backup_keeps_what_was_answered, a_fresh_request_is_not_refused;

/* What may be told to the other shard. */
#ifdef NO_RELEASED_DEBIT
#define DEBIT_TOLD statement.length
#else
#define DEBIT_TOLD statement.released
#endif
#ifdef NO_RELEASED_OUTCOME
#define OUTCOME_TOLD market.length
#else
#define OUTCOME_TOLD market.released
#endif
#ifdef NO_RELEASED_PAYOUT
#define PAYOUT_TOLD market.length
#else
#define PAYOUT_TOLD market.released
#endif
#ifdef NO_RELEASED_CREDIT
#define CREDIT_TOLD statement.length
#else
#define CREDIT_TOLD statement.released
#endif

/* find leaves the place of the last such entry among a log's first n, or zero. */
inline find(where, side, n, what, id) {
	where = 0;
	for (j : 1 .. n) { where = (shard[side].at[j].kind == what && shard[side].at[j].key == id -> j : where) }
}

/* findClosing leaves the place of a debit's refund or settlement, or zero. */
inline findClosing(where, n, id) {
	where = 0;
	for (j : 1 .. n) {
		where = ((statement.at[j].kind == refund || statement.at[j].kind == settlement) && statement.at[j].key == id -> j : where)
	}
}

#ifdef NO_COUNTING_ABORTS
#define COUNTS(what, how) (what != settlement && what != paid && what != grant && how != aborted)
#else
#define COUNTS(what, how) (what != settlement && what != paid && what != grant)
#endif

inline append(side, what, id, sum, how, needed) {
	serial = SERIAL(shard[side].at[shard[side].length].mark) + COUNTS(what, how);
	shard[side].length++;
	s = shard[side].length;
	shard[side].at[s].kind = what;
	shard[side].at[s].key = id;
	shard[side].at[s].amount = sum;
	shard[side].at[s].outcome = how;
	shard[side].at[s].mark = MARK((side == MARKET -> epoch : 0), serial);
	shard[side].at[s].needs = needed;
	printf("%e %d of %d: %e\n", what, id, sum, how)
}

inline dropLast(side) {
	s = shard[side].length;
	shard[side].at[s].kind = 0;
	shard[side].at[s].key = 0;
	shard[side].at[s].amount = 0;
	shard[side].at[s].outcome = 0;
	shard[side].at[s].mark = 0;
	shard[side].at[s].needs = 0;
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

/* ---- The account's owner ---- */

inline takeDeposit() {
	find(found, ACCOUNT, statement.length, deposit, 0);
	if
	:: !found -> append(ACCOUNT, deposit, 0, FUNDS, accepted, 0)
	:: else
	fi
}

#ifdef NO_PARKING
#define AT_BEST balance
#else
#define AT_BEST (balance + held)
#endif

/* What is short only by open debits waits for them. */
inline spend(what, id, sum) {
	addUpStatement(statement.length);
	if
	:: sum <= balance -> append(ACCOUNT, what, id, sum, accepted, 0)
	:: sum > AT_BEST  -> append(ACCOUNT, what, id, sum, rejected, 0)
	:: else
	fi
}

inline withdraw() {
#ifdef WITHDRAWAL
	find(found, ACCOUNT, statement.length, withdrawal, 0);
	if
	:: !found -> spend(withdrawal, 0, 1)
	:: else
	fi
#endif
	skip
}

/* fenceOf leaves the newest mark among the debits that were closed in the first n entries. */
inline fenceOf(n) {
	fence = 0;
	for (i : 1 .. n) {
		if
		:: statement.at[i].kind == refund || statement.at[i].kind == settlement ->
#ifdef NO_NEWEST_MARK
			fence = statement.at[i].needs
#else
			fence = (statement.at[i].needs > fence -> statement.at[i].needs : fence)
#endif
		:: else
		fi
	}
}

#ifdef NO_APPLIED_EPOCH
#define MARK_AT(n) MARK(epoch, SERIAL(market.at[n].mark))
#else
#define MARK_AT(n) market.at[n].mark
#endif
#ifdef NO_FENCE
#define FRESH(n) true
#else
#define FRESH(n) (MARK_AT(n) >= fence)
#endif

/*
 * A replica of the market that had applied n entries lacked the key. The account has
 * forgotten the debits that were closed in its first few entries, and does not read its disk.
 */
inline takeDebit(id, stake, n, forgotten) {
	find(found, MARKET, n, bet, id);
	find(other, ACCOUNT, statement.length, debit, id);
	findClosing(need, statement.length, id);
	fenceOf(forgotten);
	if
	:: !found && (!other || need > other && need <= forgotten) && FRESH(n) ->
		check(a_key_moves_money_once, !other);
		spend(debit, id, stake)
	:: else
	fi
}

#ifdef NO_REFUND_KEY
#define STILL_OPEN true
#else
#define STILL_OPEN !need
#endif
#ifdef NO_VERDICT
#define WAS_DEBITED true
#else
#define WAS_DEBITED (statement.at[other].outcome == accepted)
#endif
#ifdef NO_OUTCOME_NEED
#define OUTCOME_NEED(n) 0
#else
#define OUTCOME_NEED(n) market.at[n].mark
#endif

/* The market's first n entries have the key's outcome. It was sent, or a sweep asked for it. */
inline close(id, n) {
	find(found, MARKET, n, bet, id);
	find(other, ACCOUNT, statement.length, debit, id);
	findClosing(need, statement.length, id);
	if
	:: found && other && STILL_OPEN ->
		check(a_key_moves_money_once, !need);
		if
		:: WAS_DEBITED && market.at[found].outcome != accepted ->
			append(ACCOUNT, refund, id, statement.at[other].amount, accepted, OUTCOME_NEED(n))
		:: else ->
			append(ACCOUNT, settlement, id, statement.at[other].amount, statement.at[other].outcome, OUTCOME_NEED(n))
		fi
	:: else
	fi
}

/* newestCredited leaves the newest mark of a credit among the first n entries. */
inline newestCredited(n) {
	fence = 0;
	for (i : 1 .. n) { fence = (statement.at[i].kind == credit && statement.at[i].needs > fence -> statement.at[i].needs : fence) }
}

#ifdef NO_OWN_MARK
#define PAYOUT_MARK(n) market.at[n].mark
#else
#define PAYOUT_MARK(n) market.at[found].mark
#endif
#ifdef NO_LOOKUP
#define NOT_ON_DISK false
#define CREDITED    (other || market.at[found].mark <= fence)
#else
#define NOT_ON_DISK !other
#define CREDITED    other
#endif

/* A credit above the newest mark is new. Only the others are looked up on disk. */
inline takeCredit(id, n) {
	find(found, MARKET, n, payout, id);
	find(other, ACCOUNT, statement.length, credit, id);
	newestCredited(statement.length);
	if
	:: found && (PAYOUT_MARK(n) > fence || NOT_ON_DISK) ->
		check(a_key_moves_money_once, !other);
		append(ACCOUNT, credit, id, 1, accepted, PAYOUT_MARK(n))
	:: else
	fi
}

/* ---- The market's owner ---- */

#ifdef NO_FIRST_TERMS
#define STAKE(asked) asked
#else
#define STAKE(asked) statement.at[other].amount
#endif
#ifdef NO_DEBIT_NEED
#define DEBIT_NEED(n) 0
#else
#define DEBIT_NEED(n) statement.at[n].mark
#endif

/* The statement's first n entries have the debit. The market may have its own reasons to reject it. */
inline place(id, stake, n, allowed) {
	find(found, MARKET, market.length, bet, id);
	find(other, ACCOUNT, n, debit, id);
	if
	:: !found && other ->
		need = (allowed && statement.at[other].outcome == accepted -> accepted : rejected);
		append(MARKET, bet, id, STAKE(stake), need, DEBIT_NEED(n))
	:: else
	fi
}

/* For a client, or for a sweep. */
inline resolve(id) {
	find(found, MARKET, market.length, bet, id);
	if
	:: !found -> append(MARKET, bet, id, 0, aborted, 0)
	:: else
	fi
}

/* A payout that is rejected moves nothing, and is left out. */
inline payOut(id) {
	find(found, MARKET, market.length, payout, id);
	addUpMarket(market.length);
	if
	:: !found && escrow > 0 -> append(MARKET, payout, id, 1, accepted, 0)
	:: else
	fi
}

#ifdef NO_CREDIT_NEED
#define CREDIT_NEED(n) 0
#else
#define CREDIT_NEED(n) statement.at[n].mark
#endif

inline notePaid(id, n) {
	find(found, MARKET, market.length, payout, id);
	find(need, MARKET, market.length, paid, id);
	find(other, ACCOUNT, n, credit, id);
	newestCredited(n);
	if
	:: found && !need && CREDITED -> append(MARKET, paid, id, 1, accepted, CREDIT_NEED(n))
	:: else
	fi
}

/* ---- The logs ---- */

inline release(side) {
	if
	:: shard[side].released < shard[side].length ->
		shard[side].released++;
		printf("shard %d releases %d entries\n", side, shard[side].released)
	:: else
	fi
}

inline loseTail(side) {
	if
	:: shard[side].released < shard[side].length ->
		printf("shard %d loses entry %d\n", side, shard[side].length);
		dropLast(side)
	:: else
	fi
}

/* A new owner's grant is released before anything else happens. */
inline beginEpoch() {
	epoch++;
	append(MARKET, grant, 0, 0, accepted, 0);
	market.released = market.length
}

inline elect() {
	if
	:: epoch < EPOCHS -> beginEpoch()
	:: else
	fi
}

#define NEEDS_MORE(side, n) (SERIAL(shard[side].at[n].needs) > SERIAL(shard[1 - side].at[cut[1 - side]].mark))

/* trim shortens cut until it is closed. */
inline trim() {
	do
	:: found = false;
		for (s : ACCOUNT .. MARKET) {
			for (i : 1 .. cut[s]) {
				if
				:: NEEDS_MORE(s, i) -> cut[s] = i - 1; found = true
				:: else
				fi
			}
		}
		if
		:: !found -> break
		:: else
		fi
	od;
	skip
}

/* A backup copied each shard at a moment of its own. */
inline restore(ofStatement, ofMarket) {
	cut[ACCOUNT] = ofStatement;
	cut[MARKET] = ofMarket;
#ifndef NO_CLOSED_CUT
	trim();
#endif
	printf("a restore keeps %d and %d entries\n", cut[ACCOUNT], cut[MARKET]);
	for (j : ACCOUNT .. MARKET) {
		do
		:: shard[j].length > cut[j] -> dropLast(j)
		:: else -> break
		od;
		shard[j].released = cut[j]
	}
	restored = true;
	beginEpoch()
}

/* ---- What must hold ---- */

/* Not even the refunds that were still to come would have paid for it. */
inline checkRejection(n) {
	addUpStatement(n - 1);
	ample = balance;
	for (i : 1 .. n - 1) {
		find(found, MARKET, market.released, bet, statement.at[i].key);
		findClosing(need, n - 1, statement.at[i].key);
		if
		:: IS(statement.at[i], debit) && !need && found && market.at[found].outcome != accepted -> ample = ample + statement.at[i].amount
		:: else
		fi
	}
	check(a_rejection_is_true, ample < statement.at[n].amount)
}

#ifdef NO_WAIT_FOR_CREDIT
#define ANSWERS payout
#else
#define ANSWERS paid
#endif

/* What owners do unasked, until it is done. Any other step may never be taken. */
#ifdef NO_SWEEP_THAT_ASKS
#define SWEEPS_DEBIT !found
#elif defined(NO_SWEEP_THAT_RESOLVES)
#define SWEEPS_DEBIT found
#else
#define SWEEPS_DEBIT true
#endif
#ifdef NO_SWEEP_OF_PAYOUTS
#define SWEEPS_PAYOUT false
#else
#define SWEEPS_PAYOUT true
#endif

inline checkRest() {
	serial = statement.released == statement.length && market.released == market.length;
	for (s : 1 .. BETS) {
		find(found, MARKET, market.length, bet, s);
		find(other, ACCOUNT, statement.length, debit, s);
		findClosing(need, statement.length, s);
		serial = serial && !(other && !need && SWEEPS_DEBIT)
	}
	for (s : 1 .. PAYOUTS) {
		find(found, MARKET, market.length, payout, s);
		find(need, MARKET, market.length, paid, s);
		serial = serial && !(found && !need && SWEEPS_PAYOUT)
	}
	check(the_books_balance_at_rest, !serial || held == 0 && paidIn == balance + escrow)
}

inline audit() {
	for (s : 1 .. statement.released) {
		if
		:: statement.at[s].outcome == rejected && statement.at[s].kind != settlement -> checkRejection(s)
		:: else
		fi
	}
	for (s : 1 .. PAYOUTS) {
		find(found, MARKET, market.released, ANSWERS, s);
		find(other, ACCOUNT, statement.released, credit, s);
		check(an_answered_payout_can_be_spent, !found || other)
	}

	addUpStatement(statement.released);
	addUpMarket(market.released);
	check(no_overdraft, balance >= 0 && escrow >= 0);
	check(no_money_is_made, balance + escrow <= paidIn);
	checkRest();

	fenceOf(statement.released);
	check(a_fresh_request_is_not_refused, market.at[market.released].mark >= fence);

	/* So the longest closed cut of a backup that begins now has all of this. */
	cut[ACCOUNT] = statement.released;
	cut[MARKET] = market.released;
	trim();
	check(a_backup_keeps_what_was_answered, cut[ACCOUNT] == statement.released && cut[MARKET] == market.released)
}

byte key, stake, seen, also;

/* The choices are made inside the step, and are no part of the state. */
#define choosing(choices, step) :: atomic { choices; d_step { step; key = 0; stake = 0; seen = 0; also = 0 } }
#define A_BET    select(key : 1 .. BETS)
#define A_STAKE  select(stake : 1 .. 2)
#define A_PAYOUT select(key : 1 .. PAYOUTS)

active proctype world() {
end:
	do
	either(audit())
	either(takeDeposit())
	either(withdraw())
	choosing(A_BET; A_STAKE; select(seen : 0 .. market.released); select(also : 0 .. statement.released), takeDebit(key, stake, seen, also))
	choosing(A_BET; A_STAKE; select(seen : 0 .. DEBIT_TOLD); select(also : 0 .. 1), place(key, stake, seen, also))
	choosing(A_BET, resolve(key))
	choosing(A_BET; select(seen : 0 .. OUTCOME_TOLD), close(key, seen))
	choosing(A_PAYOUT, payOut(key))
	choosing(A_PAYOUT; select(seen : 0 .. PAYOUT_TOLD), takeCredit(key, seen))
	choosing(A_PAYOUT; select(seen : 0 .. CREDIT_TOLD), notePaid(key, seen))
	choosing(select(seen : ACCOUNT .. MARKET), release(seen))
	choosing(select(seen : ACCOUNT .. MARKET), loseTail(seen))
	either(elect())
#ifdef BACKUP
	choosing(!restored; select(seen : 0 .. statement.released); select(also : 0 .. market.released), restore(seen, also))
#endif
	od
}
