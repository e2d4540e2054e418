package console

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/words"
)

// verdict answers an operator's three questions.
type verdict struct {
	Level    level  `json:"level"`
	Happened answer `json:"happened"`
	Bets     answer `json:"bets"`
	Do       answer `json:"do"`
}

type answer struct {
	Short  string `json:"short"`
	Detail string `json:"detail"`
}

type level string

const (
	well    level = "well"    // Every shard has every copy.
	mending level = "mending" // Not yet, but it needs no help.
	warning level = "warning" // Bets go on, and somebody must act.
	alarm   level = "alarm"   // Some bets are not being taken, or may be at risk.
	blind   level = "blind"   // This node cannot see enough to say.
)

// situation is what a verdict is made from.
type situation struct {
	*survey.Survey
	servedBy string
	sites    []site
	links    []link
	moving   bool // The shards that wait may only be changing owners.
}

// judge takes the gravest trouble for the headline. Whether bets are safe, and the
// most urgent thing to do, are judged apart from it, so that no headline can hide them.
func judge(s situation) verdict {
	if lost := s.lostSites(); len(lost) > 1 {
		return s.alone(lost)
	}
	v := s.gravestTrouble()
	v.Happened.Short, v.Bets = sentence(v.Happened.Short), s.safety()
	if filling := s.named(nodeView.FillingUp); len(filling) > 0 {
		v.Level = alarm
		v.Do.Detail = fmt.Sprintf("%s has spent half or more of its disk budget, and bets stop when it is gone. %s", filling[0], v.Do.Detail)
	}
	if waiting := s.Waiting(); len(waiting) > 0 && !s.moving {
		v.Level, v.Do = alarm, s.unblock(waiting)
	}
	if len(s.sitesInDoubt()) > 1 {
		v.Level = alarm
	}
	return v
}

func (s situation) gravestTrouble() verdict {
	for _, trouble := range []func() *verdict{s.siteLost, s.linkCut, s.nodesSilent, s.shardsStopped, s.catchingUp} {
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

// alone is for a node that sees only its own site, and cannot tell why.
func (s situation) alone(lost []site) verdict {
	here := titles[idOf(s.servedBy).Site()]
	return verdict{
		Level: blind,
		Happened: answer{
			s.servedBy + " is cut off",
			fmt.Sprintf("It hears neither %s nor %s. Either %s has lost its links, or they are both down.", lost[0].title(), lost[1].title(), here),
		},
		Bets: answer{
			"Cannot tell from here",
			"Every answered bet was on disk in two sites. One site alone takes no bets, but the other two may be taking them all.",
		},
		Do: answer{"Open the console at another site", "If none answers there either, bring a second site back. Do not run homeward recover on this node's word."},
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
	v.Do = answer{"Bring " + gone.title() + " back", "Its shards will go home by themselves."}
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
	silent := s.silent()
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

func (s situation) shardsStopped() *verdict {
	waiting := s.Waiting()
	if len(waiting) == 0 || s.moving {
		return nil
	}
	return &verdict{Happened: answer{words.Count(len(waiting), "shard") + " stopped", "Every node answers, but that is not enough."}}
}

func (s situation) catchingUp() *verdict {
	t := s.Tally()
	if t.Redundant == len(s.Shards) && s.takenOver(topology.North)+s.takenOver(topology.South) == 0 {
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
	case t.Redundant == len(s.Shards) || len(s.Waiting()) > 0:
		v.Happened.Short = "Shards are going home"
	default:
		v.Happened.Short = "Some shards are short of a copy"
	}
	return v
}

// safety speaks first of the bets that were answered, and then of new ones.
func (s situation) safety() answer {
	if doubt := s.sitesInDoubt(); len(doubt) > 1 {
		return answer{"Not certain", fmt.Sprintf("Disks in %s have lost data or are out of reach, and a bet may have had both its copies there.", words.List(doubt))}
	}
	t, all := s.Tally(), len(s.Shards)
	switch waiting := all - t.TakingBets; {
	case waiting > 0 && s.moving:
		return answer{"Safe", fmt.Sprintf("No answered bet is lost. New bets wait a moment on %s, for a new owner.", words.Count(waiting, "shard"))}
	case waiting > 0:
		return answer{
			fmt.Sprintf("Safe, but %d of %d shards take none", waiting, all),
			"No answered bet is lost. New bets on those shards are left undecided, and are safe to send again.",
		}
	case t.StandIn > 0:
		return answer{"Safe", fmt.Sprintf("No answered bet is lost, and all %d shards take bets. On %d, the witness holds the second copy of each new bet.", all, t.StandIn)}
	}
	return answer{"Safe", fmt.Sprintf("All %d shards take bets. Each bet is on disk in two sites before it is answered.", all)}
}

// unblock advises on shards that will not start again by themselves.
func (s situation) unblock(waiting []survey.Shard) answer {
	why := fmt.Sprintf("%s says: “%s”.", waiting[0].Name, waiting[0].Waiting)
	var missing []string
	for _, st := range s.sites {
		if st.answers() {
			missing = append(missing, st.named(isSilent)...)
		} else {
			missing = append(missing, st.title())
		}
	}
	if len(missing) == 0 {
		return answer{"See what they wait for", why + " Read “When Homeward waits” in docs/promises.md."}
	}
	return answer{"Bring " + words.List(missing) + " back now", why + " If that cannot be done, read “Recover” in docs/operating.md."}
}

// sitesInDoubt names the sites whose disks cannot be counted on, if any has lost data.
// A site that is only silent is no cause for doubt by itself: its disks are still there.
func (s situation) sitesInDoubt() (names []string) {
	lostData := func(n nodeView) bool { return n.LostData }
	if len(s.named(lostData)) == 0 {
		return nil
	}
	for _, st := range s.sites {
		if !st.answers() || slices.ContainsFunc(st.Nodes, lostData) {
			names = append(names, st.title())
		}
	}
	return names
}

// takenOver counts the shards of a home that the other region owns.
func (s situation) takenOver(home topology.Site) (count int) {
	for _, shard := range s.Shards {
		if strings.HasPrefix(shard.Name, home.String()) && idOf(shard.Owner).Site() == home.Other() {
			count++
		}
	}
	return count
}

func (s situation) site(id topology.Site) site { return s.sites[id-topology.North] }

func (s situation) lostSites() []site { return slices.DeleteFunc(slices.Clone(s.sites), site.answers) }

func (s situation) silent() []string { return s.named(isSilent) }

func isSilent(n nodeView) bool { return !n.Answered() }

func (s situation) named(is func(nodeView) bool) (names []string) {
	for _, st := range s.sites {
		names = append(names, st.named(is)...)
	}
	return names
}
