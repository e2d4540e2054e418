-- Each movement of each account's money, and its balance afterwards. Ask for one account at a time.
CREATE OR REPLACE VIEW statement AS
-- Homeward holds no money of a plain account's, so its balance is what it has got back from escrow, less what it has put in.
-- The position is the market's. An index makes this half quick, but halves the speed of the export, so it is left to you:
--   CREATE INDEX CONCURRENTLY ON records (account) WHERE liability > 0 OR amount > 0;
SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
       coalesce(amount, 0) - liability AS amount,
       sum(coalesce(amount, 0) - liability) OVER (PARTITION BY account ORDER BY decided_at, market, position) AS balance,
       kind, bet_request_id, cause, ref
FROM records
WHERE (liability > 0 OR amount > 0) AND outcome = 'accepted' AND account NOT LIKE '%.%'
UNION ALL
-- A funded account has Homeward's own statement, and the position is that of its entry. A debt is a negative balance.
-- The kind is bet, release or payout as above, or deposit, withdrawal, refund or reversal.
SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
       movement_of(outcome, kind, amount), balance - debt,
       CASE WHEN kind IN ('debit', 'credit') THEN record_kind ELSE kind END, bet_request_id, cause, ref
FROM entries
WHERE movement_of(outcome, kind, amount) <> 0
