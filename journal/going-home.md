# When a shard goes home

2027-01-05. This stands, with [further conditions](changes-of-owner.md#going-home). It replaces the doubled wait of [one view](one-view.md).

- **Decision:** only a return that fails doubles the wait before the next. A shard that has failed over does not go back over a link that is relayed or was lately cut, nor to a node whose uplink is worse than its neighbour's.
- **The number:** of the [matrix](matrix.md)'s cells that leave a safe majority, 14 missed a limit, and [none did](what-the-matrix-missed.md#where-it-stands) with these rules.
- **Price:** while the regions are cut apart, a shard that has left home stays away. After a cut it waits 7.5 s, and not 3.

Every figure here is from the simulator, on the way to `26e2da2`, where these rules were first built.

## The problem
Two tests pulled in opposite directions. A seed wants every shard home 10 s after its faults end. The matrix flaps a link for 2 s in every 9, and one return between two flaps
costs 30 to 50 late bets, where the limit allows 43. So the wait had to be over 7 s for a flap, and under 10 s for everything else.

The view doubled the wait whenever a node relapsed, whether it owned anything or not. In seed 16738 of `69dd706` the owner's clock ran seven times too fast, so it saw a node
do well and relapse four times in ten seconds. Yet a flap counted as no relapse at all, since routing hid it. And after a cut a shard went home by way of its second-best replica, in three moves.

## The options
| Option | |
| --- | --- |
| A lower ceiling | Tried before, and mended nothing. A node that fails every 20 s would move its shards for ever |
| Count a flap as a relapse too | Not built. It lengthens the wait in just the seeds that were failing |
| Let the seeds' referee allow for the doubling | Not built. It would be a weaker test |
| **Count failed returns in each replica, from the grants that it sees** | It measures the cost itself, whatever the cause, and a storm of 12 s has no time for many. The view's `Settle` is gone |
| **And ask of the links what a return would risk** | The near side makes bets as quick in either region, so a return gains only balance. It can wait for a good link |

An operator's move, such as emptying a region, does not wait for the link.

## What we got wrong
- **We counted only placement's first choice.** With that one dead, its neighbour's bursty disk moved a shard 19 times. Each node has its own count now.
- **The doubled wait began when the heir's own rest ended,** 4 s later, and seed 3777 of `b789f19` missed by a tenth of a second. They run side by side.
- **An election that the node won counted as a return,** so a storm [had time for many](bugs/failovers-doubled-the-wait-to-go-home.md) after all. One that comes before the wait is over no longer doubles it.
- **One flap can spend the whole allowance.** A region whose bets were stuck on every way out took 2 s to step aside, where a dead one takes 0.4. It now waits 300 ms for proof, and not a second.
  Each change of path had also reset the measure of how late it was.
- **That made two regions with the same bad links trade shards,** since the idle one looked well. Links that were slow in the last 16 s are no standard for others.
- **It also exposed a poor choice in elections.** A node with a thin uplink does not know, because it only acknowledges. It won, and stepped aside a second later. Its peers know, and their heartbeats already said so.

## What should make us decide again
An owner with a bad uplink keeps its shards while its neighbour relays for it. If the regions' link is bad too, a call that must reach it from the other region waits for seconds.
Handing over to a neighbour moved shards up to eleven times, since the neighbour's links soon look as bad. A path with two relays would mend it.
