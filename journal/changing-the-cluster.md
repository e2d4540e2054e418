# Changing the cluster while it runs

**Partly replaced.** The registry and placement stand. A new replica now [copies files](rebuilds.md), and a former one frees its own.

**The problem.** The node list was the configuration file, and every disk was bound to it. A shard could already move a
replica (learner, joint swap), and the simulator did so, but nothing could tell a running cluster to. Tokens had the same need.

## Where the list lives

| Option | Why not, or why |
| --- | --- |
| A system shard, as first designed | A 49th shard with a state machine of its own: its own placement, vouching, recovery, status and backup, for a few records a month. |
| The file, reloaded | Seven files that may disagree, and a revoked token that lives on wherever one was missed. |
| **Notes on a reserved market** | One more field on a change of status. It is as durable as a bet, fails over with its shard, and its records are the log of admin actions. |

Only the last was built. A change is checked against the sum of the notes and written on condition of the market's version,
so two operators cannot each drain "the other" node.

The catch is that reading a market takes a route, and routes depend on the node list. So the sum travels by itself: a pulse
says which registry its sender has, and anyone with a newer one sends it. Each node saves its copy before it acts on it.
Safety never rests on it. The registry says where a shard should be, and only the shard's own log says who votes.

## Replicas that come and go

The first plan was to open a replica when placement wanted it, and close it when its owner said that it was out. Each case
needed a rule: a wiped node that is still a voter though placement has moved on, a leaver that never hears of the commit
that removed it, an election that needs the leaver's vote after all. The simulator had none of those rules, because there every
node has a replica of every shard. Now the server has too. One that is not needed is simply not ticked, and the simulator
does the same. It costs an empty index table, which is never touched.

A leaver can hold calls for an owner that will never speak to it again. So routes turn away from a replica as soon as
placement does, while it still follows, and never go to an unwanted one that has no owner.

## Placement

Dealing the shards again for four nodes would change most of a site's replicas, and each is a copy of a whole history. So the
founding deal is adjusted: the newcomer takes 24 of 96, and nothing else moves. The result depends only on who is active,
so removing the newcomer sends each replica back to a node that has most of its log. It now [also depends on their order](bugs/add-moves-other-replicas.md).

## A faster handover

An owner used to stop deciding, wait for its heir to acknowledge the log, and only then give up. Across the regions that
wait is a round trip, for every bet on the shard. Now it gives up as soon as it has *sent* the log, and the heir stands when the last entry arrives.

The first version of this handed the shard to a node that could send and not hear, three times in ten seconds. The script
`deaf-owner` caught it: the acknowledgement had also been the proof that the heir was listening. The short cut now needs a
fresh promise from the heir, and otherwise the owner waits as before. In the worst of ten returns of a region, the worst
second's p99 was 247 ms before and 169 ms after, though other changes lie between the two.

## What went wrong

`node remove` failed on a starved machine. The command had seen every shard in place, but the node that it then asked could
not, because some shard was between owners. It now asks again.

**Former voters began a second ledger.** A second reading asked what heals a dormant replica whose disk has been rolled
back. Nothing did: no owner vouches for a replica that is not a member. An election by everyone is sound because old disks
lie in one site at a time, and here they added up. On real processes, with one copy a region, we drained all three
founders and rolled them back one by one, with a healthy cluster in between. After the next power cut they elected an owner
among themselves. The true replicas then took their own logs for the ones that had parted ([they no longer would](bugs/the-right-copies-are-set-aside.md)), and the audit missed 219 acknowledged requests.

The simulator had not seen it, because it counted such a node as damaged for ever, and so damaged no other site. Now a
replica that is not vouched for **retires** when it hears that its shard is in place without it: it saves that it has lost
data, which is what the election already asks about. The script `old-voters-on-old-disks` fails without that.

The same reading found that a replica on its way in made its node unready. A drain sends replicas to all of a node's
neighbours, so a load balancer would have dropped the whole region for as long as they copied.
