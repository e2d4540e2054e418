# "Durable in both regions" while one is dead

## The problem

The requirement says two things that cannot both hold. A bet is committed only when it is durable in both regions. And
when a region fails, markets that do not move keep their p99 under 250 ms. Nothing becomes durable in a dead region in
250 ms, or at all.

## The options

1. **Take the first rule to the letter.** Every market stops until the region is back. No wrong answer is possible, and
   no bet is taken.
2. **Let the survivor carry on alone.** Fast, but a bet then lives in one site. If that site is lost next, even after the
   first has come back, answered bets are gone. It also needs a change of mode, which both sides must agree on while
   they cannot talk.
3. **Let the witness hold the second copy.** An answered bet is always on disk in two sites, so the loss of any one site
   still loses nothing. A bet costs the witness's round trip, 50 ms rather than 35, and the witness needs a disk.

## What we chose

The third, with the first as a setting: `stand_in_after = "never"`.

We read the rule as "survives the loss of either region", which is how the promise to bettors is worded. The owner lets
the witness stand in only while the other region has been silent for 120 ms or is that far behind. It is a decision
about each entry, not a mode: the witness is a voter with a log anyway, so nothing has to be agreed. Every answer says
where it is durable, so an operator never has to wonder.

Why 120 ms: a bet in flight when the region dies waits that long, and one that first tried the dead region waits for the
client's hedge, also 120 ms, and then for the witness. 120 + 50 leaves room under 250. It is also over three round trips,
so that ordinary jitter does not call on the witness.

## What it costs

While a region is dead the witness keeps everything that is written. It has a budget, warns at a quarter of it, and
refuses bets when it is spent rather than break a promise.

## `durableIn` named a witness that never had the record

2027-01-04, from the review of 0ee9350.

In health the witness [skips](sparing-the-witness.md) the entries that both regions have, and acknowledges them all the same. Suppose that
North and South have synced a bet, and North is lost before South hears that it was released. South takes over, and releases the bet on
its own copy and the witness's acknowledgement. A retry was then told `south, witness`. The bet had been in two sites, but not those two.

An acknowledgement now carries the witness's base, the point below which it holds nothing. The witness skips only what both regions have
synced, so the owner counts those entries as in both, and the answer is `north, south`. That settles what the field means: *has been synced
there*. A disk that was destroyed since is the one bad site that the fault model allows.

**Why the checks missed it.** The simulator's referee counted every entry below the witness's base as held by it, which is the same mistake as the
code's. It now goes by the entries that each disk has really been given. The script is `durable-in-a-witness-that-skipped`. The audit cannot
see disks, and the Spin model does not cover `durableIn`.
