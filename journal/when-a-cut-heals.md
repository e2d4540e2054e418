# When a cut heals

**The problem.** The [final check](final-check.md) found that markets which had never moved were slow for a second *after* a cut
healed: p99 of 317 to 1,071 ms, in four heals of four, against about 200 during the cut. Nearly all the slow bets were on the hot
market, and its owner's own region was slow too. Our drills had only killed and restarted, and had not timed a heal.

**The cause.** What a node sends into a cut waits in its connection, and arrives all at once. Those bets had long since been
decided through the other region. To find a decided key takes a read of its whole entry, perhaps from the disk, and the owner
did tens of thousands of those ahead of new bets.

| At the peak on 20 cores, one run each: p99 in the worst second after healing | `north:south` | `south>north` and `south>witness` |
| --- | ---: | ---: |
| Before | 353 ms | 1,678 ms |
| An owner drops what a far-behind replica forwards, and a replica that is behind forwards nothing | 270 ms | 971 ms |
| Also, a pulse says whether its sender hears the receiver, and no call goes to a node that does not | 271 ms | 183 ms |

The second row left the calls of nodes that had no replica fit to hold them. Those nodes still heard North, and so kept routing
there. Now they refuse at once, and the bettor tries the other region without waiting 120 ms: the p99 during that cut fell from 190 to 122 ms.

**Left.** The 271 ms is still above the 250 that we promise for a region's death. We have not traced it. A hedge at 120 ms, followed by
a wait of up to 120 ms for a region that is nearly up to date, would come to about that.
