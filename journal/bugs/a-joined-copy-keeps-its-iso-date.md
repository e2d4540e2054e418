# A joined copy that kept its ISO date was paid again

**Mended.** The command exits 0. That of `2920495c` pays such a file too.

## How it showed
An independent test of files paid 80 deposits under `2027-03-12T22:05:40`. Their copies, under ids such as `2027-03-12T10:05:40PM` and `2027-03-12-2205`, were refused alone.
Joined to the originals, all 80 were paid again. It takes a custom cell format to write such ids.

## Cause
`mayBeOne`, in `ops/payments/joined.go`, clears any two ids that begin with an ISO date. It assumes that they were compared by value, but these times cannot be.

## Fix
A paid line of the file had two exemptions that a payment in the ledger had not. Both are gone, and the two now share one rule and one search.
Only [what the file itself shows](../repeats-in-files.md#two-lines-of-one-file) clears a pair. For both, two ISO dates differ if they are over a day apart, and not by a swap of day and month.
The shared search also finds a new line whose rounded copy was paid first.

## Test
`TestAJoinedCopyOfAPaidTimeIsRefusedAlthoughItKeepsItsDate`, and `TestACopyThatIsRefusedAloneIsRefusedBesideItsOriginal`, which puts formats together from parts.

## Cost
An interrupted file may need `--allow-lookalikes` if it pays one account equal amounts within a day, under ISO times of two forms.
