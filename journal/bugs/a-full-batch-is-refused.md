# Batches within the documented bounds were refused

**Mended.** They were `invalid_argument`, and nothing was recorded.

## How it showed

In an independent test with a stock gRPC library, 10,000 bets with `wantsCredits` ended their stream. In a test of the clients, `AmendMarkets` took only about 550 of its 1,000 amendments.

## Cause

The check before decoding counted a message's fields, so the flag was one too many. And the methods that may send 4 MiB were listed by hand, without `AmendMarkets`.

## Fix

The schema now gives both. A message may have a full list and each of its other fields. Any request with a list of messages may have 4 MiB.

## Test

`TestEveryBatchMethodTakesItsMaximum`, with the longest ids, in JSON and in protobuf. It fails if a new batch method is left out.

## Cost

None.
