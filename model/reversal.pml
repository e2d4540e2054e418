/*
 * A payout is reversed: its market takes the money back into the escrow, and the account is then charged.
 *
 * The escrow starts with one stake, which nothing loses. Draw 1 is a payout. Draw 2 is another, or with VOID the
 * release that voids the market. Clients repeat every key for ever, and a reversal may name any payout.
 *
 * With LOSSES=0 each log has a tail that a failover may drop, as in funds.pml. Otherwise every entry
 * counts as released, and a loss cuts each log anywhere, as in reconcile.pml.
 */

#define BETS    0
#define PAYOUTS 2
#ifndef REVERSALS
#define REVERSALS 2
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#define LONGEST (2 * PAYOUTS + 2 * REVERSALS + 2 * LOSSES + 1)

#include "sites.pml"
#include "books.pml"

byte opened[2];
bool reconciling[2];

hidden byte  each, sort, trying, atRest, agreed, voided, returned, verdict, named, withdrawn;
hidden short stands, paidOut;
hidden byte  a_payout_returns_once, a_key_moves_money_once, only_what_was_spent_is_owed, the_books_balance_at_rest,
             reconciling_ends, what_one_log_kept_comes_back, a_market_is_paid_or_void;

#ifdef VOID
#define IS_VOID(id) (id == 2)
#else
#define IS_VOID(id) false
#endif

/* A transfer's sort is payout or reversal. These are its entry, what undoes that, and the market's note that it has arrived. */
#define ENTRY(what)   (what == payout -> credit : charge)
#define UNDOING(what) (what == payout -> undone : refund)
#define NOTE(what)    (what == payout -> paid : charged)
#define KEYS(what)    (what == payout -> PAYOUTS : REVERSALS)

/* While the audit is trying a step, that only notes that it had something to write. */
inline write(side, what, id, sum, how, needed) {
	if
	:: trying -> atRest = false
	:: else   -> append(side, what, id, sum, how, needed)
	fi
}

/* A reversal's amount says which payout it names. Each moves 1. */
inline readMarket() {
	escrow = 1; paidOut = 0; voided = false; returned = 0;
	for (i : 1 .. market.length) {
		if
		:: IS(market.at[i], payout) ->
			escrow--;
			paidOut = paidOut + !IS_VOID(market.at[i].key);
			voided = voided || IS_VOID(market.at[i].key)
		:: IS(market.at[i], reversal) ->
			check(a_payout_returns_once, !HAS(returned, market.at[i].amount));
			escrow++;
#ifndef NO_LOWERING_PAID_OUT
			paidOut--;
#endif
			returned = returned | ONE(market.at[i].amount)
		:: else
		fi
	}
}

inline readAccount() {
	balance = 0; withdrawn = 0;
	for (i : 1 .. statement.length) {
		withdrawn = withdrawn + (statement.at[i].kind == withdrawal);
		balance = balance + (statement.at[i].kind == credit || statement.at[i].kind == refund -> 1 : -1)
	}
}

/* readEntries sets stands to how often a transfer has arrived in the first n entries, and other to its last arrival. */
inline readEntries(what, id, n) {
	stands = 0;
	for (i : 1 .. n) {
		stands = stands + (statement.at[i].key == id -> (statement.at[i].kind == ENTRY(what)) - (statement.at[i].kind == UNDOING(what)) : 0)
	}
	find(other, ACCOUNT, n, ENTRY(what), id)
}

/* readRecord sets found to a transfer's record in the first n entries, and need if that is accepted and still open. */
inline readRecord(what, id, n) {
	find(found, MARKET, n, what, id);
	find(need, MARKET, n, NOTE(what), id);
	need = market.at[found].outcome == accepted && !need && !market.at[found].needs
}

inline compareFlows(ofStatement, ofMarket) {
	agreed = true;
	for (sort : reversal .. payout) {
		for (each : 1 .. (sort == payout || sort == reversal -> KEYS(sort) : 0)) {
			readEntries(sort, each, ofStatement);
			readRecord(sort, each, ofMarket);
#ifdef NO_FLOW
			agreed = agreed && (sort == reversal || stands == (market.at[found].outcome == accepted))
#else
			agreed = agreed && stands == (market.at[found].outcome == accepted)
#endif
		}
	}
}

/* ---- The market's owner. A record that is rebuilt names its entry, and so is not open. ---- */

#define CROSSES(id) (IS_VOID(id) -> paidOut > 0 : voided)

inline draw(id) {
	readMarket();
	readRecord(payout, id, market.length);
	if
	:: !reconciling[MARKET] && !found && escrow > 0 ->
		check(a_market_is_paid_or_void, !CROSSES(id)); /* There is one stake, so money in the escrow means that nothing is out. */
		write(MARKET, payout, id, 1, accepted, 0)
	:: else
	fi
}

#ifdef NO_ONCE
#define HAS_RETURNED(id) false
#else
#define HAS_RETURNED(id) HAS(returned, id)
#endif
#ifdef NO_WAIT_FOR_CREDIT
#define STILL_OPEN false
#else
#define STILL_OPEN need
#endif

/* A payout with no record is aborted first. */
inline judgeReversal(id, its, needed) {
	readMarket();
	readRecord(payout, its, market.length);
	verdict = (market.at[found].outcome == accepted && !HAS_RETURNED(its) -> accepted : rejected);
	if
	:: !found -> write(MARKET, payout, its, 0, aborted, 0)
	:: else
	fi;
	write(MARKET, reversal, id, its, verdict, needed)
}

inline reverse(id, its) {
	readRecord(payout, its, market.length);
	find(found, MARKET, market.length, reversal, id);
	if
	:: !reconciling[MARKET] && !found && !STILL_OPEN && !IS_VOID(its) -> judgeReversal(id, its, 0)
	:: else
	fi
}

inline noteArrival(what, id, n) {
	readEntries(what, id, n);
	readRecord(what, id, market.length);
	if
	:: need && stands -> write(MARKET, NOTE(what), id, 1, accepted, 0)
	:: else
	fi
}

#ifdef NO_REBUILT_EITHER_WAY
#define MAY_REBUILD(id) !CROSSES(id)
#else
#define MAY_REBUILD(id) true
#endif
#ifdef NO_WAIT_FOR_PAYOUT
#define PAYOUT_MAY_COME false
#else
#define PAYOUT_MAY_COME (!found && stands) /* The code waits for as long as any flow moves. */
#endif

inline rebuild(what, id, n) {
	readMarket();
	readEntries(what, id, n);
	readRecord(what, id, market.length);
	if
	:: !found && stands && what == payout ->
		check(what_one_log_kept_comes_back, MAY_REBUILD(id));
		write(MARKET, payout, id, 1, accepted, statement.at[n].stamp)
	:: !found && stands && what == reversal ->
		named = statement.at[other].amount;
		readEntries(payout, named, n);
		readRecord(payout, named, market.length);
		if
		:: !PAYOUT_MAY_COME ->
			judgeReversal(id, named, statement.at[n].stamp);
			check(what_one_log_kept_comes_back, verdict == accepted || epoch > 2)
		:: else
		fi
	:: else
	fi
}

/* ---- The account's owner ---- */

#ifdef NO_STAMP_OF_CHARGE
#define RAISES_FENCE(e) (e.kind == credit)
#else
#define RAISES_FENCE(e) (e.kind == credit || e.kind == charge)
#endif
#ifdef NO_DEBT
#define MAY_POST(what) (what == payout || balance > 0)
#else
#define MAY_POST(what) true
#endif

/* An arrival above the newest stamp is new. Only the others are looked up on disk. */
inline post(what, id, n) {
	fence = 0;
	for (i : 1 .. statement.length) {
		fence = (RAISES_FENCE(statement.at[i]) && statement.at[i].needs > fence -> statement.at[i].needs : fence)
	}
	readAccount();
	readEntries(what, id, statement.length);
	readRecord(what, id, n);
	if
	:: need && (market.at[found].stamp > fence || !stands) && MAY_POST(what) ->
		check(a_key_moves_money_once, !stands);
		write(ACCOUNT, ENTRY(what), id, market.at[found].amount, accepted, market.at[found].stamp)
	:: else
	fi
}

#ifdef NO_UNDOING
#define UNDOES(what) (what == payout)
#else
#define UNDOES(what) true
#endif

inline agree(what, id, n) {
	readEntries(what, id, statement.length);
	readRecord(what, id, n);
	if
	:: epoch > 1 && market.at[found].outcome == accepted && !stands ->
		write(ACCOUNT, ENTRY(what), id, market.at[found].amount, accepted, market.at[found].stamp)
	:: found && market.at[found].outcome != accepted && stands && UNDOES(what) -> write(ACCOUNT, UNDOING(what), id, 1, accepted, 0)
	:: else
	fi
}

inline withdraw() {
	readAccount();
	if
	:: !reconciling[ACCOUNT] && !withdrawn && balance > 0 -> write(ACCOUNT, withdrawal, 0, 1, accepted, 0)
	:: else
	fi
}

/* ---- Failovers and losses ---- */

inline release(side) {
	shard[side].released = shard[side].released + (shard[side].released < shard[side].length)
}

inline cutTo(side, n) {
	do
	:: shard[side].length > n -> dropLast(side)
	:: else -> break
	od;
	skip
}

inline lose(ofStatement, ofMarket) {
	printf("a loss leaves %d and %d entries\n", ofStatement, ofMarket);
	cutTo(ACCOUNT, ofStatement);
	cutTo(MARKET, ofMarket);
	opened[ACCOUNT] = ofStatement; opened[MARKET] = ofMarket;
	reconciling[ACCOUNT] = true; reconciling[MARKET] = true;
	epoch++
}

inline resume(side, ofStatement, ofMarket) {
	compareFlows(ofStatement, ofMarket);
	reconciling[side] = reconciling[side] && !agreed
}

/* ---- What must hold ---- */

/* Offers stop once both shards have reconciled. */
#define REPAIRS (reconciling[ACCOUNT] || reconciling[MARKET])

hidden byte tried, triedSort;

/* audit tries every step that owners take unasked. If none writes anything, the shards are at rest. */
inline audit() {
	trying = true; atRest = true;
	for (triedSort : reversal .. payout) {
		for (tried : 1 .. (triedSort == payout || triedSort == reversal -> KEYS(triedSort) : 0)) {
			post(triedSort, tried, market.length);
			if
			:: REPAIRS -> rebuild(triedSort, tried, statement.length); agree(triedSort, tried, market.length)
			:: else
			fi
		}
	}
	trying = false;

	compareFlows(statement.length, market.length);
	readAccount();
	readMarket();
	check(the_books_balance_at_rest, !atRest || balance + withdrawn + escrow == 1);
	check(reconciling_ends, !atRest || agreed);
	check(only_what_was_spent_is_owed, reconciling[ACCOUNT] || balance + withdrawn >= 0)
}

#if LOSSES == 0
#define OF_ACCOUNT select(seen : 0 .. statement.released)
#define OF_MARKET  select(seen : 0 .. market.released)
#else
#define OF_ACCOUNT select(seen : opened[ACCOUNT] .. statement.length)
#define OF_MARKET  select(seen : opened[MARKET] .. market.length)
#endif
#define A_TRANSFER if :: also = payout :: also = reversal fi; select(key : 1 .. KEYS(also))

active proctype world() {
end:
	do
	either(audit())
	either(withdraw())
	choosing(A_PAYOUT, draw(key))
	choosing(select(key : 1 .. REVERSALS); select(also : 1 .. PAYOUTS), reverse(key, also))
	choosing(A_TRANSFER; OF_MARKET, post(also, key, seen))
	choosing(A_TRANSFER; OF_ACCOUNT, noteArrival(also, key, seen))
#if LOSSES == 0
	choosing(select(also : ACCOUNT .. MARKET), release(also))
	choosing(select(also : ACCOUNT .. MARKET); select(seen : shard[also].released .. shard[also].length), cutTo(also, seen))
#else
	choosing(REPAIRS; A_TRANSFER; OF_ACCOUNT, rebuild(also, key, seen))
	choosing(REPAIRS; A_TRANSFER; OF_MARKET, agree(also, key, seen))
	choosing(OF_MARKET, resume(ACCOUNT, statement.length, seen))
	choosing(OF_ACCOUNT, resume(MARKET, seen, market.length))
	choosing(epoch <= LOSSES; select(seen : 0 .. statement.length); select(also : 0 .. market.length), lose(seen, also))
#endif
	od
}
