package survey

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// troubles lists causes before their symptoms.
func (e examination) troubles() []Trouble {
	if forked := e.ledgerForked(); forked != nil {
		return forked // The cures for its symptoms would go on without the node that may have the true ledger.
	}
	if unfinished := e.commandUnfinished(); unfinished != nil {
		return []Trouble{e.findingASecondSite(unfinished[0])} // A stopped node's symptoms would only hide it.
	}
	if givenUp := e.generationGivenUp(); givenUp != nil {
		return givenUp // Such a node passes for silent, and no cure for that helps it.
	}
	outdated := e.nodesOutdated()
	if outdated != nil && len(e.Waiting()) > 0 {
		outdated[0].Level, outdated[0].Alert = Alarm, "HomewardShardsStopped"
		return outdated // They would pass for lost, and the cures for that give up their disks.
	}
	if e.Generation.IsZero() {
		return e.unfounded()
	}
	refused, cutOff, links := e.certificatesRefused(), e.sitesCutOff(), slices.Concat(e.uplinksBad(), e.linksBad())
	if refused != nil {
		cutOff, links = nil, nil // A refusal looks like a cut.
	}
	found := slices.Concat(
		outdated, e.ledgerWentBack(), e.nodesForeign(), e.strangersOwn(), e.nodesNotAsked(), refused, e.sitesLost(), cutOff, e.nodesSilent(), e.nodesSlow(slowDisk), e.nodesSlow(slowCPU), e.nodesHeardOnly(),
		links, e.nodesSlow(slowLinks), e.slowAlike(),
		e.disksFull(), e.shardsStopped(), e.volumesLost(), e.volumesUnseen(), e.entriesInDoubt(), e.nodesCatchingUp(), e.disksInDoubt(), e.witnessFillingUp(), e.clocksDisputed(),
		e.takeoversSlow(), e.regionEmptied(), e.replicasMoving(),
	)
	if len(found) == 0 {
		found = e.unexplained()
	}
	found = slices.Concat(found, e.fundsOnHold(), e.halts(), e.reconciling(), e.disksNearlyFull(), e.storesBehind())
	for i := range found {
		found[i].Happened.Short = words.Sentence(found[i].Happened.Short)
	}
	return found
}

func (e examination) sitesLost() (found []Trouble) {
	for _, site := range e.Sites() {
		switch {
		case !site.Lost(), slices.ContainsFunc(site.nodes, func(n *Node) bool { return n.Foreign }):
		case site.ID == topology.Witness:
			found = append(found, Trouble{
				Level:    Warning,
				Happened: Answer{"The witness is lost", "Neither region hears it."},
				Do:       Answer{"Bring the witness back", "Restart nothing else meanwhile." + e.ifGivenUp(site.nodes)},
				Alert:    "HomewardWitnessLost",
			})
		default:
			found = append(found, e.regionLost(site))
		}
	}
	return found
}

func (e examination) regionLost(gone Site) Trouble {
	survivor := Title(gone.ID.Other())
	t := Trouble{
		Level: Warning,
		Happened: Answer{
			gone.title() + " is lost",
			fmt.Sprintf("Neither %s nor the witness hears it. %[1]s has taken over %d of its %d shards.", survivor, e.takenOver(gone.ID), len(e.Shards)/2),
		},
		Do:    Answer{"Bring " + gone.title() + " back", "It will catch up by itself. Restart nothing else meanwhile." + e.ifGivenUp(gone.nodes)},
		Alert: "HomewardRegionLost",
	}
	if e.Emptied == gone.ID.String() {
		t.Happened.Short = gone.title() + " is down, and was emptied for it"
	}
	return t
}

// sitesCutOff is for a site that answers the operator. To the others it is as good as lost.
func (e examination) sitesCutOff() (found []Trouble) {
	for _, site := range slices.DeleteFunc(e.Sites(), func(site Site) bool { return !e.isCutOff(site) }) {
		t := Trouble{
			Level:    Warning,
			Happened: Answer{site.title() + " is cut off", "It is running, but its links to both the other sites are down."},
			Do:       Answer{"Mend the links of " + site.title(), "It will catch up by itself. Restart nothing meanwhile."},
			Alert:    "HomewardRegionLost",
		}
		if site.ID == topology.Witness {
			t.Alert = "HomewardWitnessLost"
		}
		found = append(found, t)
	}
	return found
}

// nodesSilent leaves out those of a site that is lost. A node that has been drained is not missed.
func (e examination) nodesSilent() []Trouble {
	var silent nodes
	for _, site := range e.Sites() {
		if !site.Lost() {
			silent = append(silent, site.where(func(n *Node) bool { return e.isMissed(n) && !n.Foreign })...)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	short := len(e.Shards) - e.Tally().Redundant
	return []Trouble{{
		Level:    Warning,
		Happened: Answer{silent.saying("is silent", "are silent"), fmt.Sprintf("%d of %d shards are short of a copy.", short, len(e.Shards))},
		Do:       Answer{"Bring " + silent.String() + " back", "Restart nothing else until every shard has every copy." + e.ifGivenUp(silent)},
		Alert:    "HomewardNodeDown",
	}}
}

// nodesNotAsked is for members without TLS that the operator did not give.
func (e examination) nodesNotAsked() []Trouble {
	unasked := e.where(func(n *Node) bool { return n.untrusted })
	if len(unasked) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Warning,
		Happened: Answer{unasked.saying("was not asked", "were not asked"), "Without TLS, a token goes only to a URL that you gave."},
		Do:       Answer{"Use the newest cluster.json", "If that lacks a node whose add was interrupted, run homeward node add again."},
		Alert:    "HomewardNodeDown",
	}}
}

func (e examination) nodesHeardOnly() []Trouble {
	mute := e.where(func(n *Node) bool { return !n.Answered() && n.Heard && n.Slow == "" && !n.untrusted })
	if len(mute) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Warning,
		Happened: Answer{mute.String() + " did not answer", "Other nodes still hear a heartbeat. What is shown here is their word alone."},
		Do:       Answer{"If it lasts, look for overload or a firewall", "Restart nothing meanwhile."},
		Alert:    "HomewardNodeDown",
	}}
}

// uplinksBad leaves out a node that has just started, and is still dialling.
func (e examination) uplinksBad() (found []Trouble) {
	for _, n := range e.where(func(n *Node) bool { return e.hasBadUplink(n) && n.Unvouched == 0 }) {
		abroad := e.where(func(other *Node) bool { return other.Site != n.Site })
		state := LinkDown
		if (nodes{n}).hearDirectly(abroad) {
			state = LinkSlow
		}
		found = append(found, linkTrouble(n.Name+"'s link to the other sites", state, "The rest of its site is well connected.", carriers(nodes{n}, abroad)))
	}
	return found
}

func (e examination) linksBad() (found []Trouble) {
	for _, l := range e.Links {
		a, b := l.between[0], l.between[1]
		dialling := l.State == LinkPartial && slices.ContainsFunc(slices.Concat(a.nodes, b.nodes), func(n *Node) bool { return n.Unvouched > 0 })
		siteIsToBlame := !a.answers() || !b.answers() || e.isCutOff(a) || e.isCutOff(b)
		if l.State != LinkUp && !dialling && !siteIsToBlame {
			found = append(found, linkTrouble("the link from "+a.title()+" to "+b.title(), l.State, "Both sites are running. "+l.Detail, l.Via))
		}
	}
	return found
}

// linkTrouble says what rests on whom, since a way round hides a cut from everything else.
func linkTrouble(link string, state LinkState, detail string, via []string) Trouble {
	t := Trouble{
		Level:    Warning,
		Happened: Answer{fmt.Sprintf("%s is %s", link, state), detail},
		Do:       Answer{"Mend the link", "Restart nothing meanwhile."},
		Alert:    "HomewardLinkDown",
	}
	if state == LinkSlow {
		t.Do.Short = "Look for loss or a full link"
		t.Alert = "HomewardLinkThin"
	}
	if len(via) > 0 {
		t.Happened.Detail += fmt.Sprintf(" Its traffic goes by way of %s.", words.List(via))
		t.Do.Detail = fmt.Sprintf("Do not stop %s meanwhile. The traffic returns to the direct link by itself.", words.List(via))
	}
	return t
}

func (e examination) disksFull() (found []Trouble) {
	for _, n := range e.where(func(n *Node) bool { return n.DiskFull && !n.FillingUp() }) {
		found = append(found, Trouble{
			Level:    Alarm,
			Happened: Answer{"The disk of " + n.Name + " is full", "It has reached the reserve that it keeps for elections and repairs, and bets that need it are refused."},
			Do:       Answer{"Make room on " + n.Name, "The node carries on by itself once there is room."},
			Remedy:   Remedy{Action: MakeRoom, Nodes: []string{n.Name}},
			Alert:    "HomewardDiskFull",
		})
	}
	return found
}

func (e examination) shardsStopped() []Trouble {
	waiting := e.Waiting()
	if len(waiting) == 0 || e.moving {
		return nil
	}
	do, remedy := e.unblock(waiting)
	return []Trouble{e.sparingTheSilent(Trouble{
		Level:    Alarm,
		Happened: Answer{words.Count(len(waiting), "shard") + " stopped", fmt.Sprintf("%s says: “%s”.", waiting[0].Name, waiting[0].Waiting)},
		Do:       e.mindingRegistries(do, remedy),
		Remedy:   remedy,
		Alert:    "HomewardShardsStopped",
	})}
}

func (e examination) nodesCatchingUp() []Trouble {
	var behind nodes
	for _, site := range slices.DeleteFunc(e.Sites(), e.isCutOff) {
		behind = append(behind, site.where(func(n *Node) bool { return n.Unvouched > 0 || n.CatchingUp != nil || n.Verifying != nil })...)
	}
	if len(behind) == 0 || len(e.Waiting()) > 0 && !e.moving { // Without an owner, they may never.
		return nil
	}
	var found []Trouble
	for _, n := range behind.where((*Node).hearsNobody) {
		t := Trouble{
			Level:    Warning,
			Happened: Answer{n.Name + " cannot catch up", "It is running, but hears no other node."},
			Do:       Answer{"Mend the links of " + n.Name, "Look at its peer port, and at its log. Restart nothing else meanwhile."},
			Alert:    "HomewardShortOfACopy",
		}
		if n.Speaks < e.Protocol {
			t.Do = Answer{"Install a newer release on " + n.Name, "The other nodes refuse it as too old."}
		}
		found = append(found, t)
	}
	if behind = slices.DeleteFunc(behind, (*Node).hearsNobody); len(behind) > 0 {
		found = append(found, e.mending(behind.saying("is catching up", "are catching up"), "HomewardShortOfACopy"))
	}
	return found
}

// hearsNobody is false of a node that has only just started, and may still be dialling.
func (n *Node) hearsNobody() bool {
	const dialling = 10 * time.Second
	peers := n.status.GetPeers()
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(p *pb.Peer) bool { return p.Heard || p.Silent.AsDuration() < dialling })
}

func (e examination) mending(what, alert string) Trouble {
	return Trouble{
		Level:    Mending,
		Happened: Answer{what, fmt.Sprintf("%d of %d shards have every copy.", e.Tally().Redundant, len(e.Shards))},
		Do:       Answer{"Wait", "Homeward needs no help with this. Restart nothing until every shard has every copy."},
		Alert:    alert,
	}
}

func (e examination) disksInDoubt() []Trouble {
	if len(e.sitesInDoubt()) < 2 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{e.where(hasLostData).saying("has lost data", "have lost data"), "Disks may go bad in only one site at a time."},
		Do:       Answer{"Erase no disk", "Copy every data folder before any recovery or salvage."},
		Alert:    "HomewardBetsInDoubt",
	}}
}

func (e examination) entriesInDoubt() []Trouble {
	damaged := e.lastCopiesDamaged()
	if len(damaged) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{damaged.saying("has damaged entries", "have damaged entries"), "No node that answers is known to have a sound copy."},
		Do:       Answer{"Erase no disk", "Bring back every silent node with its disk. It may hold the last sound copy. Otherwise run homeward mend on the newest backup."},
		Alert:    "HomewardNoSoundCopy",
	}}
}

func (e examination) witnessFillingUp() (found []Trouble) {
	for _, n := range e.where((*Node).FillingUp) {
		t := Trouble{
			Level:    Alarm,
			Happened: Answer{fmt.Sprintf("%s has spent %d%% of its disk budget", n.Name, 100*n.LogBytes/n.BudgetBytes), "Bets stop when it is gone."},
			Do:       Answer{"Bring the missing replicas back", "The witness forgets its log as they catch up."},
			Alert:    "HomewardWitnessFillingUp",
		}
		if titles, _ := e.missing(); len(titles) > 0 {
			t.Do.Short = "Bring " + words.List(titles) + " back"
		}
		found = append(found, t)
	}
	return found
}

func (e examination) clocksDisputed() []Trouble {
	owners := e.disputedClocks()
	if len(owners) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"The clocks disagree", fmt.Sprintf("No majority agrees with the wall clock of %v, so bets with notAfter are left undecided there.", owners)},
		Do:       Answer{"Check the time on every node", "Check the witness too. Setting a clock needs no restart."},
		Alert:    "HomewardClockDisputed",
	}}
}

func (e examination) takeoversSlow() (found []Trouble) {
	for _, takeover := range e.longTakeovers() {
		from, to := Title(takeover.From), Title(takeover.From.Other())
		t := Trouble{
			Level:    Mending,
			Happened: Answer{to + " is behind", fmt.Sprintf("If %s failed now, %s would need about %v to take over.", from, to, takeover.Needs.Round(time.Second))},
			Do:       Answer{"Stop nothing in " + from, "It needs no help while that time falls."},
			Alert:    "HomewardTakeoverSlow",
		}
		if takeover.Needs > PromisedTakeover {
			t.Level = Warning
		}
		found = append(found, t)
	}
	return found
}

func (e examination) regionEmptied() []Trouble {
	i := slices.IndexFunc(e.Sites(), func(site Site) bool { return site.ID.String() == e.Emptied })
	if i < 0 {
		return nil
	}
	site := e.Sites()[i]
	other := Title(site.ID.Other())
	if slices.ContainsFunc(site.nodes, func(n *Node) bool { return n.Owns > 0 }) {
		return []Trouble{{
			Level:    Mending,
			Happened: Answer{site.title() + " is being emptied", "An operator is moving its shards to " + other + "."},
			Do:       Answer{"Wait", "Stop none of its nodes until it owns nothing."},
		}}
	}
	return []Trouble{{
		Level:    Mending,
		Happened: Answer{site.title() + " is emptied", "An operator has moved its shards to " + other + ". It still keeps its copies."},
		Do:       Answer{"Return " + site.title() + " after the work", "Until homeward region return " + e.Emptied + " is run, it owns nothing."},
	}}
}

// replicasMoving says nothing while shards wait, since only an owner can say that its replicas are in place.
func (e examination) replicasMoving() []Trouble {
	draining := e.where(func(n *Node) bool { return n.Draining })
	t := Trouble{Level: Mending, Do: Answer{"Wait", "Stop no node until the replicas have moved."}}
	switch unplaced := e.unplaced(); {
	case len(e.Waiting()) > 0:
		return nil
	case unplaced > 0 && len(draining) > 0:
		t.Happened = Answer{draining.saying("is draining", "are draining"), words.Count(unplaced, "shard") + " must still move a replica."}
	case unplaced > 0:
		t.Happened = Answer{"Replicas are moving", words.Count(unplaced, "shard") + " must still move one, since the nodes have changed."}
	case len(draining) > 0:
		t.Happened = Answer{draining.saying("is drained", "are drained"), "The other nodes keep every replica."}
		t.Do = Answer{"Remove " + draining.String(), "Run homeward node remove " + draining[0].Name + "."}
	default:
		return nil
	}
	return []Trouble{t}
}

// unexplained is for symptoms that have no other trouble to account for them.
func (e examination) unexplained() []Trouble {
	switch t := e.Tally(); {
	case t.StandIn > 0:
		late := e.mending("A region is running late", "HomewardWitnessStandingIn")
		late.Do.Detail = "If it lasts, look at the link between the regions, and at their disks."
		return []Trouble{late}
	case e.takenOver(topology.North)+e.takenOver(topology.South) > 0:
		return []Trouble{e.mending("Shards are going home", "HomewardOwnersFlapping")}
	case len(e.Waiting()) > 0:
		return []Trouble{e.mending("Shards are changing owners", "HomewardOwnersFlapping")}
	case t.Redundant < len(e.Shards):
		return []Trouble{e.mending("Some shards are short of a copy", "HomewardShortOfACopy")}
	}
	return nil
}
