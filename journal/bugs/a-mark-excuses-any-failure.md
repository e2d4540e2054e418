# A test that was expected to fail could fail in any way

**Mended.** Only the tests were at fault.

## How it showed
A review of the code marked two tests of its own. One printed its symptom and then panicked. The other only logged the symptom, and failed with "a key is decided twice". Both passed.

## Cause
`knownissue` ran a marked test again in a process of its own, and asked only for a failure and for the symptom somewhere in the output. A symptom had no size, and a loop over seeds ended at its first miss.

## Fix
A test now reports its miss by a call, which takes a ceiling, and goes on. Any other failure fails it, and so do too many misses, or none. The second process and `HOMEWARD_KNOWN_ISSUES` are gone: `go test -v` prints the misses.

Some ceilings are only a count. Where a stall lasts for as long as the test watches, its length says nothing. The counts leave room for chance, at two to four times what we saw.

Playing every seed found [misses that had been hidden](pairs-miss-the-limits.md#what-the-marks-hid), and no breach of safety.

## Test
`TestOnlyMissesWithinTheCeilingsAreExcused`.

## Cost
`make test-long` plays some 400 more seeds, which is about ten minutes of one core.
