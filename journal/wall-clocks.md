# Wall clocks: who may judge a deadline

2027-01-04. **Stands, with one correction:** readings could look new on a machine that had been [frozen](bugs/frozen-owner-judges-deadlines.md). A bet now waits for new ones, and [a waiver by the sender's clock](deadlines-at-one-trip.md) was taken back.

- **Decision.** An owner judges `notAfter` only while a majority of its voters agrees with its wall clock. Otherwise it leaves those bets
  undecided, takes the others, and hands over.
- **The number.** With an owner's clock an hour off, the review of 0ee9350 saw 1,775 expired bets accepted, and 16,187 timely ones rejected for good.
- **Price.** While a region is dead and there is one witness node, one wrong clock among the rest stops every bet that has a deadline.

## The problem

We had taken care that no promise rests on a clock, and had thought of `notAfter` as the client's affair. But the verdict is a record, and
a record never changes. One machine's clock could reject every timely bet on its shards, and no retry could put that right.

## What we chose

Replicas already answer each renewal with a report, so the report now carries the sender's wall clock. There is no new message.

- The receiver keeps each reading as an offset from its own **monotonic** clock. If its own wall clock then jumps, that shows at the very
  next bet, without waiting for another report.
- Two clocks agree if they are within 250 ms, plus the longest that the reading can have taken to arrive. For an owner that is the
  round trip of the renewal. Without that allowance, a slow link would pass for a wrong clock. The 250 ms is a choice, not a measurement.
- No site is a majority, so a region whose clocks are all wrong together is outvoted too. Its shards stay away until they are right.
- An owner hands over only if some other clock has a majority. If none has, one owner is as good as another.
- Records of a disputed owner are stamped with the latest time that most voters' clocks have reached. [The median would not do](bugs/a-fast-clock-dates-a-log-too-late.md). A market's `decidedAt` never decreases,
  so one stamp that was too late would stay until the true time caught up.

`status`, the console, `homeward_shards_clock_disputed` and an alert show a disputed owner.

## Why the earlier checks missed it

The simulator skewed wall clocks by a second at most, and its referee never checked the verdict on a deadline. The rig's nodes share one machine's
clock. The simulator now puts clocks an hour out, and holds verdicts against true time. The script is `wrong-wall-clock`.

## What is left

- The referee allowed ten minutes, and now allows 5 s, so it shows that a wild clock is kept out, and not that the tolerance is 250 ms. With a tolerance of five minutes
  every script and seed of `make test` passed. A unit test now pins the figure.
- The allowance for delay had no bound. It is now 2 s at most.
- Only owners report a dispute. A node whose clock is outvoted hands over, and then nothing says why it owns no shard.
- None of this has run on real processes with real wrong clocks.
