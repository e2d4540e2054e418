package console

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// gravestTrouble asks after each kind of trouble in turn. One that is absent gives nil.
func (s situation) gravestTrouble() verdict {
	for _, trouble := range []func() *verdict{s.siteLost, s.linkCut, s.nodesSilent, s.nodesSlow, s.shardsStopped, s.disksSlow, s.linkThin, s.catchingUp, s.underMaintenance} {
		if v := trouble(); v != nil {
			return *v
		}
	}
	return verdict{
		Level:    well,
		Happened: answer{"All is well", "Every node answers, and every shard has every copy."},
		Do:       answer{"Nothing", "It is safe to restart one node."},
	}
}

func (s situation) siteLost() *verdict {
	lost := s.lostSites()
	if len(lost) == 0 {
		return nil
	}
	gone := lost[0]
	if gone.id == topology.Witness {
		return &verdict{
			Level:    warning,
			Happened: answer{"The witness is lost", "Neither region hears it. Until it returns, the loss of a region would stop bets."},
			Do:       answer{"Bring the witness back", "Restart nothing else meanwhile."},
		}
	}
	survivor := gone.id.Other()
	v := &verdict{Level: warning}
	v.Happened = answer{gone.title() + " is lost", fmt.Sprintf("Neither %s nor the witness hears it. %s has taken over %d of its %d shards.",
		titles[survivor], titles[survivor], s.takenOver(gone.id), len(s.Shards)/2)}
	if also := s.site(survivor).named(isSilent); len(also) > 0 {
		v.Happened.Detail += " " + words.List(also) + words.Agree(len(also), " is", " are") + " silent too."
	}
	if gone.Emptied {
		v.Happened.Short = gone.title() + " is down, and was emptied for it"
	}
	v.Do = answer{"Bring " + gone.title() + " back", "It will catch up by itself."}
	if len(s.site(topology.Witness).Nodes) < 3 {
		v.Do.Detail = "Restart nothing else: one more failure would stop bets. " + v.Do.Detail
	}
	return v
}

func (s situation) linkCut() *verdict {
	for _, l := range s.links {
		if a, b := l.between[0], l.between[1]; l.State != linkUp && a.answers() && b.answers() && !s.justCameBack(l) {
			return &verdict{
				Level:    warning,
				Happened: answer{fmt.Sprintf("The link from %s to %s is %s", a.title(), b.title(), l.State), "Both sites are running. " + l.Detail},
				Do:       answer{"Mend the link", "Restart nothing meanwhile."},
			}
		}
	}
	return nil
}

// justCameBack excuses a link that is still being dialled.
func (s situation) justCameBack(l link) bool {
	return l.State == linkPartial && slices.ContainsFunc(slices.Concat(l.between[0].Nodes, l.between[1].Nodes),
		func(n nodeView) bool { return n.Unvouched > 0 })
}

func (s situation) nodesSilent() *verdict {
	// A node that has been drained is not missed.
	silent := s.named(func(n nodeView) bool { return isSilent(n) && (!n.Draining || s.unplaced() > 0) })
	if len(silent) == 0 {
		return nil
	}
	names, t := words.List(silent), s.Tally()
	return &verdict{
		Level: warning,
		Happened: answer{
			names + words.Agree(len(silent), " is silent", " are silent"),
			fmt.Sprintf("%d of %d shards are short of a copy.", len(s.Shards)-t.Redundant, len(s.Shards)),
		},
		Do: answer{"Bring " + names + " back", "Restart nothing else until every shard has every copy."},
	}
}

func (s situation) nodesSlow() *verdict {
	slow := s.named(func(n nodeView) bool { return n.Slow })
	if len(slow) == 0 {
		return nil
	}
	return &verdict{
		Level:    warning,
		Happened: answer{words.List(slow) + " did not answer in time", "Other nodes still hear a pulse. What is shown here is their word alone."},
		Do:       answer{"If it lasts, look for overload", "Restart nothing meanwhile."},
	}
}

func (s situation) shardsStopped() *verdict {
	waiting := s.Waiting()
	if len(waiting) == 0 || s.moving {
		return nil
	}
	return &verdict{Happened: answer{words.Count(len(waiting), "shard") + " stopped", "Every node answers, but that is not enough."}}
}

func (s situation) disksSlow() *verdict {
	slow := s.named(func(n nodeView) bool { return n.DiskSlow })
	if len(slow) == 0 {
		return nil
	}
	return &verdict{
		Level: warning,
		Happened: answer{
			words.List(slow) + words.Agree(len(slow), " has a slow disk", " have slow disks"),
			"A node whose disk is much slower than its peers' gives up its shards and its calls.",
		},
		Do: answer{"Look at the disk of " + words.List(slow), "The node gets its shards back by itself once the disk is well."},
	}
}

// linkThin comes after linkCut, so the nodes that take a detour do hear each other.
func (s situation) linkThin() *verdict {
	if len(s.named(isDetouring)) == 0 {
		return nil
	}
	return &verdict{
		Level:    warning,
		Happened: answer{"The link from North to South is thin", "It has lately been too slow for the log, which goes by way of the witness."},
		Do:       answer{"Look for loss or a full link", "Do not stop the witness. The log returns to the direct link by itself, once that can carry it."},
	}
}

func (s situation) catchingUp() *verdict {
	t := s.Tally()
	stray := slices.ContainsFunc(s.sites[:2], func(st site) bool { return !st.Emptied && s.takenOver(st.id) > 0 })
	if t.Redundant == len(s.Shards) && !stray {
		return nil
	}
	v := &verdict{Level: mending, Do: answer{"Wait", "Homeward needs no help with this. Restart nothing until every shard has every copy."}}
	v.Happened.Detail = fmt.Sprintf("Every node answers, and %d of %d shards have every copy.", t.Redundant, len(s.Shards))
	behind := s.named(func(n nodeView) bool { return n.Unvouched > 0 || n.CatchingUp != nil || n.Verifying != nil })
	switch {
	case len(behind) > 0:
		v.Happened.Short = words.List(behind) + words.Agree(len(behind), " is catching up", " are catching up")
	case t.StandIn > 0:
		v.Happened.Short = "A region is running late"
		v.Do.Detail = "If it lasts, look at the link between the regions, and at their disks."
	case stray:
		v.Happened.Short = "Shards are going home"
	case s.underMaintenance() != nil:
		v.Happened.Short = s.underMaintenance().Happened.Short
	case len(s.Waiting()) > 0:
		v.Happened.Short = "Shards are changing owners"
	default:
		v.Happened.Short = "Some shards are short of a copy"
	}
	return v
}

func (s situation) underMaintenance() *verdict { return cmp.Or(s.regionEmptied(), s.replicasMoving()) }

func (s situation) regionEmptied() *verdict {
	v := &verdict{Level: mending}
	for _, st := range s.sites {
		if !st.Emptied {
			continue
		}
		v.Happened = answer{st.title() + " is emptied", "An operator has moved its shards to " + titles[st.id.Other()] + ". It still keeps its copies."}
		v.Do = answer{"Return " + st.title() + " after the work", "Until homeward region return " + st.Name + " is run, it owns nothing."}
		if len(st.named(func(n nodeView) bool { return n.Owns > 0 })) > 0 {
			v.Happened = answer{st.title() + " is being emptied", "An operator is moving its shards to " + titles[st.id.Other()] + "."}
			v.Do = answer{"Wait", "Stop none of its nodes until it owns nothing."}
		}
		return v
	}
	return nil
}

func (s situation) replicasMoving() *verdict {
	draining := s.named(func(n nodeView) bool { return n.Draining })
	are := words.List(draining) + words.Agree(len(draining), " is ", " are ")
	v := &verdict{Level: mending, Do: answer{"Wait", "Stop no node until the replicas have moved."}}
	switch unplaced := s.unplaced(); {
	case unplaced > 0 && len(draining) > 0:
		v.Happened = answer{are + "draining", words.Count(unplaced, "shard") + " must still move a replica."}
	case unplaced > 0:
		v.Happened = answer{"Replicas are moving", words.Count(unplaced, "shard") + " must still move one, since the nodes have changed."}
	case len(draining) > 0:
		v.Happened = answer{are + "drained", "The other nodes keep every replica."}
		v.Do = answer{"Remove " + words.List(draining), "Run homeward node remove " + draining[0] + "."}
	default:
		return nil
	}
	return v
}
