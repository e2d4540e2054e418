-- What homeward export --postgres creates, the first time that it runs, along with entries.sql and views.sql.

-- One row: where the tables below have got to. It changes in the same transaction as they do.
CREATE TABLE feed_cursor (
    only_row    boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    version     integer NOT NULL, -- Of this schema.
    cursor      text NOT NULL,
    exported_at timestamptz NOT NULL DEFAULT now()
);
INSERT INTO feed_cursor (version, cursor) VALUES (4, '');

-- Every record of the markets, and so the accounts' side of the books. Amounts are in minor units.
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
    market_version bigint,
    asked_by      text,    -- The name of the token that asked for a change or a payout.
    blanket       boolean, -- True for a suspension of every market, and otherwise null.
    payout        boolean, -- True for a payout's key, whatever its outcome, and otherwise null.
    amount        bigint,  -- What the payout asked for. It moved only if it was accepted.
    funded_only   boolean, -- True on the creation of a market that rejects plain accounts.
    PRIMARY KEY (market, position)
);

-- The escrow's side of the books: for each market in each transaction, what
-- the feed moved into its escrow less what it paid out, and the position that it reached.
CREATE TABLE escrow_credits (
    market   text COLLATE "C" NOT NULL,
    position bigint NOT NULL,
    amount   bigint NOT NULL
);
