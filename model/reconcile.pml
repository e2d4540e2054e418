/*
 * Two shards make their books agree again, after a salvage or a restore has cut each log at a place of its own.
 *
 * A loss may come at any time, also while the last one is being repaired, and may cut either log anywhere.
 * Every entry counts as released, since funds.pml has the failovers. What one shard hears of the other is
 * any prefix that reaches the last loss: generations exchange nothing, and a replica that has not applied
 * its opening answers nothing. Clients repeat every key for ever, with either stake.
 */

#ifndef LOSSES
#define LOSSES 2
#endif
#define LONGEST (4 * BETS + 2 * PAYOUTS + 2 * LOSSES + 4)

#include "sites.pml"
#include "books.pml"

byte opened[2];      /* How long each log was at the last loss. */
bool reconciling[2];

hidden byte  newest, closed, stakesAgree, payoutsAgree, unrepaired, owes;
hidden short taken, staked, credited, paidOut;
hidden byte  no_retry_moves_money_twice, only_rebuilt_payouts_overdraw, the_books_balance_at_rest, reconciling_ends,
             nothing_owed_is_withdrawn, halves_match_once_reconciled, a_refusal_stands, a_late_retry_voids_no_bet;

/* While the audit is trying a step, that only notes that it had something to write. */
hidden byte trying, atRest;

inline write(side, what, id, sum, how, needed) {
	if
	:: trying -> atRest = false
	:: else   -> append(side, what, id, sum, how, needed)
	fi
}

/* ---- One transfer, as each log has it ---- */

/* readDebits sets newest to the key's last debit among n entries, closed to what closed that, and taken to debits less refunds. */
inline readDebits(id, n) {
	newest = 0; closed = 0; taken = 0;
	for (i : 1 .. n) {
		if
		:: statement.at[i].key == id && statement.at[i].kind == debit ->
			newest = i; closed = 0;
			taken = taken + (statement.at[i].outcome == accepted -> statement.at[i].amount : 0)
		:: statement.at[i].key == id && statement.at[i].kind == refund     -> closed = i; taken = taken - statement.at[i].amount
		:: statement.at[i].key == id && statement.at[i].kind == settlement -> closed = i
		:: else
		fi
	}
}

/* readCredits sets credited to the key's credits, less those that were undone. */
inline readCredits(id, n) {
	credited = 0;
	for (i : 1 .. n) {
		credited = credited + (statement.at[i].key == id -> (statement.at[i].kind == credit) - (statement.at[i].kind == undone) : 0)
	}
}

/* readBet and readPayout set found to the key's record, and staked or paidOut to what that moved. */
inline readBet(id, n) {
	find(found, MARKET, n, bet, id);
	staked = (market.at[found].outcome == accepted -> market.at[found].amount : 0)
}

inline readPayout(id, n) {
	find(found, MARKET, n, payout, id);
	paidOut = market.at[found].outcome == accepted
}

/* The hash in a flow makes two of them equal only if they are made of the same transfers. */
inline compareFlows(ofStatement, ofMarket) {
	stakesAgree = true; payoutsAgree = true; owes = false; ample = 0;
	for (s : 1 .. BETS) {
		readDebits(s, ofStatement);
		readBet(s, ofMarket);
		stakesAgree = stakesAgree && taken == staked;
		owes = owes || taken < staked;
		ample = ample + taken - staked
	}
#ifdef NO_HASH
	stakesAgree = ample == 0;
#endif
	for (s : 1 .. PAYOUTS) {
		readCredits(s, ofStatement);
		readPayout(s, ofMarket);
		payoutsAgree = payoutsAgree && credited == paidOut;
		owes = owes || credited > paidOut
	}
}

/* ---- What clients ask for ---- */

#ifdef NO_HOLDING_BETS
#define TAKES_BETS true
#else
#define TAKES_BETS (!reconciling[ACCOUNT] && !reconciling[MARKET])
#endif
#ifdef NO_HOLDING_PAYOUTS
#define TAKES_PAYOUTS true
#else
#define TAKES_PAYOUTS !reconciling[MARKET]
#endif
#ifdef NO_HOLDING_WITHDRAWALS
#define TAKES_WITHDRAWALS true
#else
#define TAKES_WITHDRAWALS !reconciling[ACCOUNT]
#endif
#ifdef NO_SIGNED_ESCROW
#define HAS_MONEY (escrow != 0)
#else
#define HAS_MONEY (escrow > 0)
#endif
#ifdef NO_FORGETTING
#define MAY_BE_REMEMBERED true
#else
#define MAY_BE_REMEMBERED (closed > opened[ACCOUNT])
#endif

inline withdraw() {
	compareFlows(statement.length, market.length);
	find(found, ACCOUNT, statement.length, withdrawal, 0);
	addUpStatement(statement.length);
	if
	:: TAKES_WITHDRAWALS && !found && balance > 0 ->
		check(nothing_owed_is_withdrawn, !owes);
		write(ACCOUNT, withdrawal, 0, 1, accepted, 0)
	:: else
	fi
}

/* The market has no record of the key, so by its stamp any closed debit is taken for another key's. */
inline takeDebit(id, stake) {
	readBet(id, market.length);
	readDebits(id, statement.length);
	addUpStatement(statement.length);
	if
	:: TAKES_BETS && !found && (!newest || closed) ->
		check(no_retry_moves_money_twice, taken == 0);
#ifdef REFUSALS
		check(a_refusal_stands, !closed);
#endif
		need = (stake <= balance -> accepted : rejected);
		write(ACCOUNT, debit, id, stake, need, 0)
	:: else
	fi
}

/* The account answers with a debit that is open, or with a closed one that it still remembers. */
inline place(id, n) {
	readBet(id, market.length);
	readDebits(id, n);
	if
	:: TAKES_BETS && !found && newest && (!closed || MAY_BE_REMEMBERED) ->
		write(MARKET, bet, id, statement.at[newest].amount, statement.at[newest].outcome, 0)
	:: else
	fi
}

#ifdef NO_HOLDING_DOOMED
#define REJECTS_UNPAID true
#else
#define REJECTS_UNPAID !reconciling[MARKET]
#endif

/* A late attempt asks the account nothing. So its rejection is no half of anything, and a loss of it leaves no trace. */
inline rejectUnpaid(id, stake) {
	readBet(id, market.length);
	readDebits(id, statement.length);
	if
	:: REJECTS_UNPAID && !found ->
		check(a_late_retry_voids_no_bet, !(taken && closed));
		write(MARKET, bet, id, stake, rejected, 0)
	:: else
	fi
}

inline payOut(id) {
	readPayout(id, market.length);
	addUpMarket(market.length);
	if
	:: TAKES_PAYOUTS && !found && HAS_MONEY -> write(MARKET, payout, id, 1, accepted, 0)
	:: else
	fi
}

/* ---- The sweep, which goes on while shards reconcile ---- */

#ifdef NO_SWEEP_WHILE_HELD
#define SWEEPS !reconciling[MARKET]
#else
#define SWEEPS true
#endif
#ifdef NO_NEWEST_ENTRY
#define ON_DISK other
#else
#define ON_DISK credited
#endif

inline abort(id, n) {
	readBet(id, market.length);
	readDebits(id, n);
	if
	:: SWEEPS && !found && newest && !closed -> write(MARKET, bet, id, 0, aborted, 0)
	:: else
	fi
}

inline close(id, n) {
	readBet(id, n);
	readDebits(id, statement.length);
	if
	:: found && newest && !closed ->
		need = (statement.at[newest].outcome == accepted && !staked -> refund : settlement);
		write(ACCOUNT, need, id, statement.at[newest].amount, statement.at[newest].outcome, 0)
	:: else
	fi
}

/* The payout is open in the market's first n entries. As in funds.pml, only a stamp that is not the newest is looked up. */
inline takeCredit(id, n) {
	readPayout(id, n);
	find(need, MARKET, n, paid, id);
	find(other, ACCOUNT, statement.length, credit, id);
	readCredits(id, statement.length);
	newestCredited(statement.length);
	if
	:: paidOut && !need && !market.at[found].needs && (market.at[found].stamp > fence || !ON_DISK) ->
		check(no_retry_moves_money_twice, !credited);
		write(ACCOUNT, credit, id, 1, accepted, market.at[found].stamp)
	:: else
	fi
}

inline notePaid(id, n) {
	readPayout(id, market.length);
	find(need, MARKET, market.length, paid, id);
	find(other, ACCOUNT, n, credit, id);
	readCredits(id, n);
	if
	:: paidOut && !need && !market.at[found].needs && ON_DISK -> write(MARKET, paid, id, 1, accepted, 0)
	:: else
	fi
}

/* ---- The market is offered the account's halves ---- */

#ifdef NO_BORN_PAID
#define ITS_CREDIT(n) 0
#else
#define ITS_CREDIT(n) statement.at[n].stamp /* A payout that names its credit is not open. */
#endif

/* The market may be unable to take the bet back, as when its own creation was lost. */
inline rebuildBet(id, n, able) {
	readBet(id, market.length);
	readDebits(id, n);
	if
	:: !found && taken && closed ->
		need = (able -> accepted : rejected);
		write(MARKET, bet, id, statement.at[newest].amount, need, 0)
	:: else
	fi
}

/* Likewise a payout, which may come before the stakes. Whatever the escrow has, it is no reason: that may be left in debt. */
inline rebuildPayout(id, n, able) {
	readPayout(id, market.length);
	readCredits(id, n);
	if
	:: !found && credited ->
		need = (able -> accepted : rejected);
		write(MARKET, payout, id, 1, need, ITS_CREDIT(n))
	:: else
	fi
}

/* ---- The account is shown the market's record, as an offer or as the answer to one ---- */

#ifdef NO_DEBT
#define MAY_DEBIT (staked <= balance)
#else
#define MAY_DEBIT true
#endif
#ifdef NO_SAME_AMOUNT
#define WRONGLY_TAKEN (taken && !staked)
#else
#define WRONGLY_TAKEN (taken && taken != staked)
#endif
#ifdef NO_STAMP_ON_REPAIR
#define ITS_PAYOUT 0
#else
#define ITS_PAYOUT market.at[found].stamp
#endif
#ifdef NO_UNDOING
#define UNDOES false
#else
#define UNDOES true
#endif

/* An open debit is left to the sweep. */
inline agreeWithBet(id, n) {
	readBet(id, n);
	readDebits(id, statement.length);
	addUpStatement(statement.length);
	if
	:: found && closed && WRONGLY_TAKEN -> write(ACCOUNT, refund, id, taken, accepted, 0)
	:: staked && !taken && (!newest || closed) && MAY_DEBIT -> write(ACCOUNT, debit, id, staked, accepted, 0)
	:: else
	fi
}

inline agreeWithPayout(id, n) {
	readPayout(id, n);
	readCredits(id, statement.length);
	if
	:: epoch > 1 && paidOut && !credited        -> write(ACCOUNT, credit, id, 1, accepted, ITS_PAYOUT)
	:: found && !paidOut && credited && UNDOES -> write(ACCOUNT, undone, id, 1, accepted, 0)
	:: else
	fi
}

/* ---- Losses, and their end ---- */

inline lose(ofStatement, ofMarket) {
	printf("a loss leaves %d and %d entries\n", ofStatement, ofMarket);
	opened[ACCOUNT] = ofStatement;
	opened[MARKET] = ofMarket;
	for (j : ACCOUNT .. MARKET) {
		do
		:: shard[j].length > opened[j] -> dropLast(j)
		:: else -> break
		od;
		reconciling[j] = true
	}
	epoch++
}

/*
 * Once the flows agree, the account resolves the keys of its closed debits. It gives that up if it cannot read
 * its log, so the searches without REFUSALS show that no money depends on it. Where the walk may stop is not modelled.
 */
inline abortRefused(id, n) {
	compareFlows(statement.length, n);
	readBet(id, market.length);
	readDebits(id, statement.length);
	if
	:: reconciling[ACCOUNT] && stakesAgree && payoutsAgree && !found && closed -> write(MARKET, bet, id, 0, aborted, 0)
	:: else
	fi
}

hidden byte walked, walking;

inline resume(side, ofStatement, ofMarket) {
	walked = true;
#if defined(REFUSALS) && !defined(NO_ABORTING_REFUSED)
	for (walking : 1 .. BETS) {
		readBet(walking, ofMarket);
		readDebits(walking, ofStatement);
		walked = walked && (side == MARKET || found || !closed)
	}
#endif
	compareFlows(ofStatement, ofMarket);
	if
	:: reconciling[side] && stakesAgree && payoutsAgree && walked ->
		printf("shard %d has reconciled\n", side);
		reconciling[side] = false
	:: else
	fi
}

/* ---- What must hold ---- */

hidden byte each;

/* Offers stop once a shard has reconciled. From then on, halves may differ only by a transfer that is open. */
inline checkNothingIsLeft() {
	unrepaired = false;
	for (each : 1 .. BETS) {
		readBet(each, market.length);
		readDebits(each, statement.length);
		unrepaired = unrepaired || taken != staked && (staked || closed)
	}
	for (each : 1 .. PAYOUTS) {
		readPayout(each, market.length);
		find(need, MARKET, market.length, paid, each);
		readCredits(each, statement.length);
		unrepaired = unrepaired || credited != paidOut && (credited || need || market.at[found].needs)
	}
	check(halves_match_once_reconciled, !unrepaired || reconciling[ACCOUNT] && reconciling[MARKET])
}

/* A payout that leaves the escrow in debt must be the other half of a credit. Any other would hand over money that nobody staked. */
inline checkEscrow() {
	for (each : 1 .. market.length) {
		addUpMarket(each);
		check(only_rebuilt_payouts_overdraw, escrow >= 0 || !IS(market.at[each], payout) || market.at[each].needs)
	}
}

/* audit tries every step that owners take unasked. If none writes anything, the shards are at rest. */
inline audit() {
	trying = true; atRest = true;
	for (each : 1 .. BETS) {
		abort(each, statement.length);
		close(each, market.length);
		rebuildBet(each, statement.length, true);
		agreeWithBet(each, market.length)
	}
	for (each : 1 .. PAYOUTS) {
		takeCredit(each, market.length);
		rebuildPayout(each, statement.length, true);
		agreeWithPayout(each, market.length)
	}
	trying = false;

	compareFlows(statement.length, market.length);
	check(reconciling_ends, !atRest || stakesAgree && payoutsAgree);

	checkEscrow();
	addUpStatement(statement.length);
	addUpMarket(market.length);
	check(the_books_balance_at_rest, !atRest || paidIn == balance + escrow);
	checkNothingIsLeft()
}

#ifdef NO_OPENING_FIRST
#define OF_ACCOUNT select(seen : 0 .. statement.length)
#define OF_MARKET  select(seen : 0 .. market.length)
#else
#define OF_ACCOUNT select(seen : opened[ACCOUNT] .. statement.length)
#define OF_MARKET  select(seen : opened[MARKET] .. market.length)
#endif

active proctype world() {
end:
	do
	either(audit())
	either(takeDeposit())
#ifdef WITHDRAWAL
	either(withdraw())
#endif
	choosing(A_BET; A_STAKE, takeDebit(key, stake))
	choosing(A_BET; OF_ACCOUNT, place(key, seen))
	choosing(A_BET; OF_ACCOUNT, abort(key, seen))
	choosing(A_BET; OF_MARKET, close(key, seen))
	choosing(A_BET; OF_ACCOUNT; select(also : 0 .. 1), rebuildBet(key, seen, also))
	choosing(A_BET; OF_MARKET, agreeWithBet(key, seen))
#ifdef DOOMED
	choosing(A_BET; A_STAKE, rejectUnpaid(key, stake))
#endif
#ifdef REFUSALS
	choosing(A_BET; OF_MARKET, abortRefused(key, seen))
#endif
	choosing(A_PAYOUT, payOut(key))
	choosing(A_PAYOUT; OF_MARKET, takeCredit(key, seen))
	choosing(A_PAYOUT; OF_ACCOUNT, notePaid(key, seen))
	choosing(A_PAYOUT; OF_ACCOUNT; select(also : 0 .. 1), rebuildPayout(key, seen, also))
	choosing(A_PAYOUT; OF_MARKET, agreeWithPayout(key, seen))
	choosing(OF_MARKET, resume(ACCOUNT, statement.length, seen))
	choosing(OF_ACCOUNT, resume(MARKET, seen, market.length))
	choosing(epoch <= LOSSES; select(seen : 0 .. statement.length); select(also : 0 .. market.length), lose(seen, also))
	od
}
