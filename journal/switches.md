# Switches that are off

**Stands.**

- **Decision:** a switch is off if it gives up something that a caller would count on unasked, or needs what only an operator can supply.
- **What settled it:** no figure. The largest gain that we timed is a local read's, 2 ms against 38 or 76, and such a read can miss an acknowledged bet.
- **Price:** whoever wants a gain must ask for it.

The comment beside each switch says what it gains, why it is off and when to turn it on. Most have a page of their own:
[`stand_in_after = "never"`](durable-in-both-regions.md), [the archive](stores.md), [three seats at the witness](faults-on-separate-machines.md),
[`dev --tls`](security.md), [`drill --strict`](checks-that-can-fail.md) and the Go SDK's [`Linger`](calls-that-travel-alone.md). The other three are here.

## Local reads

We sent `ReadMarket` with curl to an idle `homeward dev`, whose regions are 35 ms apart. Each figure is the range of three medians of 101 calls, on two cores of a busy machine.

| Milliseconds, entering in | Owner read | Local read |
| --- | --- | --- |
| The market's home region | 38.4 to 38.7 | 1.7 |
| The other | 75.5 to 77.0 | 1.4 to 2.1 |

An owner confirms its epoch with a majority, which takes a round trip, and a read from the other region takes one more to get there.
A local read needs neither, and is answered while the regions are cut apart. But a program that places a bet and then reads its market would now and then not find it,
and would pass its own tests. So the default is the slow read that is always right.

## `KeepToListed`

With TLS, the Go SDK [turns to the cluster's other nodes](bugs/go-learns-no-node.md) when those that it was given do not answer. With `KeepToListed` it fails instead. The audit sets it, since it must know which node it asked.

## `NoResend`

The Go SDK keeps a refused bet, and sends it again until its context ends. With `NoResend` it gives up once every node that it tried has refused, or at once if it has no [credit](credits.md).
The bettor then hears sooner, by up to the whole of the call's patience. We have not timed that by itself.
It is off because a refusal is not final: bets would fail that a later attempt would have placed.

## `withRemaining`

It has `GetBet`, or `bet get --remaining`, say what is left of a bet. It is off because that changes, so only the market's owner can answer. The record itself comes from the nearest replica.

## `--yes`

`recover` and `salvage` show through what time each shard is verified, and ask. That question is the only check for disks that are all old, which [no node can detect](one-history.md).
`market void` asks at a terminal, since it cannot be undone. `--yes` gains nothing but a script that needs nobody at the keyboard.

## What should make us decide again

A local read that can wait for a position which the caller names. It would see the caller's own writes, and could then be the default.
