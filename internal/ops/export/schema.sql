-- What homeward export --postgres creates, the first time that it runs. halts.sql, books.sql, funds.sql, reversals.sql, limits.sql and views.sql follow it.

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
    -- The version that a bet or a change named, as a reopen must.
    market_version numeric(20),
    asked_by      text,    -- The name of the token that asked for a change.
    blanket       boolean, -- True for a suspension that was one of many, and otherwise null.
    PRIMARY KEY (market, position)
);

-- The escrow's side of the books: for each market in each transaction, what
-- the feed moved into its escrow or out of it, and the position that it reached.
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
