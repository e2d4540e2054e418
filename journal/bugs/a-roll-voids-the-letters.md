# A roll of the authority voids the letters of introduction

**Mended.** Letters are gone. A newcomer introduces itself under its own certificate, which the roll has renewed. See [generations](../one-history.md). The tests are `TestWhichIntroductionsAreNews`, `TestASiteThatMissedAReplacementMeetsTheNewcomer`.

The rest of this page is from while it was open. A node that was away turns every member away, and `status` blames its links. Nothing is lost. Give it the new `homeward.toml`, and restart it.

## How it showed
A tester of the operator's tools found it with real nodes. While witness-1 was down, both other nodes were replaced, and the authority was rolled.

## Cause
A [letter](newcomer-is-turned-away.md) counts only if its signer's certificate is good now. The only signers that the node knows have been removed, so none can sign again. By the code, it is the same once their certificates run out.

## Fix
None. To believe the dropped authority would let a leaked key introduce a node, which is what a roll is there to end.

## Test
`TestANodeThatWasAwayDuringARollMeetsANewcomer`, which is expected to fail.

## Cost
None.
