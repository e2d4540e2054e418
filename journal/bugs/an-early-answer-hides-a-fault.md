# An early answer in HTTP/2 hid a fault in the rest of its request

**Mended.** No client was harmed.

## How it showed
h2spec passed against our package, but missed two to four of its 147 cases against a node.

## Cause
h2spec has no token, so a node answers from the headers alone. That answer overtook the next frame, and reset the stream with no error. The bad frame was then discarded. RFC 9113 allows that, but whether a fault was reported was luck.

## Fix
The end of such an answer waits for the rest of the request, until 50 ms after that began. A bad frame for a stream that its client has ended is reported too.

We did not end the answer at once and reset later: nginx would by then have given the connection to [another client's call](a-second-reset-breaks-a-refusal.md).

## Test
`TestAnEarlyAnswerEndsOnlyOnceTheRestOfItsRequestIsJudged`.

## Cost
A stream or a long call that is refused at once ends up to 50 ms later. Only one on each connection waits.
