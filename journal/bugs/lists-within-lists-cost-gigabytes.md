# Lists within a request's lists cost a node gigabytes

**Mended.** One `trading` token could take a node far past the 384 MiB that a token may hold.

## How it showed
An independent test sent eleven `CreateMarkets` of 4 MiB at once, whose markets each listed 10,000 empty suspensions. The node passed 2 GiB.

## Cause
A message was charged eight times its size, and each of its lists was bounded by itself. An empty item is two bytes on the wire and over a hundred in memory. Only streams paid for their items, and only once those were decoded.

## Fix
Three attempts, each tried with 300 calls at once of eight such markets, on three cores:

| | The node's peak |
| --- | --- |
| Bound the items of all lists together, and charge for them after decoding | 4,089 MiB. The reported case held, but hundreds of calls were halfway through their messages at once |
| Count the items in the bytes, and charge before decoding | 788 to 1,661 MiB, with only 150 live. The collector's percentage had been set for a heap of 12 MiB |
| That, and at most four times the live heap as garbage | 586 to 676 MiB, in three runs |

An independent test of that found that JSON items which are no objects, as in `[1,1,1]`, were still not counted, and took a node to 1.5 GiB. They are now, and that test then peaked at 685, 710, 969 and 1,090 MiB, against 469 for its control and 3,131 at `88e2db18`. We did not trace the rest.

The lists come from the schema, so one that is added later is counted too. A reservation by size alone needs no count, but would have ended ordinary streams when many tokens share a node.

## Test
`TestNoRequestDecodesToMoreThanItHasBeenCharged` fills every list of every method, in both encodings. Also `TestASingleCallIsChargedForTheListsWithinItsLists` and `TestAPaceThatWasSetForASmallHeapIsSafeForAFloodedOne`.

## Cost
One more pass over the tags of a batch, and a copy of a compressed message. A busy node with under 64 MiB live collects more often.
