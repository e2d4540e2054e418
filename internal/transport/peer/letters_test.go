package peer

import (
	"sync/atomic"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

// South has a good certificate, and North's registry does not have it.
func TestOnlyAMembersLetterIntroducesAStranger(t *testing.T) {
	p, foreign := newPair(t, 0), newPair(t, 0)
	witness := topology.Node(topology.Witness, 1)
	at := func(position uint64) registry.Stamp { return registry.Stamp{Epoch: 1, Position: position} }
	sign := func(in *pair, key, signer topology.NodeID, asOf uint64) letter {
		l := letter{Introduction: registry.Introduction{Node: south, PeerAddress: "south:1", AsOf: at(asOf)}, signer: signer}
		var err error
		l.signature, l.certificate, err = in.credentials(key).Sign(l.text())
		p.must(err)
		return l
	}
	good := sign(p, witness, witness, 6)
	redated, moved := sign(p, witness, witness, 4), good
	redated.AsOf = at(6)
	moved.PeerAddress = "elsewhere:1"

	known := registry.Founding("", []topology.NodeID{north, witness})
	known.Stamp = at(5)
	withoutSigner := known.After(registry.Entry{Stamp: at(5), Changes: []registry.Change{{Kind: registry.NodeRemoved, Node: registry.Node{ID: witness}}}})
	forgetful := registry.Founding("", []topology.NodeID{witness})
	for _, c := range []struct {
		name     string
		registry *registry.Registry
		caller   topology.NodeID
		letter   letter
		met      bool
	}{
		{"a member's", known, south, good, true},
		{"its own", known, south, sign(p, south, south, 6), false},
		{"its own, in a member's name", known, south, sign(p, south, witness, 6), false},
		{"one under another authority", known, south, sign(foreign, witness, witness, 6), false},
		{"one from before its removal", known, south, sign(p, witness, witness, 4), false},
		{"one with a later date put in", known, south, redated, false},
		{"one with another address put in", known, south, moved, false},
		{"a removed node's", withoutSigner, south, good, false},
		{"the reader's, which has forgotten its own add", forgetful, south, sign(p, north, north, 6), true},
		{"its own, in the reader's name", forgetful, south, sign(p, south, north, 6), false},
		{"the reader's, from before its removal", known, south, sign(p, north, north, 4), false},
		{"one about another node", known, topology.Node(topology.South, 2), good, false},
	} {
		met := false
		m := &Mesh{opts: Options{Config: p.config, Credentials: p.credentials(north), Self: north, Introductions: Introductions{
			Registry: func() *registry.Registry { return c.registry },
			Meet:     func(registry.Introduction) { met = true },
		}}}
		m.readLetters(hello{node: c.caller, letters: string(encodeLetters(c.letter))})
		if met != c.met {
			t.Errorf("%s: the caller is met: %v", c.name, met)
		}
	}
}

// The cluster was founded under an older protocol, and the newcomer's configuration still says so.
func TestLettersThatComeBeforeTheRegistryAreSavedAfterIt(t *testing.T) {
	p := newPair(t, 0)
	founding := registry.Founding("", []topology.NodeID{north, witness})
	added := founding.With(registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: south, PeerAddress: "south:1"}})
	var inForce, saved atomic.Int64
	inForce.Store(int64(protocol.SavedLetters - 1))
	newcomer := p.start(south, 1, func(o *Options) {
		o.InForce = func() protocol.Version { return protocol.Version(inForce.Load()) }
		o.Introductions.Registry = func() *registry.Registry { return founding }
		o.Introductions.Save = func(letters []byte) error {
			saved.Store(int64(len(decodeLetters(letters))))
			return nil
		}
	})
	member := p.start(north, 1, func(o *Options) {
		o.Introductions.Registry = func() *registry.Registry { return added }
	})
	p.reach(member, newcomer, Control, "the registry")
	if saved.Load() != 0 {
		t.Fatal("it wrote a file that an older release does not know")
	}
	inForce.Store(int64(protocol.SavedLetters))
	newcomer.SetPeers(newcomer.opts.Peers)
	p.eventually("the letter is saved", func() bool { return saved.Load() == 1 })
}

// North has met South by another's letter, so it dials before its own registry has the add.
func TestAMemberThatDialledBeforeItKnewOfTheAddStillGivesALetter(t *testing.T) {
	p := newPair(t, 0)
	founding := registry.Founding("", []topology.NodeID{north, witness})
	var known atomic.Pointer[registry.Registry]
	known.Store(founding)
	newcomer := p.start(south, 1, func(o *Options) {
		o.Introductions.Registry = func() *registry.Registry { return founding }
	})
	member := p.start(north, 1, func(o *Options) { o.Introductions.Registry = known.Load })
	p.reach(member, newcomer, Control, "a heartbeat")

	known.Store(founding.With(registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: south, PeerAddress: "south:1"}}))
	member.SetPeers(member.opts.Peers)
	p.eventually("the newcomer has a letter", func() bool { return len(newcomer.letterbox.encode()) > 0 })
}

// North was away while South was added, and while the authority was rolled. The signer has been removed, so it cannot sign again.
func TestANodeThatWasAwayDuringARollMeetsANewcomer(t *testing.T) {
	if knownissue.StillFails(t, "a-roll-voids-the-letters", `after the roll, the newcomer is turned away`) {
		return
	}
	p := newPair(t, 0)
	witness := topology.Node(topology.Witness, 1)
	l := letter{Introduction: registry.Introduction{Node: south, PeerAddress: "south:1", AsOf: registry.Stamp{Epoch: 1, Position: 1}}, signer: witness}
	var err error
	l.signature, l.certificate, err = p.credentials(witness).Sign(l.text())
	p.must(err)
	meets := func() (met bool) {
		m := &Mesh{opts: Options{Config: p.config, Credentials: p.credentials(north), Self: north, Introductions: Introductions{
			Registry: func() *registry.Registry { return registry.Founding("", []topology.NodeID{north, witness}) },
			Meet:     func(registry.Introduction) { met = true },
		}}}
		m.readLetters(hello{node: south, letters: string(encodeLetters(l))})
		return met
	}
	if !meets() {
		t.Fatal("the letter was never good")
	}
	p.must(bootstrap.AddAuthority(p.dir, p.config))
	p.must(bootstrap.SwitchAuthority(p.dir, p.config))
	p.must(bootstrap.DropAuthority(p.dir, p.config))
	if !meets() {
		t.Fatal("after the roll, the newcomer is turned away")
	}
}
