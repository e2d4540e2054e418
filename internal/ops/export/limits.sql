-- Accounts' limits. homeward export adds these to a new schema and to an old one alike.

ALTER TABLE entries
    ADD limit_kind text, -- deposit, stake or loss.
    ADD limit_period text, -- day, week or month.
    ADD limit_amount bigint, -- Null if a limit_change lifts its limit.
    ADD applies_at timestamptz, -- When a rise's cooling-off ends.
    ADD until timestamptz, -- Of an exclusion.
    ADD resent boolean; -- After a loss, a deposit was let past a limit or an exclusion, or a withdrawal left a debt.

-- An earlier release knew this only by its number.
UPDATE entries SET kind = 'limit_change' WHERE kind = '9'
