-- What follows a bet's acceptance, and the trial balance. homeward export adds these to a new schema and to an old one alike.

ALTER TABLE records
    ADD COLUMN kind text NOT NULL DEFAULT 'bet', -- bet, change, cancel, release or payout.
    -- More of a bet's terms.
    ADD COLUMN ref text COLLATE "C",
    ADD COLUMN not_after timestamptz,
    -- A cancel, a release or a payout.
    ADD COLUMN bet_request_id text COLLATE "C",
    ADD COLUMN cause text,
    ADD COLUMN amount bigint,    -- It moved only if the outcome is accepted.
    ADD COLUMN remaining bigint, -- Of the bet's liability, after a release.
    ADD COLUMN whole_market boolean,
    -- What an amendment asked for, as in removed_selections=2;5&max_stake=0.
    ADD COLUMN amendment text;
ALTER TABLE records ALTER kind DROP DEFAULT;
UPDATE records SET kind = 'change' WHERE account IS NULL;

-- One row for each market. The two sides come from different tables, so the last three
-- columns are zero only if no row has been lost or added, and no amount changed.
CREATE OR REPLACE VIEW trial_balance AS
WITH accounts AS (
    SELECT market, count(*) AS records,
           coalesce(sum(amount) FILTER (WHERE outcome = 'accepted'), 0) - sum(liability) AS amount,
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
)
SELECT market,
       coalesce(a.amount, 0) AS accounts,
       coalesce(e.amount, 0) AS escrow,
       coalesce(a.amount, 0) + coalesce(e.amount, 0) AS balance,
       coalesce(e.position, 0) - coalesce(a.records, 0) AS missing_records,
       coalesce(a.misstated, 0) + coalesce(w.misstated, 0) AS misstated_records
FROM accounts a FULL JOIN escrow e USING (market) LEFT JOIN wrong_releases w USING (market);
