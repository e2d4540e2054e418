# A line that said `declined` or `withdraw` was deposited

**Mended.** It exited 0. `88e2db18` and every earlier build that reads such files have this.

## How it showed
An independent test deposited a payment provider's file, which listed every attempt with its kind and outcome. A declined card and a withdrawal were both credited.

## Cause
The command refused only the API's own words for other kinds and outcomes, and took any other word for a note.

## Fix
It takes only the command's own kind, and `accepted`. An empty cell passes only if its whole column is empty.

## Test
`TestAProvidersLineThatIsNoAcceptedDepositIsNamed`.
