# The TypeScript SDK believed errors and requests that it should not have

**Mended.** It could say that a write had recorded nothing when it had, and could send another request than was meant.

## How it showed
An independent test of clients cut a node's connection to the shipped HAProxy in the middle of an answer. A call that had closed 1,000 markets failed as `invalid`. The loss of a region ended a following reader of the feed in the same way.

From JavaScript without types, the same test released all of a bet by misspelling `amount`, and had an accepted payout resolved as aborted, since its key's kind had come back from storage as `"7"`.

## Cause
An error was final by its code alone, and Connect makes up `InvalidArgument` for a message that is cut short. Protobuf's `create` drops fields that it does not know, and any kind that had no resolver was taken for a bet's.

## Fix
Only a code that came in a `grpc-status` is final. Every write is held to its schema in one place, which retires the checks of single fields: an unknown field, a null and an inexact number are refused. So is an unknown kind.
`read` of a method that records something now ends in doubt, as `write` does.

An independent test got past the first version with a `Date` for a timestamp, which went as 1970, a null request id, which drew a new one, and a number for an account. Those are refused too.
So is anything but a boolean for a flag: a third test voided a market with `wholeMarket: "false"`, which the encoder took for true.

## Test
The last two of `sdk/typescript/test/goaway.ts`.

## Cost
A walk over each write's fields, which was not timed. A program that passes its own fields along in a write must now leave them out.
