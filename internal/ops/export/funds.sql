-- Funded accounts. homeward export adds these to a new schema and to an old one alike.

DO $$ BEGIN
    IF EXISTS (SELECT FROM records WHERE account LIKE '%.%') THEN
        RAISE 'an earlier release exported funded bets here, and passed over their statements: export again, into another --schema';
    END IF;
END $$;

ALTER TABLE records
    ADD COLUMN funded_only boolean, -- True for the creation of a market that rejects plain accounts.
    ADD COLUMN rebuilt boolean;     -- True if it was written after a salvage or a restore, to agree with a statement.

-- Every entry of every funded account's statement. Amounts are in minor units.
CREATE TABLE entries (
    account    text COLLATE "C" NOT NULL,
    position   bigint NOT NULL,
    epoch      bigint NOT NULL,
    kind       text NOT NULL,   -- deposit, withdrawal, debit, refund, credit, reversal, status_change or resolve.
    request_id text COLLATE "C" NOT NULL,
    outcome    text NOT NULL,
    reason     text,
    amount     bigint NOT NULL, -- It moved only if the outcome is accepted.
    balance    bigint NOT NULL, -- What could be spent afterwards,
    debt       bigint NOT NULL, -- or what was owed.
    decided_at timestamptz NOT NULL,
    -- With account and request_id, the key of the row of records that is the other half of a transfer.
    market      text COLLATE "C",
    record_kind text,
    -- A debit has its bet's terms.
    selection      bigint,
    side           text,
    price          bigint,
    stake          bigint,
    ref            text COLLATE "C",
    market_version numeric(20),
    not_after      timestamptz,
    -- The credit of a release.
    bet_request_id text COLLATE "C",
    cause          text,
    -- A change of status.
    status          text,
    version         bigint,
    account_version numeric(20),
    asked_by        text,
    rebuilt         boolean,
    PRIMARY KEY (account, position)
);

-- What an entry added to its account's money.
CREATE FUNCTION movement_of(outcome text, kind text, amount bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE
        WHEN outcome <> 'accepted' THEN 0
        WHEN kind IN ('withdrawal', 'debit', 'reversal') THEN -amount
        ELSE amount
    END
$$;

-- One row for each funded account. The balance and the debt are those that its newest entry states, so
-- the last two columns are zero only if no earlier entry has been lost, and no amount changed.
CREATE VIEW balances AS
SELECT account, position, balance, debt,
       balance - debt - summed.money AS unexplained,
       position - summed.entries AS missing_entries
FROM (
    SELECT account, max(position) AS position, count(*) AS entries, sum(movement_of(outcome, kind, amount)) AS money
    FROM entries GROUP BY account
) summed JOIN entries USING (account, position);

-- Money that has left an account or an escrow, and not reached the other. The amount is negative if the
-- export has seen it arrive but not leave, since shards have no order among themselves.
CREATE VIEW in_transit AS
SELECT market, account, request_id, kind, sum(amount) AS amount, min(decided_at) AS since
FROM (
    SELECT market, account, request_id, record_kind AS kind, -movement_of(outcome, kind, amount) AS amount, decided_at
    FROM entries WHERE outcome = 'accepted' AND market IS NOT NULL
    UNION ALL
    SELECT market, account, request_id, kind, coalesce(amount, 0) - liability, decided_at
    FROM records WHERE outcome = 'accepted' AND account LIKE '%.%'
) halves
GROUP BY market, account, request_id, kind
HAVING sum(amount) <> 0;

-- The trial balance of all funded money, in one row.
CREATE VIEW funds_balance AS
SELECT *, deposited - withdrawn - balances + debts - escrow - in_transit AS unexplained
FROM (
    SELECT coalesce(sum(amount) FILTER (WHERE kind = 'deposit'), 0) AS deposited,
           coalesce(sum(amount) FILTER (WHERE kind = 'withdrawal'), 0) AS withdrawn
    FROM entries WHERE outcome = 'accepted'
) cashier, (
    SELECT coalesce(sum(balance), 0) AS balances, coalesce(sum(debt), 0) AS debts FROM balances
) accounts, (
    SELECT coalesce(sum(liability - coalesce(amount, 0)), 0) AS escrow
    FROM records WHERE outcome = 'accepted' AND account LIKE '%.%'
) markets, (
    SELECT coalesce(sum(amount), 0) AS in_transit FROM in_transit
) transfers
