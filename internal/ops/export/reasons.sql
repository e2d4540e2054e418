-- An earlier release knew these reasons only by their numbers.

WITH named (number, name) AS (VALUES ('23', 'unknown_payout'), ('24', 'already_reversed'), ('25', 'account_limit')),
    of_entries AS (UPDATE entries SET reason = name FROM named WHERE reason = number)
UPDATE records SET reason = name FROM named WHERE reason = number
