# Streams that were reset

**This stands.** We kept our own HTTP/2 server, and it now follows RFC 9113 where it used to copy x/net's.
Beside eleven kinds of misbehaving caller, wallets behind either proxy lost none of 3,000 bets. The price is 70 lines that decode blocks of headers.

## The problem
[The server](cost-of-a-call.md) was held to the library's answers by a fuzz test, so it had the library's faults too. Those cost little where a connection has one caller. Behind a proxy it has many:
[one bad header ended them all](bugs/a-bad-header-ends-a-connection.md), and [a second reset failed the next](bugs/a-second-reset-breaks-a-refusal.md).

## Options
| Option | Built | Verdict |
| --- | --- | --- |
| Go back to the library's server | No | It has both faults, as the fuzz test shows |
| Remember each stream that we reset | No | That needs a bound, and a flood would pass it |
| Discard every frame for a closed stream | Yes | 5.1 allows it, and it needs no memory. We also remember 16 streams that the client itself ended, so that a faulty one is still told |
| Keep the Framer's decoding of blocks | No | It ends the connection if a CONTINUATION follows an invalid field, or one too many |

## Where we differ from the library
`FuzzAgainstTheLibrary` withholds no frame. It compares the servers after each, and fails unless a difference is one of these. After one that leaves their states apart,
it goes on feeding both, and checks that ours keeps the protocol. That alone compared only 53% of the steps. So it then plays the remaining steps again on new connections, until each has been compared.

| Section | The library | Ours |
| --- | --- | --- |
| 5.1: frames that follow our reset must be discarded, and any closed stream may be treated so | Resets again, or ends the connection | Discards them |
| 5.1 and 5.1.1: a stream's id is used once, and closes all lower ones | Forgets a stream whose fields were invalid | Counts it as begun, in a GOAWAY too (6.8) |
| 5.4: of several errors, any may be reported | Judges the fields first | Judges the stream's state first |
| 5.4.1: an error should be told in a GOAWAY | Says nothing after a graceful one | Sends another |
| 6.2: too much padding is an error, and 4.3 has every block decoded | Resets the stream, and loses the block | Ends the connection |
| 6.3: a PRIORITY of the wrong size is an error of its stream | Ends the connection | Resets the stream |
| 6.4: an idle stream may not be reset | Resets it | Ends the connection, as 5.4.1 allows |
| 6.5.3: settings apply in order | Refuses a repeat | Takes the last |
| 6.7: a ping's answer should go first, and need not | At once | Within 100 ms |
| 6.8: a stream begun after a GOAWAY may be ignored | Resets one with invalid fields | Ignores it |
| 6.9.2: a setting that overflows a window is an error | When the window is next used | At once |
| 8.1.1: a malformed request is reset, and may be answered first | One or the other | A 400, and then the reset |
| 8.1.1: a body must have its stated length | Leaves a short one to the handler | Malformed |
| 10.5.1: too many fields may get a 431 | With a page, or ends the connection | The status alone |

Both accept a value with a space at either end, which 8.2.1 forbids. A token that was pasted with one then gets the node's own explanation.

## h2spec
We ran h2spec 2.6 with `--strict`, three times each way. This package passes all 147 cases, with a handler that reads each body before it answers.

Against a node with TLS it passes all 147 too, at `/` and at `PlaceBet`, now that [an early answer waits for its request](bugs/an-early-answer-hides-a-fault.md). At `/healthz` it skips one, and passes the rest.
It cannot fill the limit on streams at a path whose answer has no body. Without TLS one case fails: that port, which only loopback may have, speaks HTTP/1.1 too, and takes a bad preface for it. We lowered the largest frame from 32 to 16 KiB for the case of an oversized one.

A later run had only h2spec 2.2.1, which passed 145 of 146 against a node. In the other, a stranger opens over 8,192 streams, and the node cuts its connection off. The case allows a closed connection, but that version does not take a TCP reset for one.

## Behind the shipped files
`HOMEWARD_PEAK=1 go test -C test/integration ./nginx ./haproxy -run DelayNoBet` changes only their addresses and paths. Ten wallets place 3,000 bets, with the regions 35 ms apart, beside eleven kinds of misbehaving caller.
In three runs each, on three cores, every bet was answered. p99.9 was 154 to 173 ms behind nginx, and 83 to 120 ms behind HAProxy.

## What should make us decide again
A release of x/net whose server discards such frames, and costs as little for a call.
