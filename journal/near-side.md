# Answering from the near side

## The problem

Half of all bets enter in the region that does not own their market. Each crossed the slow link four times: to the owner,
back as an entry, on as an acknowledgement, and back as news of its release. So the median bet took two round trips.

## The idea

The copy that completes such a bet's release is made in the region where the bet is waiting. The owner tells that replica
how far the log lacks nothing but its copy: the owner has synced it, and so have enough others. The replica then releases
those entries itself as it syncs them. No rule changes, only where it is evaluated.

Since a call already [waits where it arrived](ownership.md) and is answered when its record is applied, this is one more
way for a cursor to advance. It took about fifty lines, in `internal/core/shard/near.go`.

Two conditions keep it safe. The entry must be of the present epoch, since an older one can be on a majority and still be
replaced. And an owner read must wait for all that was appended before it, since someone else may have answered from it.

## Proving it first

The simulator's referee holds every answer against the disks, so it needed no change. 1,500 seeds passed before the change
was committed, and every search since has included it. Planted bugs in the owner's sync and in the read rule are caught within 100
seeds, and the model checks the rule exhaustively, though not the partners below.

## Measured

`homeward drill peak --rate 15000 --markets 2000 --duration 6s`, three times each, alternately, on a 32-core VM that was
running tests at the same time. The tails in these runs, 120 to 180 ms for both, say more about that than about the change.

| p50, ms | All bets | Those that enter away |
| --- | --- | --- |
| Waiting for the owner (`65a5114`) | 72.4, 72.4, 73.3 | 74.4, 74.6, 75.3 |
| From the near side (`cd4f1c8`) | 38.9, 38.9, 39.3 | 39.2, 39.3, 39.6 |

CPU was the same within the noise: 454 to 506 against 449 to 491 µs a bet, at that low rate.

## What we missed

With three witness seats a majority is four, so one copy in the far region is not enough. We knew, and expected it to
matter only during outages. On separate machines it showed up in health, as a p50 of 51 to 74 ms against 41. The far
region's two replicas now tell each other what they have synced whenever both are needed. That also covers the owner's
neighbour being down. Later they did so always, and took [whichever copy came first](the-tail-at-the-peak.md).
