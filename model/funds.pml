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
 *
 * A bet that is sent ahead has the market's owner ask for the same debit as the replica that took
 * the call. That is one more takeDebit, with a stamp of its own, and the bet still waits for a
 * released debit. Only with ONE_SHARD does a bet not wait: see debitAndPlace.
 *
 * With DOOMED, any attempt may be late, or find its market closed. The owner then rejects it with
 * no debit, on its own terms, whatever the account has done or will do for another attempt.
 */

#ifndef EPOCHS
#define EPOCHS 1 /* Of the market's shard. A restore begins one more. */
#endif
#define LONGEST (2 * BETS + 2 * PAYOUTS + EPOCHS + 6)

#include "sites.pml"
#include "books.pml"

bool restored;
byte reopenNames; /* The version that the first exclusion was answered with. */
bool excluded;    /* The second has been answered. */

hidden byte  cut[2];
hidden byte  no_overdraft, no_money_is_made, a_key_moves_money_once, a_rejection_is_true,
             an_answered_payout_can_be_spent, the_books_balance_at_rest,
             a_backup_keeps_what_was_answered, a_fresh_request_is_not_refused, no_bet_passes_an_exclusion,
             a_conflict_is_true, an_answer_has_its_own_terms;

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

/* findClosing leaves the place of a debit's refund or settlement, or zero. */
inline findClosing(where, n, id) {
	where = 0;
	for (j : 1 .. n) {
		where = ((statement.at[j].kind == refund || statement.at[j].kind == settlement) && statement.at[j].key == id -> j : where)
	}
}

/* ---- The account's owner ---- */

#ifdef NO_LEAP
#define FLOOR 0
#else
#define FLOOR (restored -> 8 : 0)
#endif
#ifdef NO_VERSION
#define MAY_REOPEN true
#else
#define MAY_REOPEN (reopenNames == version)
#endif
#ifdef NO_RELEASED_EXCLUSION
#define EXCLUSION_TOLD statement.length
#else
#define EXCLUSION_TOLD statement.released
#endif

hidden byte version, barred;

/* readStatus sets version and barred from the first n entries. The amount of a change of status is the version that it leaves. */
inline readStatus(n) {
	version = 0; barred = false;
	for (i : 1 .. n) {
		if
		:: statement.at[i].kind == exclusion || statement.at[i].kind == reopen ->
			version = statement.at[i].amount;
			barred = statement.at[i].kind == exclusion
		:: else
		fi
	}
	version = (version < FLOOR -> FLOOR : version)
}

/*
 * A customer excludes themselves, asks to come back, and excludes themselves for good.
 * The request to come back may arrive at any time after that, even after a restore.
 */
inline exclude() {
	other = (reopenNames -> 2 : 1);
	find(found, ACCOUNT, statement.length, exclusion, other);
	readStatus(statement.length);
	if
	:: !found -> append(ACCOUNT, exclusion, other, version + 1, accepted, 0)
	:: found && found <= EXCLUSION_TOLD && other == 1 -> reopenNames = statement.at[found].amount
	:: found && found <= EXCLUSION_TOLD && other == 2 -> excluded = true
	:: else
	fi
}

inline takeReopen() {
	find(found, ACCOUNT, statement.length, reopen, 1);
	readStatus(statement.length);
	if
	:: reopenNames && !found && MAY_REOPEN -> append(ACCOUNT, reopen, 1, version + 1, accepted, 0)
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
	readStatus(statement.length);
	barred = barred && what == debit; /* An excluded customer may withdraw. */
	if
	:: !barred && sum <= balance ->
		check(no_bet_passes_an_exclusion, what != debit || !excluded);
		append(ACCOUNT, what, id, sum, accepted, 0)
	:: barred || sum > AT_BEST -> append(ACCOUNT, what, id, sum, rejected, 0)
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

/* fenceOf leaves the newest stamp among the debits that were closed in the first n entries. */
inline fenceOf(n) {
	fence = 0;
	for (i : 1 .. n) {
		if
		:: statement.at[i].kind == refund || statement.at[i].kind == settlement ->
#ifdef NO_NEWEST_STAMP
			fence = statement.at[i].needs
#else
			fence = (statement.at[i].needs > fence -> statement.at[i].needs : fence)
#endif
		:: else
		fi
	}
}

#ifdef NO_APPLIED_EPOCH
#define STAMP_AT(n) STAMP(epoch, SERIAL(market.at[n].stamp))
#else
#define STAMP_AT(n) market.at[n].stamp
#endif
#ifdef NO_FENCE
#define FRESH(n) true
#else
#define FRESH(n) (STAMP_AT(n) >= fence)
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
#ifdef NO_REFUND_OF_A_RIVAL
#define SAME_TERMS (market.at[found].outcome == aborted || market.at[found].amount == statement.at[other].amount)
#else
#define SAME_TERMS true
#endif
#ifdef NO_OUTCOME_NEED
#define OUTCOME_NEED(n) 0
#else
#define OUTCOME_NEED(n) market.at[n].stamp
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
		:: WAS_DEBITED && market.at[found].outcome != accepted && SAME_TERMS ->
			append(ACCOUNT, refund, id, statement.at[other].amount, accepted, OUTCOME_NEED(n))
		:: else ->
			append(ACCOUNT, settlement, id, statement.at[other].amount, statement.at[other].outcome, OUTCOME_NEED(n))
		fi
	:: else
	fi
}

#ifdef NO_OWN_STAMP
#define PAYOUT_STAMP(n) market.at[n].stamp
#else
#define PAYOUT_STAMP(n) market.at[found].stamp
#endif
#ifdef NO_LOOKUP
#define NOT_ON_DISK false
#define CREDITED    (other || market.at[found].stamp <= fence)
#else
#define NOT_ON_DISK !other
#define CREDITED    other
#endif

/* A credit above the newest stamp is new. Only the others are looked up on disk. */
inline takeCredit(id, n) {
	find(found, MARKET, n, payout, id);
	find(other, ACCOUNT, statement.length, credit, id);
	newestCredited(statement.length);
	if
	:: found && (PAYOUT_STAMP(n) > fence || NOT_ON_DISK) ->
		check(a_key_moves_money_once, !other);
		append(ACCOUNT, credit, id, 1, accepted, PAYOUT_STAMP(n))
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
#define DEBIT_NEED(n) statement.at[n].stamp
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

#ifdef NO_NEW_DEBIT
#define NEW_DEBIT true
#else
#define NEW_DEBIT (!other || need) /* One that is closed may have been forgotten. */
#endif
#ifdef NO_NEW_BET
#define NEW_BET true
#else
#define NEW_BET !found
#endif

/* The owner of both writes the bet straight after its debit. Either may still be released or lost by itself. */
inline debitAndPlace(id, stake, allowed) {
	find(found, MARKET, market.length, bet, id);
	find(other, ACCOUNT, statement.length, debit, id);
	findClosing(need, statement.length, id);
	if
	:: NEW_BET && NEW_DEBIT ->
		check(a_key_moves_money_once, !other);
		spend(debit, id, stake);
		place(id, stake, statement.length, allowed)
	:: else
	fi
}

#ifdef NO_UNDECIDED_KEY
#define UNDECIDED (!found || found > market.released && market.at[found].outcome == accepted)
#else
#define UNDECIDED !found
#endif
#ifdef NO_ONLY_REJECTING
#define UNPAID_OUTCOME accepted
#else
#define UNPAID_OUTCOME rejected
#endif

inline rejectUnpaid(id, stake) {
	find(found, MARKET, market.length, bet, id);
	if
	:: UNDECIDED -> append(MARKET, bet, id, stake, UNPAID_OUTCOME, 0)
	:: else
	fi
}

#ifdef NO_HIDDEN_TERMS
#define HIDES_ITS_TERMS false
#else
#define HIDES_ITS_TERMS (other != stake && other != market.at[found].amount)
#endif
#ifdef NO_OTHER_TERMS
#define CONFLICTS (other != market.at[found].amount)
#else
#define CONFLICTS (other != market.at[found].amount || other != stake)
#endif

/* A call meets its key's record. If it heard of a debit first, it has that one's stake, and knows only whether its own was another. */
inline answer(id, stake, heardOfDebit) {
	find(found, MARKET, market.released, bet, id);
	find(other, ACCOUNT, statement.released, debit, id);
	other = (other && heardOfDebit -> statement.at[other].amount : stake);
	if
	:: !found || market.at[found].outcome == aborted || HIDES_ITS_TERMS /* The last is undecided, and its retry asks for no debit. */
	:: else ->
		check(a_conflict_is_true, !CONFLICTS || stake != market.at[found].amount);
		check(an_answer_has_its_own_terms, CONFLICTS || stake == market.at[found].amount)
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
#define CREDIT_NEED(n) statement.at[n].stamp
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

#if defined(ONE_SHARD) && !defined(NO_ONE_LOG)
#define HAS_ENTRY(side, n) (order[n] == side)
#else
#define HAS_ENTRY(side, n) true
#endif

inline release(side) {
	if
	:: shard[side].released < shard[side].length && HAS_ENTRY(side, statement.released + market.released + 1) ->
		shard[side].released++;
		printf("shard %d releases %d entries\n", side, shard[side].released)
	:: else
	fi
}

inline loseTail(side) {
	if
	:: shard[side].released < shard[side].length && HAS_ENTRY(side, statement.length + market.length) ->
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

#define NEEDS_MORE(side, n) (SERIAL(shard[side].at[n].needs) > SERIAL(shard[1 - side].at[cut[1 - side]].stamp))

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
	find(found, ACCOUNT, statement.length, exclusion, 2);
	excluded = excluded && found;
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
	readStatus(n - 1);
	check(a_rejection_is_true, barred && statement.at[n].kind == debit || ample < statement.at[n].amount)
}

#ifdef NO_WAIT_FOR_CREDIT
#define ANSWERS  payout
#define ANSWERED market.released
#else
/* An owner answers as it notes that a payout is paid, and does not wait for that note to be released. */
#define ANSWERS  paid
#define ANSWERED market.length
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
		find(found, MARKET, ANSWERED, ANSWERS, s);
		find(other, ACCOUNT, statement.released, credit, s);
		check(an_answered_payout_can_be_spent, !found || other)
	}

	addUpStatement(statement.released);
	addUpMarket(market.released);
	check(no_overdraft, balance >= 0 && escrow >= 0);
	check(no_money_is_made, balance + escrow <= paidIn);
	checkRest();

	fenceOf(statement.released);
	check(a_fresh_request_is_not_refused, market.at[market.released].stamp >= fence);

	/* So the longest closed cut of a backup that begins now has all of this. */
	cut[ACCOUNT] = statement.released;
	cut[MARKET] = market.released;
	trim();
	check(a_backup_keeps_what_was_answered, cut[ACCOUNT] == statement.released && cut[MARKET] == market.released)
}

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
#ifdef ONE_SHARD
	choosing(A_BET; A_STAKE; select(also : 0 .. 1), debitAndPlace(key, stake, also))
#endif
#ifdef DOOMED
	choosing(A_BET; A_STAKE, rejectUnpaid(key, stake))
	choosing(A_BET; A_STAKE; select(also : 0 .. 1), answer(key, stake, also))
#endif
#ifdef EXCLUSION
	either(exclude())
	either(takeReopen())
#endif
#ifdef BACKUP
	choosing(!restored; select(seen : 0 .. statement.released); select(also : 0 .. market.released), restore(seen, also))
#endif
	od
}
