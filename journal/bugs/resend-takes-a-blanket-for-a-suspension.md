# `books resend` refused suspensions and releases that had survived

**Mended.** The halt and the hold stayed until the operator deleted those lines.

## How it showed
A file listed a `suspend --prefix` that the ledger had, and each line was refused as a conflict. So was a release that was listed by its amount, and had asked for all that was left or been part of a void.
A prefix's suspension that was lost came back as an ordinary one, which the reopen of its prefix left in force.

## Cause
A line cannot say any of that. An earlier fix had refused blanket suspensions on purpose, since a reopen of many markets would end one. That was a mistake: a record under the line's own key is the suspension that the line lists.

## Fix
Such a record stands for its line if it suspended the market, or gave back the same money of the same bet. A line with a prefix's request id is sent as a blanket suspension.

## Test
`TestResendTakesAPrefixsSuspensionAsTheBlanketOneThatItWas`, `TestResendKnowsASuspensionThatSurvivedWhateverItsBlanketMark` and `TestResendKnowsAReleaseThatSurvivedByWhatItGaveBack`.

## Cost
Another client's lost blanket suspension comes back as an ordinary one, and is ended by its version.
