-- Every entry of every funded account's statement. Amounts are in minor units.
CREATE TABLE entries (
    account    text COLLATE "C" NOT NULL,
    position   bigint NOT NULL,  -- From 1, with no gaps. 0 for a bet's refusal by an account that was never opened.
    epoch      bigint NOT NULL,
    kind       text NOT NULL,    -- deposit, withdrawal, debit, refund, credit, status_change or resolve.
    market     text COLLATE "C", -- For a debit, refund or credit.
    request_id text COLLATE "C" NOT NULL,
    outcome    text NOT NULL,    -- accepted, rejected or aborted.
    reason     text,
    amount     bigint NOT NULL,  -- It moved only if the entry was accepted.
    balance    bigint NOT NULL,  -- What could be spent afterwards.
    decided_at timestamptz NOT NULL,
    -- A debit's terms.
    selection  bigint,
    side       text,
    price      bigint,
    stake      bigint,
    -- A change of status.
    status     text,
    version    bigint,
    account_version bigint,
    asked_by   text              -- The name of the token that asked for it.
);
CREATE UNIQUE INDEX ON entries (account, position) WHERE position > 0;
