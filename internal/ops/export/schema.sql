-- What homeward export --postgres creates, the first time that it runs. halts.sql follows it.

-- One row: where the tables below have got to. It changes in the same transaction as they do.
CREATE TABLE feed_cursor (
    only_row    boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    version     integer NOT NULL, -- Of this schema.
    cursor      text NOT NULL,
    exported_at timestamptz NOT NULL DEFAULT now()
);
INSERT INTO feed_cursor (version, cursor) VALUES (3, '');

-- Every record of the ledger, and so the accounts' side of the books. Amounts are in minor units.
CREATE TABLE records (
    market        text COLLATE "C" NOT NULL,
    position      bigint NOT NULL,
    epoch         bigint NOT NULL,
    account       text COLLATE "C", -- Null for a change to the market.
    request_id    text COLLATE "C", -- Null for its creation.
    outcome       text NOT NULL,    -- accepted, rejected or aborted.
    reason        text,
    liability     bigint NOT NULL,
    decided_at    timestamptz NOT NULL,
    -- A bet's terms.
    selection     bigint,
    side          text,
    price         bigint,
    stake         bigint,
    -- A change to the market.
    status        text,
    version       bigint,
    -- Its creation.
    selections    bigint,
    min_stake     bigint,
    max_stake     bigint,
    max_liability bigint,
    -- The version that a change named, as a reopen must.
    market_version numeric(20),
    asked_by      text,    -- The name of the token that asked for a change.
    blanket       boolean, -- True for a suspension that was one of many, and otherwise null.
    PRIMARY KEY (market, position)
);

-- The escrow's side of the books: for each market in each transaction, what
-- the feed moved into its escrow, and the position that it reached.
CREATE TABLE escrow_credits (
    market   text COLLATE "C" NOT NULL,
    position bigint NOT NULL,
    amount   bigint NOT NULL
);

-- What a record's liability should be, worked out here from the bet's terms.
CREATE FUNCTION liability_of(outcome text, side text, price bigint, stake bigint) RETURNS numeric
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT CASE
        WHEN outcome <> 'accepted' OR side IS NULL THEN 0
        WHEN side = 'back' THEN stake::numeric
        ELSE div(stake::numeric * (price - 100) + 99, 100)
    END
$$;

-- What each account has put into escrow, bet by bet. Ask for one account at a time.
-- An index makes that quick, but halves the speed of the export, so it is left to you:
--   CREATE INDEX CONCURRENTLY ON records (account) WHERE liability > 0;
CREATE VIEW statement AS
SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
       -liability AS amount,
       -sum(liability) OVER (PARTITION BY account ORDER BY decided_at, market, position) AS balance
FROM records
WHERE liability > 0;

-- One row for each market. The two sides come from different tables, so the last three
-- columns are zero only if no row has been lost or added, and no amount changed.
CREATE VIEW trial_balance AS
SELECT market,
       coalesce(a.amount, 0) AS accounts,
       coalesce(e.amount, 0) AS escrow,
       coalesce(a.amount, 0) + coalesce(e.amount, 0) AS balance,
       coalesce(e.position, 0) - coalesce(a.records, 0) AS missing_records,
       coalesce(a.misstated, 0) AS misstated_records
FROM (
    SELECT market, -sum(liability) AS amount, count(*) AS records,
           count(*) FILTER (WHERE liability <> liability_of(outcome, side, price, stake)) AS misstated
    FROM records GROUP BY market
) a FULL JOIN (
    SELECT market, sum(amount) AS amount, max(position) AS position
    FROM escrow_credits GROUP BY market
) e USING (market);
