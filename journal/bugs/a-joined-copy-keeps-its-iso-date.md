# A joined copy that keeps its ISO date is paid again

**Open.** The command exits 0. That of `2920495c` pays such a file too.

## How it showed
An independent test of files paid 80 deposits under `2027-03-12T22:05:40`. Their copies, under ids such as `2027-03-12T10:05:40PM` and `2027-03-12-2205`, were refused alone.
Joined to the originals, all 80 were paid again. It takes a custom cell format to write such ids.

## Cause
`mayBeOne`, in `ops/payments/joined.go`, clears any two ids that begin with an ISO date. It assumes that they were compared by value, but these times cannot be.

## Fix
None yet. To try: clear the two only if they have one form, or their days differ.

## Test
`TestAJoinedCopyOfAPaidTimeIsRefusedAlthoughItKeepsItsDate`, which is expected to fail.

## Cost
Unless `--total` is given, each such line is paid twice.
