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
