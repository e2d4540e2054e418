-- homeward export defines these afresh whenever it creates or migrates a schema.

-- What an accepted record gave its account from the escrow.
CREATE OR REPLACE FUNCTION returned(kind text, amount bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE WHEN kind = 'reversal' THEN -coalesce(amount, 0) ELSE coalesce(amount, 0) END
$$;

-- Each movement of each account's money, and its balance afterwards. Ask for one account at a time.
CREATE OR REPLACE VIEW statement AS
-- Homeward holds no money of a plain account's, so its balance is what it has got back from escrow, less what it has put in.
-- The position is the market's. An index makes this half quick, but halves the speed of the export, so it is left to you:
--   CREATE INDEX CONCURRENTLY ON records (account) WHERE liability > 0 OR amount > 0;
SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
       returned(kind, amount) - liability AS amount,
       sum(returned(kind, amount) - liability) OVER (PARTITION BY account ORDER BY decided_at, market, position) AS balance,
       kind, bet_request_id, cause, ref
FROM records
WHERE (liability > 0 OR amount > 0) AND outcome = 'accepted' AND account NOT LIKE '%.%'
UNION ALL
-- A funded account has Homeward's own statement, and the position is that of its entry. A debt is a negative balance.
-- The kind is bet, release, payout or reversal as above, or deposit, withdrawal or refund.
SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
       movement_of(outcome, kind, amount), balance - debt,
       CASE WHEN kind IN ('debit', 'credit') THEN record_kind ELSE kind END, bet_request_id, cause, ref
FROM entries
WHERE movement_of(outcome, kind, amount) <> 0;

-- Each accepted bet that has liability left, in a market that is not closed. It reads no bet of a closed market.
CREATE OR REPLACE VIEW open_bets AS
SELECT bets.* FROM (
    SELECT market FROM records WHERE status IS NOT NULL AND outcome = 'accepted'
    GROUP BY market HAVING NOT bool_or(status = 'closed')
) markets, LATERAL (
    SELECT account, min(decided_at) AS decided_at, market, min(position) AS position, coalesce(bet_request_id, request_id) AS request_id,
           min(selection) AS selection, min(side) AS side, min(price) AS price, min(stake) AS stake, min(ref) AS ref,
           max(liability) AS liability, sum(liability - returned(kind, amount))::bigint AS remaining
    FROM records WHERE market = markets.market AND kind IN ('bet', 'release') AND outcome = 'accepted'
    GROUP BY account, market, coalesce(bet_request_id, request_id)
) bets
WHERE remaining > 0;

-- What moved on each day, by UTC. The escrows grew by staked - released - paid_out + reversed.
CREATE OR REPLACE VIEW daily_money AS
SELECT day,
       coalesce(sum(amount) FILTER (WHERE kind = 'deposit'), 0) AS deposited,
       coalesce(sum(amount) FILTER (WHERE kind = 'withdrawal'), 0) AS withdrawn,
       coalesce(sum(amount) FILTER (WHERE kind = 'bet'), 0) AS staked,
       coalesce(sum(amount) FILTER (WHERE kind = 'release'), 0) AS released,
       coalesce(sum(amount) FILTER (WHERE kind = 'payout'), 0) AS paid_out,
       coalesce(sum(amount) FILTER (WHERE kind = 'reversal'), 0) AS reversed
FROM (
    SELECT day_of(decided_at) AS day, kind, coalesce(amount, liability) AS amount FROM records WHERE outcome = 'accepted'
    UNION ALL
    SELECT day_of(decided_at), kind, amount FROM entries WHERE outcome = 'accepted' AND market IS NULL
) movements
GROUP BY day;

-- One row for each market. The two sides come from different tables, so the last three
-- columns are zero only if no row has been lost or added, and no amount changed.
CREATE OR REPLACE VIEW trial_balance AS
WITH accounts AS (
    SELECT market, count(*) AS records,
           coalesce(sum(returned(kind, amount)) FILTER (WHERE outcome = 'accepted'), 0) - sum(liability) AS amount,
           count(*) FILTER (WHERE liability <> liability_of(outcome, side, price, stake)) AS misstated
    FROM records GROUP BY market
), escrow AS (
    SELECT market, sum(amount) AS amount, max(position) AS position
    FROM escrow_credits GROUP BY market
), releases AS ( -- What a bet has given back, and what it has left, must add up to its liability.
    SELECT market, account, bet_request_id AS request_id,
           remaining, remaining + sum(amount) OVER (PARTITION BY market, account, bet_request_id ORDER BY position) AS whole
    FROM records WHERE kind = 'release' AND outcome = 'accepted'
), wrong_releases AS (
    SELECT market, count(*) AS misstated
    FROM releases LEFT JOIN (
        SELECT market, account, request_id, liability FROM records WHERE kind = 'bet'
    ) bets USING (market, account, request_id)
    WHERE whole IS DISTINCT FROM liability OR remaining < 0
    GROUP BY market
), wrong_reversals AS ( -- The reversals of a payout must add up to it.
    SELECT market, count(*) AS misstated
    FROM (
        SELECT market, account, payout_request_id AS request_id, sum(amount) AS reversed
        FROM records WHERE payout_request_id IS NOT NULL AND outcome = 'accepted' GROUP BY 1, 2, 3
    ) reversals LEFT JOIN (
        SELECT market, account, request_id, amount FROM records WHERE kind = 'payout' AND outcome = 'accepted'
    ) payouts USING (market, account, request_id)
    WHERE reversed IS DISTINCT FROM amount
    GROUP BY market
)
SELECT market,
       coalesce(a.amount, 0) AS accounts,
       coalesce(e.amount, 0) AS escrow,
       coalesce(a.amount, 0) + coalesce(e.amount, 0) AS balance,
       coalesce(e.position, 0) - coalesce(a.records, 0) AS missing_records,
       coalesce(a.misstated, 0) + coalesce(w.misstated, 0) + coalesce(r.misstated, 0) AS misstated_records
FROM accounts a FULL JOIN escrow e USING (market) LEFT JOIN wrong_releases w USING (market) LEFT JOIN wrong_reversals r USING (market);

-- One row for each funded account. The balance and the debt are those that its newest entry states, so
-- the last two columns are zero only if no earlier entry has been lost, and no amount changed.
CREATE OR REPLACE VIEW balances AS
SELECT account, position, balance, debt,
       balance - debt - summed.money AS unexplained,
       position - summed.entries AS missing_entries
FROM (
    SELECT account, max(position) AS position, count(*) AS entries, sum(movement_of(outcome, kind, amount)) AS money
    FROM entries GROUP BY account
) summed JOIN entries USING (account, position);

-- Money that has left an account or an escrow, and not reached the other. The amount is negative if the
-- export has seen it arrive but not leave, since shards have no order among themselves.
CREATE OR REPLACE VIEW in_transit AS
SELECT market, account, request_id, kind, sum(amount) AS amount, min(decided_at) AS since
FROM (
    SELECT market, account, request_id, record_kind AS kind, -movement_of(outcome, kind, amount) AS amount, decided_at
    FROM entries WHERE outcome = 'accepted' AND market IS NOT NULL
    UNION ALL
    SELECT market, account, request_id, kind, returned(kind, amount) - liability, decided_at
    FROM records WHERE outcome = 'accepted' AND account LIKE '%.%'
) halves
GROUP BY market, account, request_id, kind
HAVING sum(amount) <> 0;

-- The trial balance of all funded money, in one row.
CREATE OR REPLACE VIEW funds_balance AS
SELECT *, deposited - withdrawn - balances + debts - escrow - in_transit AS unexplained
FROM (
    SELECT coalesce(sum(amount) FILTER (WHERE kind = 'deposit'), 0) AS deposited,
           coalesce(sum(amount) FILTER (WHERE kind = 'withdrawal'), 0) AS withdrawn
    FROM entries WHERE outcome = 'accepted'
) cashier, (
    SELECT coalesce(sum(balance), 0) AS balances, coalesce(sum(debt), 0) AS debts FROM balances
) accounts, (
    SELECT coalesce(sum(liability - returned(kind, amount)), 0) AS escrow
    FROM records WHERE outcome = 'accepted' AND account LIKE '%.%'
) markets, (
    SELECT coalesce(sum(amount), 0) AS in_transit FROM in_transit
) transfers
