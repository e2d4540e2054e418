package survey

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// This file is for what a salvage leaves behind if it loses its own nodes. The usual advice would then be given for ever, and never help.

// findingASecondSite replaces advice to salvage again, if the command would refuse for want of a second site.
func (s *Survey) findingASecondSite(t Trouble) Trouble {
	advised := t.Remedy.Action == Salvage || t.IfLost.Action == Salvage
	if _, _, refusal := s.Divide(s.lostForSalvage()); !advised || !errors.Is(refusal, errOneSite) {
		return t
	}
	const why = "A salvage needs two sites, so it cannot be run again until then."
	if foreign := s.where(func(n *Node) bool { return n.Foreign }); len(foreign) > 0 {
		t.Do, t.Remedy, t.IfLost = Answer{"Empty " + foreign.String(), howToEmpty + " " + why}, Remedy{Action: Empty, Nodes: foreign.names()}, Remedy{}
		return t
	}
	titles, silent := s.missing()
	t.Do = Answer{"Bring " + words.List(titles) + " back now", "If their disks are gone for good, start them with empty ones. " + why}
	t.Remedy = Remedy{Action: Empty, Nodes: silent}
	return s.sparingTheSilent(t)
}

// generationGivenUp is for nodes that have heard of a later generation, of which no node answers. They wait for
// ever unless its disks are found or they are restarted, and only a person can know that those disks are gone.
func (e examination) generationGivenUp() []Trouble {
	givenUp := e.where(func(n *Node) bool { return len(n.status.GetGivenUpBy()) > 0 })
	if len(givenUp) == 0 {
		return nil
	}
	var later []string
	for _, n := range givenUp {
		later = append(later, n.status.GivenUpBy...)
	}
	later = slices.Compact(slices.Sorted(slices.Values(later)))
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"A salvage has given this generation up", fmt.Sprintf("%s of a later one from %s, and so neither votes nor answers.", givenUp.saying("has heard", "have each heard"), words.List(later))},
		Do: Answer{
			"Find the later generation, on " + words.List(later),
			fmt.Sprintf("It may be taking bets, so add its nodes to your cluster file. Only if all of its disks are gone for good, restart %v, and look again.", givenUp),
		},
		Remedy: Remedy{Action: BringBack, Nodes: later},
		IfLost: Remedy{Action: Restart, Nodes: givenUp.names()},
		Alert:  "HomewardShardsStopped",
	}}
}
