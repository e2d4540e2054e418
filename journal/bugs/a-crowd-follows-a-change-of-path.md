# A change of path let a crowd into a thin uplink

**Mended.** When one node's uplink was thin and another node was wiped, waiting bets were queued on that uplink again and again. The catch-up that every majority needed might never end.

## How it showed
`1+1+1/uplink-thin@north-1/wiped@south-1` had taken no bet after six minutes, although the uplink can carry its backlog in two.
With `wiped@witness-1`, one run had over 14,000 forwarded bets queued on an uplink that carries five a second.

## Cause
Bets cross a narrow path in [rounds that double](thin-link-stops-every-shard.md). A path by way of the third site was presumed to be wide, since it shares no link between sites with the direct one.
But it does share a node's uplink. Each time that such a path was tried, a node that had been holding calls for a minute passed them all on at once.

## Fix
While a node is without an owner or catching up, it passes bets on in rounds to any peer whose path was found narrow in the last minute, whatever path it takes now (`Facts.Rationed`).

That left the node's own crowd, if it was elected just after a change of path: 700 bets in 3 of 40 seeds. So once it has been without an owner for a minute, such a path counts as narrow for the log too.
To do that from the first moment would throttle an ordinary failover after a burst. To hold bets back only until the new owner serves changed nothing. Two of the 40 seeds still queue up to 240.

## Test
`TestAChangeOfPathLetsNoCrowdIntoAThinUplink`.

## Cost
A failover within a minute of a congested path may drop some forwarded bets, whose clients try again. These two cells still take [far longer than their backlog needs](pairs-miss-the-limits.md).
