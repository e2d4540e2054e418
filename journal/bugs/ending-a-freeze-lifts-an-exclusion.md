# Ending a freeze lifted a self-exclusion

**Mended.** A customer who had excluded themselves could bet again once an inquiry was over.

## How it showed
An independent test excluded an account, froze it, and reopened it with the freeze's version. The next bet was accepted, and no command had mentioned the exclusion.

## Cause
An account had one status, which the freeze overwrote. A second freeze or a second exclusion overwrote the first too.

## Fix
[Each exclusion and each freeze stands by itself,](../each-stop-by-itself.md) and a reopen ends only the one that it names. `account read` lists them.

## Test
`TestAnExclusionOrAFreezeStaysUntilThatVeryOneIsEnded`, `TestANewOwnerInheritsTheStopsInFlight` and `TestNothingGetsPastAStopWhileOthersOverlapItUnderFaults`.

## Cost
About 150 bytes of memory for an account that is stopped, and none for any other. Old entries replay as they did, so an exclusion that a freeze overwrote before the upgrade does not come back.
