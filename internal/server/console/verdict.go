package console

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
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
	for _, takeover := range s.LongTakeovers() {
		v.Happened.Detail += " " + takeover.String()
		if takeover.Needs > survey.PromisedTakeover && (v.Level == well || v.Level == mending) {
			v.Level, v.Do = warning, answer{"Stop nothing in " + titles[takeover.From], "If the time does not fall, read “HomewardTakeoverSlow” in docs/runbooks.md."}
		}
	}
	if filling := s.named(nodeView.FillingUp); len(filling) > 0 {
		v.Level = alarm
		v.Do.Detail = fmt.Sprintf("%s has spent half or more of its disk budget, and bets stop when it is gone. %s", filling[0], v.Do.Detail)
	}
	if owners := s.DisputedClocks(); len(owners) > 0 {
		if v.Level == well {
			v.Happened = answer{"The clocks disagree", "A deadline is judged only by a wall clock that a majority agrees with."}
			v.Do.Detail = ""
		}
		v.Level = alarm
		v.Do = answer{"Check the time on every node", fmt.Sprintf("No majority agrees with the clock of %s. Setting a clock needs no restart. %s", words.List(owners), v.Do.Detail)}
	}
	if waiting := s.Waiting(); len(waiting) > 0 && !s.moving {
		v.Level, v.Do = alarm, s.unblock(waiting)
	}
	if full := s.named(func(n nodeView) bool { return n.DiskFull }); len(full) > 0 {
		if v.Level == well {
			v.Happened = answer{"The disk of " + full[0] + " is full", "It has reached the reserve that it keeps for elections and repairs."}
		}
		v.Level = alarm
		v.Do = answer{"Make room on " + words.List(full), "A full disk takes no more bets. The node carries on by itself once there is room. " + v.Do.Detail}
	}
	if len(s.sitesInDoubt()) > 1 {
		v.Level, v.Do.Detail = alarm, "Erase no disk, and copy every data folder before any recovery. "+v.Do.Detail
	}
	return v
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

// safety speaks first of the bets that were answered, and then of new ones.
func (s situation) safety() answer {
	if doubt := s.sitesInDoubt(); len(doubt) > 1 {
		return answer{"Not certain", fmt.Sprintf("Disks in %s have lost data or are out of reach, and a bet may have had both its copies there.", words.List(doubt))}
	}
	t, all := s.Tally(), len(s.Shards)
	switch waiting := all - t.TakingBets; {
	case waiting > 0 && s.moving:
		return answer{"Yes", fmt.Sprintf("No answered bet is lost. New bets wait a moment on %s, for a new owner.", words.Count(waiting, "shard"))}
	case waiting > 0:
		return answer{
			fmt.Sprintf("Yes, but %d of %d shards take no new ones", waiting, all),
			"No answered bet is lost. New bets on those shards are left undecided, and are safe to send again.",
		}
	case len(s.DisputedClocks()) > 0:
		return answer{"Yes, but some bets with a deadline wait", "No answered bet is lost. Where the owner's clock is disputed, bets with notAfter are left undecided, and the others go on."}
	case t.StandIn > 0:
		return answer{"Yes, and betting goes on", fmt.Sprintf(
			"No answered bet is lost, and all %d shards take bets. The witness holds the second copy of new ones, on %s.", all, words.Count(t.StandIn, "shard"))}
	}
	return answer{"Yes, and betting goes on", fmt.Sprintf("All %d shards take bets. Each bet is on disk in two sites before it is answered.", all)}
}

// unblock advises on shards that will not start again by themselves.
func (s situation) unblock(waiting []survey.Shard) answer {
	why := fmt.Sprintf("%s says: “%s”.", waiting[0].Name, waiting[0].Waiting)
	var missing []string
	for _, st := range s.sites {
		if st.Lost {
			missing = append(missing, st.title())
		} else {
			missing = append(missing, st.named(isSilent)...)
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

// unplaced counts the shards whose replicas are not yet where they should be.
func (s situation) unplaced() (count int) {
	for _, shard := range s.Shards {
		if !shard.Placed {
			count++
		}
	}
	return count
}

func (s situation) site(id topology.Site) site { return s.sites[id-topology.North] }

func (s situation) lostSites() []site {
	return slices.DeleteFunc(slices.Clone(s.sites), func(st site) bool { return !st.Lost })
}

func isSilent(n nodeView) bool { return !n.Answered() && !n.Slow }

func isDetouring(n nodeView) bool { return len(n.Detours) > 0 }

func (s situation) named(is func(nodeView) bool) (names []string) {
	for _, st := range s.sites {
		names = append(names, st.named(is)...)
	}
	return names
}
