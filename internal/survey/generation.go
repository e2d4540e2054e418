package survey

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Generation is the history that a survey describes. What a node of another says about shards and members is left out.
type Generation struct{ *pb.Generation }

// MarshalJSON spells it as the API does, but with names like the survey's own.
func (g Generation) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(g.Generation)
}

// ID is empty if every node that answers has an empty disk.
func (g Generation) ID() string { return g.GetId() }

// IsZero is for encoding/json.
func (g Generation) IsZero() bool { return g.Generation == nil }

func (g Generation) descendsFrom(id string) bool {
	return slices.ContainsFunc(g.GetEarlier(), func(earlier *pb.Generation) bool { return earlier.Id == id })
}

// lossy names the commands whose generation may lack bets of the one before.
var lossy = map[pb.GenerationKind]string{
	pb.GenerationKind_GENERATION_KIND_SALVAGED: "salvage",
	pb.GenerationKind_GENERATION_KIND_RESTORED: "restore",
}

// losses returns the salvages and restores that led to this generation, oldest first.
func (g Generation) losses() []*pb.Generation {
	return slices.DeleteFunc(append(slices.Clone(g.GetEarlier()), g.Generation), func(made *pb.Generation) bool {
		return lossy[made.GetKind()] == ""
	})
}

// CheckLoss says why a request that names a loss, or none, may be for another than the newest.
// An earlier loss's requests are all in the ledger, so nothing else would show that they were the wrong ones.
//
// A backup knows nothing of what has been restored from it, so no restore can be taken for the only one.
func (g Generation) CheckLoss(named string) error {
	losses := g.losses()
	switch {
	case named == g.ID(), named == "" && len(losses) <= 1 && !slices.ContainsFunc(losses, isRestored):
		return nil
	case len(losses) == 0:
		return fmt.Errorf("the loss %.40q is not this cluster's, which has had no salvage or restore", named)
	}
	newest := fmt.Sprintf("the newest is the %s at %s: list what that one lost, and the lines of earlier losses too, and name it with --loss %s", lossy[g.GetKind()], clock(g.MadeAt), g.ID())
	switch {
	case named != "":
		return fmt.Errorf("the loss is not %.40q, since %s", named, newest)
	case len(losses) == 1:
		return fmt.Errorf("a backup can be restored more than once, and %s", newest)
	}
	return fmt.Errorf("the cluster has had %d salvages and restores, and %s", len(losses), newest)
}

// salvages is losses without the restores.
func (g Generation) salvages() []*pb.Generation {
	return slices.DeleteFunc(g.losses(), isRestored)
}

func isRestored(made *pb.Generation) bool {
	return made.Kind == pb.GenerationKind_GENERATION_KIND_RESTORED
}

// History tells of every salvage and restore that the ledger has been through, oldest first.
func (g Generation) History() (lines []string) {
	for _, made := range g.losses() {
		how := "salvaged"
		if isRestored(made) {
			how = "restored"
		}
		if len(made.Without) > 0 {
			how += " without " + words.List(made.Without)
		}
		happened := fmt.Sprintf("Generation %s was %s at %s.", made.Id, how, clock(made.MadeAt))
		if made.MadeAt == nil && made != g.Generation && isRestored(made) {
			happened = "The ledger was restored by a release before protocol 12."
		}
		lines = append(lines, happened+" "+Generation{made}.Reach())
	}
	return lines
}

// Reach says how far a salvage or a restore is known to have kept the ledger.
func (g Generation) Reach() string {
	if g.GetNewestKept() == nil {
		return "It verified no record, so any bet from before it may be gone."
	}
	if g.VerifiedThrough == nil {
		bare := cmp.Or(words.List(g.WithoutRecords), words.Count(int(g.ShardsWithoutRecords), "shard"))
		return fmt.Sprintf("It verified no record of %s, so any bet that was ever answered there may be gone. No other shard is verified beyond %s.", bare, clock(g.NewestKept))
	}
	through := clock(g.VerifiedThrough)
	if newest := clock(g.NewestKept); newest != through {
		through = fmt.Sprintf("%s on every shard, and through %s on some", through, newest)
	}
	return fmt.Sprintf("The ledger before it is verified through %s. Bets that were answered later may be gone.", through)
}

func clock(t *timestamppb.Timestamp) string { return t.AsTime().Format("2006-01-02 15:04:05.000 MST") }

// presentGeneration chooses among those of the nodes that answered. A generation gives way to one that descends
// from it. Of two that know nothing of each other, the operator's is the one that accepts the operator's token.
func presentGeneration(all []Node) Generation {
	founded := slices.DeleteFunc(slices.Clone(all), func(n Node) bool { return n.status.GetGeneration() == nil })
	candidates := slices.DeleteFunc(slices.Clone(founded), func(n Node) bool {
		return slices.ContainsFunc(founded, func(other Node) bool { return other.generation().descendsFrom(n.generation().ID()) })
	})
	if len(candidates) == 0 {
		return Generation{}
	}
	chosen := slices.MinFunc(candidates, func(a, b Node) int {
		return cmp.Or(cmp.Compare(min(a.spare, 1), min(b.spare, 1)), b.generation().GetMadeAt().AsTime().Compare(a.generation().GetMadeAt().AsTime()))
	})
	return chosen.generation()
}

func (n *Node) generation() Generation { return Generation{n.status.GetGeneration()} }

// setApart makes a node of another generation count as one that did not answer, since it is of no use to this one.
func (n *Node) setApart(present Generation, all []Node) {
	n.Generation, n.Stopped, n.next = n.generation().ID(), n.status.GetStopped(), n.status.GetNextGeneration()
	for _, other := range all {
		if !n.Answered() && other.generation().ID() == present.ID() {
			n.Generation = cmp.Or(n.Generation, other.peer(n.Name).GetOtherGeneration())
		}
	}
	if n.Foreign = n.Generation != "" && n.Generation != present.ID(); n.Foreign {
		n.ownsElsewhere = slices.ContainsFunc(n.status.GetReplicas(), func(r *pb.Replica) bool { return r.Role == pb.Role_ROLE_OWNING })
		n.Problem, n.status = fmt.Sprintf("its disk is of generation %s, and the cluster is of %s", n.Generation, present.ID()), nil
		if n.next.GetId() == present.ID() {
			n.Problem = fmt.Sprintf("it has saved generation %s, and has yet to begin it", present.ID())
		}
	}
}

// isEmpty reports whether the node runs on a disk that belongs to no generation yet.
func (n *Node) isEmpty() bool { return n.Answered() && n.Generation == "" }

// holdsEntries is false too for a node that began a salvage's generation on an empty disk, and has yet to get the start of any log.
func (n *Node) holdsEntries() bool {
	return slices.ContainsFunc(n.status.GetReplicas(), func(r *pb.Replica) bool { return r.Last > 0 && r.Base == 0 || r.Role == pb.Role_ROLE_OWNING })
}

// Behind names the nodes that have saved the present generation's plan, and were not told to begin it.
func (s *Survey) Behind() []string {
	return s.where(func(n *Node) bool { return n.next != nil && n.next.Id == s.Generation.ID() }).names()
}

// unfounded is for a cluster in which no node that answers has a ledger.
func (e examination) unfounded() []Trouble {
	t := Trouble{
		Level:    Alarm,
		Happened: Answer{"No node has a ledger", "Every disk is empty."},
		Do:       Answer{"Run homeward found, if this cluster is new", "If it has ever taken a bet, do not: put its disks back, or restore a backup or a store."},
		Remedy:   Remedy{Action: Found},
		Alert:    "HomewardShardsStopped",
	}
	if e.wasFounded {
		t.Do = Answer{"Put the disks back, or restore a backup or a store", "Your cluster file has the token of a ledger. If it has ever taken a bet, do not run homeward found."}
		t.Remedy = Remedy{Action: Restore}
	}
	if absent := e.where(func(n *Node) bool { return !n.Answered() }); len(absent) > 0 {
		t.Happened = Answer{"No node that answers has a ledger", "Their disks are empty."}
		t.Do = Answer{"Start " + absent.String(), "If this cluster is new, then run homeward found. If it had a ledger and those disks are gone too, restore a backup or a store."}
		t.Remedy = Remedy{Action: BringBack, Nodes: absent.names()}
	}
	return []Trouble{t}
}

// commandUnfinished is for a found or a salvage that is under way, or was cut short.
func (e examination) commandUnfinished() []Trouble {
	held := e.where(func(n *Node) bool { return e.reached(n) && (n.Stopped || n.next != nil) })
	if len(held) == 0 && !e.tokenIsHeld || len(e.lastLedgers()) > 0 { // To go on would give those up.
		return nil
	}
	savedASalvage := func(n *Node) bool { return n.next.GetKind() == pb.GenerationKind_GENERATION_KIND_SALVAGED }
	if e.Generation.IsZero() && slices.ContainsFunc(held, savedASalvage) {
		return nil // The disks that it would have kept are gone or silent, so it cannot be finished yet.
	}
	t := Trouble{Level: Alarm, Remedy: Remedy{Action: Salvage, Nodes: e.lostForSalvage()}, Alert: "HomewardShardsStopped"}
	t.Happened.Detail = "It may have yet to put the new token in the cluster file, or to permit the first elections."
	if len(held) > 0 {
		t.Happened.Detail = fmt.Sprintf("It has stopped %v from voting and answering.", held)
	}
	founding := e.Generation.GetKind() == pb.GenerationKind_GENERATION_KIND_FOUNDED &&
		!slices.ContainsFunc(held, func(n *Node) bool { return n.Generation != "" || n.next.GetId() != e.Generation.ID() })
	if e.Generation.IsZero() || founding {
		t.Remedy = Remedy{Action: Found}
	}
	t.Happened.Short = fmt.Sprintf("A run of homeward %s is not finished", t.Remedy.Action)
	t.Do = Answer{"Unless it is still running, run " + t.Remedy.Command() + " again", "It takes up where the other left off."}
	// Until some node has begun the plan, a run makes another, and would give up a node that the first one kept.
	if titles, _ := e.missing(); t.Remedy.Action == Salvage && len(titles) > 0 && len(e.Behind()) == 0 && !e.tokenIsHeld {
		t.Do = Answer{
			"First bring back " + words.List(titles) + ", unless lost for good",
			"Then, unless it is still running, run " + t.Remedy.Command() + " again, naming only the nodes that are lost. No node that answers has begun a plan, so that makes a new one, which may give up answered bets.",
		}
		t = e.sparingTheSilent(t)
	}
	hasPlan := func(n *Node) bool { return n.next != nil }
	inTrouble := e.where(func(n *Node) bool { return !n.Answered() || n.LostData })
	needless, why := len(e.Shards) > 0 && len(e.Waiting()) == 0, "Every shard has an owner and no node has saved a plan, so no salvage is needed."
	if !needless && len(inTrouble) == 0 && len(held) < len(e.Nodes) {
		needless, why = true, "Every node answers with its data, and none has saved a plan. Then look again."
	}
	if needless && !e.tokenIsHeld && !slices.ContainsFunc(e.where(e.reached), hasPlan) {
		t.Do = Answer{"Unless it is still running, restart " + held.String(), why}
		t.Remedy = Remedy{Action: Restart, Nodes: held.names()}
	}
	return []Trouble{t}
}

const howToEmpty = "Stop each, move its data folder aside, and start it again. Keep that folder: it may hold bets that this generation lacks."

// ifGivenUp returns a further sentence for advice to bring nodes back. A survey cannot see whether a silent one has rejoined since a salvage.
func (s *Survey) ifGivenUp(silent nodes) string {
	givenUp := silent.where(func(n *Node) bool { return slices.Contains(s.Generation.GetWithout(), n.Name) })
	if len(givenUp) == 0 {
		return ""
	}
	return fmt.Sprintf(" The salvage gave up %v: first move the data folder aside on any that has not rejoined since, or it will be refused.", givenUp)
}

// lastLedgers returns the foreign nodes in the regions, if no node there that runs has a ledger of the present generation. They must not be emptied.
func (s *Survey) lastLedgers() nodes {
	if len(s.where(func(n *Node) bool { return inRegion(n) && !n.Silent() && (!n.Answered() || n.holdsEntries()) })) > 0 {
		return nil
	}
	if len(s.where(func(n *Node) bool { return inRegion(n) && n.Foreign && s.reached(n) })) > 0 {
		return nil // It has saved the present plan, and has only to begin it.
	}
	return s.where(func(n *Node) bool { return inRegion(n) && n.Foreign })
}

// fallBack advises on a generation of which no region holds anything, beside a region's ledger of another.
func (s *Survey) fallBack(ledgers nodes) (Answer, Remedy) {
	witnesses := s.where(func(n *Node) bool { return n.Answered() && !n.isEmpty() })
	return Answer{
		fmt.Sprintf("Start a node in a region that has a disk of generation %s, and do not empty %v", s.Generation.ID(), ledgers),
		fmt.Sprintf("If there is none, the only ledger left is on %v, and is of another generation. To go on from that, stop %v, move the data folder of %[2]v aside, start again, and look again.", ledgers, witnesses),
	}, Remedy{Action: Empty, Nodes: witnesses.names()}
}

// nodesForeign is for nodes that a salvage or a restore left behind, and that have come back with their disks.
func (e examination) nodesForeign() []Trouble {
	foreign := e.where(func(n *Node) bool { return n.Foreign && n.next.GetId() != e.Generation.ID() })
	if len(foreign) == 0 || len(e.lastLedgers()) > 0 {
		return nil
	}
	t := Trouble{
		Level:    Warning,
		Happened: Answer{foreign.saying("is of another generation", "are of another generation"), "The others refuse such a node, and leave its disk as it is."},
		Do:       Answer{"Empty " + foreign.String(), howToEmpty},
		Remedy:   Remedy{Action: Empty, Nodes: foreign.names()},
		Alert:    "HomewardOtherGeneration",
	}
	if owners := foreign.where(func(n *Node) bool { return n.ownsElsewhere }); len(owners) > 0 {
		t.Level = Alarm
		t.Happened.Detail = fmt.Sprintf("%s bets that this ledger will never have.", owners.saying("still takes", "still take"))
		t.Do.Short = "Stop " + foreign.String() + " now"
	}
	return []Trouble{t}
}

// strangersOwn is for owners of another generation that were added to it alone. No empty disk joins while it hears them.
func (e examination) strangersOwn() []Trouble {
	var names []string
	for _, n := range e.where((*Node).isEmpty) {
		for _, p := range n.status.Peers {
			if p.OtherGeneration != "" && p.OtherGeneration != e.Generation.ID() && e.Node(p.Node) == nil {
				names = append(names, p.Node)
			}
		}
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"Another generation still takes bets, on " + words.List(names), "This ledger will never have them, and no empty disk joins it meanwhile."},
		Do:       Answer{"Stop " + words.List(names) + " now", "Keep each data folder: it may hold bets that this generation lacks."},
		Remedy:   Remedy{Action: Empty, Nodes: names},
		Alert:    "HomewardOtherGeneration",
	}}
}

// lostForSalvage names the sites and nodes that can give a salvage nothing. An old or damaged disk may still have the best log.
func (s *Survey) lostForSalvage() []string {
	_, targets := s.missing()
	if len(s.Behind()) > 0 {
		targets = s.where(func(n *Node) bool { return !s.reached(n) }).names()
	}
	return slices.Concat(targets, s.where((*Node).isEmpty).names())
}

// reached reports whether a found or a salvage can use the node. One that has yet to begin the present generation is foreign, but will do.
func (s *Survey) reached(n *Node) bool {
	return n.Answered() || n.next != nil && n.next.Id == s.Generation.ID()
}

// Answering returns the nodes that a found or a salvage can use.
func (s *Survey) Answering() []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return !s.reached(&n) })
}

// PlanSalvage is Divide for a salvage. It gives up the nodes that only the operator's file knows too. It gives up no
// node that runs with some of this generation's log, even if that is named for its lost data: what is left may be the best there is.
func (s *Survey) PlanSalvage(targets []string) (without []string, taking []Node, err error) {
	without, taking, err = s.Divide(targets)
	without = slices.DeleteFunc(without, func(name string) bool { return s.answers(name) && !s.Node(name).isEmpty() })
	return append(without, s.unlisted...), append(taking, s.removed...), err
}

// GivenUp names the members that the salvage which began this generation did without, and that have not been replaced by a sound disk.
func (s *Survey) GivenUp() []string {
	return s.where(func(n *Node) bool {
		return slices.Contains(s.Generation.GetWithout(), n.Name) && (!n.Answered() || n.LostData)
	}).names()
}

// gaveUp reports whether any salvage that led to this generation did without a node.
func (g Generation) gaveUp(name string) bool {
	return slices.ContainsFunc(g.salvages(), func(made *pb.Generation) bool { return slices.Contains(made.Without, name) })
}
