-- What follows a bet's acceptance. homeward export adds these to a new schema and to an old one alike.

ALTER TABLE records
    ADD COLUMN kind text NOT NULL DEFAULT 'bet', -- bet, change, cancel, release, payout or reversal.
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
