# Some writes still said that they had recorded nothing

**Mended.** Each could end with an error that promises no change, after it had made one.

## How it showed
We read every write of the three SDKs against that promise, and wrote a test for each doubt.

- A batch of markets was `already_exists` after its other markets had been created, if the node's check beforehand had missed the conflict.
- Go's `CreateMarkets` made the first 10,000 of a list that had a mistake further down.
- Go's `VoidMarket` passed on such an error after it had closed the market, and `ResumeFunds` was never in doubt.
- TypeScript's and Java's `read` took a method that writes, and called it unanswered.

## Cause
An error that was true of one step, or of one attempt, was given for the whole call.

## Fix
A conflict that shows that late is undecided, and an SDK that then meets it on a retry is in doubt. Go has each batch of a long list checked, with `checkOnly`, before it creates any.
A void is in doubt once it has begun. TypeScript's `read` treats every write as one, and Java's, which cannot throw a doubt, refuses it unsent.

## Test
`TestACallThatDidPartOfItsWorkIsInDoubt`, `TestALongListWithAMistakeCreatesNoMarket`, `TestAVoidThatStopsAfterItsCloseIsInDoubt`, `TestAnEndOfTheHoldThatGetsNoAnswerIsInDoubt`, and the scenario `EveryWriteInDoubt` of `TestSDKs`.
`TestEveryCommandIsTruthfulAboutWhatItRecorded` holds the commands to the same promise.

## Cost
A list of over 10,000 markets is sent twice. A batch with a conflict is in doubt if it was hedged, even if it created nothing.
