# A lost attempt is never repeated

**Mended.** A call that one region had lost was never sent there again while the other region kept refusing it.

## How it showed
North took an attempt and never answered it. South was cut off. The call ended in doubt after 30 s, though North would have answered.

## Cause
Both legs of a call were timed from its latest attempt, which each retry in the other region renewed.

## Fix
Each leg is timed from its own attempt.

## Test
`TestALostAttemptIsRepeatedWhileTheOtherRegionRefuses`.

## Cost
None.
