package registry

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Safeguards are the settings that decide a customer's answers. They belong to the ledger, so that neither a failover
// nor a restore can change them. A node's file only asks for them, and each changes once every region's node asks for the same.
//
// A field is zero where a file leaves it out. That asks for no change.
type Safeguards struct {
	CoolingOff    time.Duration `json:",omitzero"` // How long the rise of an account's limit waits.
	PlainAccounts PlainAccounts `json:",omitzero"`
}

// PlainAccounts says for how long those may bet. The words are stored.
type PlainAccounts string

const (
	// PlainUntilFirstDeposit is the default, since a client that forgot a funded account's prefix would otherwise bet with no money.
	PlainUntilFirstDeposit PlainAccounts = "until-first-deposit"
	// PlainAlways gains that they can bet beside funded ones. Choose it while customers move from a wallet of your own (journal/a-forgotten-prefix.md).
	PlainAlways PlainAccounts = "always"
)

// SafeguardsSince is the protocol from which a registry may have any. An older node would gossip it without them.
const SafeguardsSince protocol.Version = 15

var defaultSafeguards = Safeguards{CoolingOff: ledger.DefaultCoolingOff, PlainAccounts: PlainUntilFirstDeposit}

// Or fills in what s leaves out.
func (s Safeguards) Or(other Safeguards) Safeguards {
	return Safeguards{cmp.Or(s.CoolingOff, other.CoolingOff), cmp.Or(s.PlainAccounts, other.PlainAccounts)}
}

func (s Safeguards) String() string {
	return fmt.Sprintf("cooling_off = %q, plain_accounts = %q", s.CoolingOff, s.PlainAccounts)
}

// Strictest returns the first safeguards of a ledger whose nodes have these files. If they differ, a slip must not weaken any.
func Strictest(files ...Safeguards) (strictest Safeguards) {
	for _, s := range files {
		s = s.Or(defaultSafeguards)
		strictest.CoolingOff = max(strictest.CoolingOff, s.CoolingOff)
		if strictest.PlainAccounts != PlainUntilFirstDeposit {
			strictest.PlainAccounts = s.PlainAccounts
		}
	}
	return strictest
}

// SafeguardsFor returns those by which a node decides. Its own file counts only until the registry has any, as during an upgrade.
func (r *Registry) SafeguardsFor(file Safeguards) Safeguards {
	return r.Safeguards.Or(file).Or(defaultSafeguards)
}

// AskedBy returns those that a node's file asks for.
func (r *Registry) AskedBy(file Safeguards) Safeguards {
	return file.Or(r.Safeguards).Or(defaultSafeguards)
}

// SafeguardsDue returns the change that a node should record, if the registry has yet to hear what its file asks for, or to act on that.
func (r *Registry) SafeguardsDue(self topology.NodeID, file Safeguards) (_ Change, due bool) {
	node, asked := r.Node(self), r.AskedBy(file)
	switch {
	case r.InForce() < SafeguardsSince, !node.hasASay():
		return Change{}, false
	case node.Asks.Or(r.Safeguards) != asked:
		return Change{Kind: SafeguardsAsked, By: self.String(), Node: Node{ID: self}, Safeguards: asked}, true
	}
	agreed := r.agreedSafeguards()
	return Change{Kind: SafeguardsSet, By: self.String(), Safeguards: agreed}, agreed != r.Safeguards || r.owesSafeguards()
}

// owesSafeguards reports whether the log must yet be given a cooling-off that the generation began with. Only its summary
// has that so far, and a backup command from before protocol 15 drops it there. A restore without one has the default.
func (r *Registry) owesSafeguards() bool {
	return !r.SafeguardsLogged && r.Safeguards.Or(defaultSafeguards).CoolingOff != defaultSafeguards.CoolingOff
}

// hasASay reports whether a node may come to decide a customer's request.
func (n Node) hasASay() bool { return n.State == Active && n.ID.Site().IsRegion() }

// agreedSafeguards returns those that the registry should have, by what the nodes have asked for.
func (r *Registry) agreedSafeguards() Safeguards {
	var asked []Safeguards
	for _, n := range r.Nodes {
		if !n.hasASay() {
			continue
		}
		if n.Asks == (Safeguards{}) { // It is content, or has yet to be heard.
			return r.Safeguards
		}
		asked = append(asked, n.Asks)
	}
	agreed := Strictest(asked...)
	for _, a := range asked { // Each setting stands alone. One that is disputed stays as it is, if it has a value yet.
		if a.CoolingOff != asked[0].CoolingOff {
			agreed.CoolingOff = cmp.Or(r.Safeguards.CoolingOff, agreed.CoolingOff)
		}
		if a.PlainAccounts != asked[0].PlainAccounts {
			agreed.PlainAccounts = cmp.Or(r.Safeguards.PlainAccounts, agreed.PlainAccounts)
		}
	}
	return agreed.Or(r.Safeguards)
}

func (r *Registry) objectToSafeguards(c Change) string {
	switch {
	case c.Kind == SafeguardsAsked && !r.Node(c.Node.ID).hasASay():
		return fmt.Sprintf("%v is no active node of a region", c.Node.ID)
	case c.Kind == SafeguardsSet && (c.Safeguards == r.Safeguards && !r.owesSafeguards() || c.Safeguards != r.agreedSafeguards()):
		return "the nodes ask for no such change of the safeguards"
	}
	return ""
}

func (r *Registry) setSafeguards(s Safeguards) {
	r.Safeguards, r.SafeguardsLogged = s, true
	for i := range r.Nodes {
		r.Nodes[i].Asks = Safeguards{}
	}
}
