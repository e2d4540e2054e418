# Settings that a node accepted broke the 10 s

**Mended.** After a region's death, bets waited for 15 s with `lease = "15s"`, and for 20 s with `stand_in_after = "20s"`.

## How it showed
A tester of the core found it with real nodes. With a lease of 8 s, bets went on in time.

## Cause
A lease could be a minute, and `stand_in_after` an hour. Only `"never"` is documented as giving that promise up.

## Fix
Each may be at most 8 s.

## Test
Two cases of `TestEachMistakeIsNamed`. With both at 8 s, the tester's case took a bet after 8.1 s.

## Cost
A node whose file has more does not start. `node restart` finds that out before it stops anything.
