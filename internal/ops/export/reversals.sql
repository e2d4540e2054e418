-- Reversals, and what open_bets and daily_money need. homeward export adds these to a new schema and to an old one alike.

ALTER TABLE records ADD payout_request_id text COLLATE "C"; -- Of the payout that a reversal returns.
ALTER TABLE entries ADD payout_request_id text COLLATE "C";

-- An earlier release knew a reversal only by its number, and took its amount out of the escrow.
WITH mended AS (UPDATE records SET kind = 'reversal' WHERE kind = '15' RETURNING *)
INSERT INTO escrow_credits SELECT market, position, amount FROM mended, generate_series(1, 2) WHERE outcome = 'accepted';
UPDATE entries SET record_kind = 'reversal' WHERE record_kind = '15';

CREATE FUNCTION day_of(moment timestamptz) RETURNS date
LANGUAGE sql IMMUTABLE PARALLEL SAFE AS $$
    SELECT (moment AT TIME ZONE 'UTC')::date
$$;

-- None of these has an item for each bet, so they cost the export little.
CREATE INDEX records_by_status ON records (market, status) WHERE status IS NOT NULL AND outcome = 'accepted';
CREATE INDEX records_by_day ON records USING brin (day_of(decided_at)) WITH (autosummarize = on);
CREATE INDEX entries_by_day ON entries USING brin (day_of(decided_at)) WITH (autosummarize = on)
