# Fields that a node does not know

This stands. A node refuses a request that has a field which it does not know, in the binary format as in JSON. Each SDK holds back the five fields that `f1015449` would ignore until protocol 14 is in force.
Its price is one `GetStatus` in a client's life. A stock gRPC client that sends those five before the upgrade has ended is not protected.

## The problem

In mid-upgrade, a call that entered at a node of `f1015449` lost an exclusion's `until`, a statement's `newestFirst`, `since` and `before`, and `withRemaining`. So an exclusion was recorded with no end, and a bet had nothing left.
That node refuses them in JSON. In the binary format it follows protobuf's custom, and skips them. The other new fields are safe: each comes only with a method or a kind that it refuses.

## Options

We wanted bytes that a client generated from the schema sends by itself, and that the old node refuses.

| Option | Built | Verdict |
| --- | --- | --- |
| Check the protocol in three methods of the Go SDK | Yes, in `95c40359` | It missed `Send`, `SendAll`, TypeScript and Java |
| Encode the new fields as groups, which the old node refuses | No | It takes protobuf's editions, which Debian's `protoc` cannot read. One group would also break a whole stream |
| Give a new field the number of an old one, with another wire type | No | The old field would have to move, and be ignored in its turn |
| Move `account` to a new number | No | The old node would refuse every lookup and freeze of a regenerated client, whether or not it used a new field |
| New methods, or a new value of an enum, beside the fields | No | It protects a stock client only if new nodes refuse the plain form. That is a trap for ever, to guard the minutes of one upgrade |
| Refuse unknown fields from now on, and check the protocol where each SDK starts a call | Yes | Chosen |

## What it costs later

At first we refused every unknown field. A client that padded a stream's message broke, and so would any later hint like `wantsCredits`. So the binary format still skips what lies beside a stream's `items`, and nothing there may change what an item means.
An item with an unknown field fails its whole stream, so an SDK should send a new one only once its protocol is in force.
Delete the SDKs' checks when protocol 13 leaves live clusters.
