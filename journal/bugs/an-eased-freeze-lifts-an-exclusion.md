# A freeze that was eased to an exclusion took a self-exclusion with it

**Mended.** A customer could bet although no reopen had named their exclusion.

## How it showed
In an independent test of stops, a wallet excluded an account. Another token froze it, eased that to an exclusion, and then ended its own exclusion. The next bet was accepted.

## Cause
An exclusion that ended a freeze also replaced the exclusion beneath, whoever had made it. That spared a second reopen to programs that restate an exclusion, as protocol 12 required. Four checkers copied the rule.

## Fix
The rule is gone, from the checkers too. To keep it for one token's exclusions would have left desks that share a token lifting each other's.

## Test
`TestAnExclusionOrAFreezeStaysUntilThatVeryOneIsEnded` and `TestAnExclusionOutlastsAFreezeThatIsEasedAndThenEnded`.

## Cost
A program that ends a freeze by excluding an excluded account again must later end both exclusions.
