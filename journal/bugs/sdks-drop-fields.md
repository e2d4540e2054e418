# The SDKs dropped a bet's conditions and some shards' books, and a command an empty id

**Mended.** TypeScript had a late bet accepted. A following reader missed books, with no error. `market suspend`, `reopen` and `close` drew a new id for an empty one.

## How it showed
An independent test of the SDKs gave a bet whose `notAfter` was a class's getter, and no request id. It also followed the feed of 512 shards, and got the books of 376. It read the third in the code.

## Cause
To add an id, TypeScript copied only the request's own properties. All three SDKs left books out when they joined two messages, and two took a message of only books for a heartbeat.
That mattered once [the books were split](the-books-overfill-a-frame.md), which no release did. The three commands made their own flag, without the check that the others share.

## Fix
TypeScript reads each field of the schema by name, both to copy and to check it. Books count towards a message's size, and are joined. The flag refuses an empty id.

## Test
The scenario `SplitBooks` of `TestSDKs`, the test of inherited fields in `sdk/typescript/test/goaway.ts`, and `TestNoCommandTakesAnEmptyRequestIDForNone`.

## Cost
TypeScript copies each write once or twice more. We have not timed that.
