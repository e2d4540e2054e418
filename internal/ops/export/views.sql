-- The views over schema.sql and entries.sql. An upgrade replaces them in place, so that yours may depend on them.

-- What a record's liability should be, worked out here from the bet's terms.
CREATE OR REPLACE FUNCTION liability_of(outcome text, side text, price bigint, stake bigint) RETURNS numeric
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE
        WHEN outcome <> 'accepted' OR side IS NULL THEN 0
        WHEN side = 'back' THEN stake::numeric
        ELSE div(stake::numeric * (price - 100) + 99, 100)
    END
$$;

-- What an entry added to its account's balance.
CREATE OR REPLACE FUNCTION movement_of(outcome text, kind text, amount bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE
        WHEN outcome <> 'accepted' THEN 0
        WHEN kind IN ('withdrawal', 'debit') THEN -amount
        ELSE amount
    END
$$;

-- What each account, plain or funded, has put into escrow and been paid from it. Ask for one account
-- at a time. Indexes make that quick, but halve the speed of the export, so they are left to you:
--   CREATE INDEX CONCURRENTLY ON records (account) WHERE liability > 0;
--   CREATE INDEX CONCURRENTLY ON records (account) WHERE payout;
CREATE OR REPLACE VIEW statement AS
SELECT *, sum(amount) OVER (PARTITION BY account ORDER BY decided_at, market, position) AS balance
FROM (
    SELECT account, decided_at, market, position, request_id, selection, side, price, stake, -liability AS amount
    FROM records WHERE liability > 0
    UNION ALL
    SELECT account, decided_at, market, position, request_id, selection, side, price, stake, amount
    FROM records WHERE payout AND outcome = 'accepted'
) moves;

-- One row for each market. The two sides come from different tables, so the last three
-- columns are zero only if no row has been lost or added, and no amount changed.
CREATE OR REPLACE VIEW trial_balance AS
SELECT market,
       coalesce(a.amount, 0) AS accounts,
       coalesce(e.amount, 0) AS escrow,
       coalesce(a.amount, 0) + coalesce(e.amount, 0) AS balance,
       coalesce(e.position, 0) - coalesce(a.records, 0) AS missing_records,
       coalesce(a.misstated, 0) AS misstated_records
FROM (
    SELECT market, coalesce(sum(amount) FILTER (WHERE outcome = 'accepted'), 0) - sum(liability) AS amount, count(*) AS records,
           count(*) FILTER (WHERE liability <> liability_of(outcome, side, price, stake)) AS misstated
    FROM records GROUP BY market
) a FULL JOIN (
    SELECT market, sum(amount) AS amount, max(position) AS position
    FROM escrow_credits GROUP BY market
) e USING (market);

-- One row for each funded account. The balance is the one that its newest entry states, so the
-- last two columns are zero only if no earlier entry has been lost, and no amount changed.
CREATE OR REPLACE VIEW balances AS
SELECT account, position, newest.balance,
       newest.balance - summed.balance AS unexplained,
       position - summed.entries AS missing_entries
FROM (
    SELECT account, max(position) AS position, count(*) AS entries, sum(movement_of(outcome, kind, amount)) AS balance
    FROM entries WHERE position > 0 GROUP BY account
) summed JOIN (
    SELECT account, position, balance FROM entries WHERE position > 0
) newest USING (account, position);

-- Funded money that has left an account or an escrow, and not reached the other. The amount is
-- negative if the export has seen it arrive but not leave, since shards have no order among themselves.
-- Under load there are always recent rows. One that stays is for homeward books check to explain.
CREATE OR REPLACE VIEW in_transit AS
SELECT market, account, request_id, payout, sum(amount) AS amount, min(decided_at) AS since
FROM (
    SELECT market, account, request_id, kind = 'credit' AS payout, -movement_of(outcome, kind, amount) AS amount, decided_at
    FROM entries WHERE outcome = 'accepted' AND market IS NOT NULL
    UNION ALL
    SELECT market, account, request_id, payout IS TRUE, coalesce(amount, -liability), decided_at
    FROM records WHERE outcome = 'accepted' AND account LIKE '%.%'
) legs
GROUP BY market, account, request_id, payout
HAVING sum(amount) <> 0;
