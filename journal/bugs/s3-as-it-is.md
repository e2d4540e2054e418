# Three wrong beliefs about S3 servers

**Mended.** A sound store could be read as empty, a bucket with Object Lock took nothing, and a dead store held up the feed although the other was well.

## How it showed
Independent tests of stores put a proxy before MinIO. If it sent files in chunks, `verify` called them all damaged, and the manual says to delete such files. If it applied Amazon's rule for Object Lock, every upload was refused.
With North's server frozen, an export through North got no record.

## Cause
- The library gives a size of -1 for an answer with no `Content-Length`, which we took for 0.
- No upload had a checksum.
- Any read that found no probe of a failed store running became the probe, and waited 5 s before it tried the other. The feed's reads take turns, so every one of them was.

## Fix
A body is read to its end. Every upload has a `Content-MD5`, taken in the pass that already hashes the file. The library's own option for that holds the file in memory, and a volume may be 4 GiB.
A store that has failed is asked only for what the other does not give, until the archiver's next listing of it succeeds.

## Test
`TestAnAnswerInChunksIsReadWholeOrFails` and `TestAnUploadHasTheChecksumThatObjectLockRequires`. `TestAStoreThatHangsCostsFewReadsItsTimeOut` let three reads wait in 9 s, and now lets one. Amazon's S3 itself has not been tried.

## Cost
An MD5 of each file that is uploaded. After one failure, a region reads the other's store for up to 15 s.
