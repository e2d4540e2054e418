package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// requireBets requires that a new bet is accepted at a node, and otherwise says for whom the shard waits.
func (s *story) requireBets(at string) {
	s.Helper()
	if got := s.play("bet fresh at " + at); !strings.Contains(got, "accepted") || s.c.violation != nil {
		s.Fatalf("%s%s, and the violation is %v", got, s.play("members "+at+"\nwaiting "+at), s.c.violation)
	}
}

// The log that is left after a loss still lists a voter that has since been removed, which nobody can name.
func TestARecoveryDoesNotWaitForARemovedVoter(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 2+2+1
		bet a at north-1
		crash south-2
		run 1s
		swap north-1
		run 8s
		remove north-1
		crash north-1
		bet b at north-2
		run 3s
		crash north
		wipe south-1
		abandon north,south-1
		start south
		run 3s
		recover without north,south-1 accepting loss
		run 12s`)
	s.requireBets("south-2")
}

// The other way round: one shard's log has north-2 as a voter, and every record of its add is lost.
func TestARecoveryDoesNotWaitForAVoterThatTheRegistryHasLost(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 1+1+1\ndrop Append from north,witness to south-1\nswap north-1\nrun 5s")
	south := s.nodes("south-1")[0]
	s.must(south.process.host.Disk.SaveRegistry(nil))
	south.actedOn = nil
	south.listed = append(south.listed, s.nodes("north-2")[0].id) // So it dials that node, which is no member all the same.
	s.play(`crash north,south-1
		wipe witness-1
		abandon north,witness-1
		stop holding
		start south-1,witness-1
		run 3s`)
	for _, n := range s.nodes("south-1,witness-1") {
		n.process.host.Do(func(core *node.Node) {
			s.must(core.Recover(lease.Permission{Without: ids(s.nodes("north-1")), AcceptLoss: true}))
		})
	}
	s.play("run 5s")
	if ref := s.c.referees[1]; len(ref.leaders()) == 0 {
		t.Errorf("%v has no owner: %s", ref.shard, south.replica(ref.shard).core().Status().Waiting)
	}
}

// A recovery gives up the registry's record of south-3. The nodes still have their copies, so the
// new owner goes on to make south-3 a voter. The next change must not cut it off.
func TestAnAddThatARecoveryGaveUpOutlastsTheNextChange(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 2+2+1
		bet a at north-1
		crash south-2
		run 1s
		# South-3 has yet to copy the log.
		drop Append from north to south-3
		swap south-1
		run 3s
		crash north
		wipe south-1
		abandon north,south-1
		stop holding
		start south-1,south-2
		run 3s
		recover without north,south-1 accepting loss
		run 10s
		create`)
	s.must(s.amend("south-2", registry.Change{Kind: registry.Noted}))
	s.play("run 5s")
	s.requireBets("south-2")
}

// Only the witness's copy has the changes that a recovery gives up. The first node to write them
// again stops at some point in that, and no node may go back on them at any moment.
func TestARecoveryUndoesNoRevocationRemovalOrUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for _, stopsAfter := range []string{"150ms", "250ms", "350ms", "450ms", "3s"} {
		s := &story{T: t, lease: config.DefaultLease, firstProtocol: protocol.Oldest}
		leaked := registry.Token{Name: "leaked", Role: "bettor"}
		s.play("cluster 2+2+1\nadd north-3\ndrain north-3\nrun 8s")
		s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: leaked}))
		s.play("run 1s\ncrash south-2\nrun 1s\nremove north-3")
		s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: leaked}))
		s.must(s.amend("north-1", registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.Newest}))
		s.play(`run 3s
			crash north
			wipe south-1
			abandon north,south-1
			start south
			run 3s
			recover without north,south-1 accepting loss
			run 10s`)

		removed := s.nodes("north-3")[0].id
		requireKept := func() {
			for _, n := range s.c.where((*machine).up) {
				if r := n.process.host.Registry(); slices.Contains(r.Tokens, leaked) || r.Node(removed).State != registry.Removed || !r.Has(protocol.Newest) {
					t.Fatalf("with a pause after %s, %v has %s", stopsAfter, n.id, r.Encode())
				}
			}
		}
		s.c.operator.ask(s.nodes("south-1")[0], registry.Change{Kind: registry.Noted}, func(error) {})
		s.play("run " + stopsAfter + "\npause south-1\nrun 1s")
		requireKept()
		s.play("heal south-1")
		s.must(s.amend("south-2", registry.Change{Kind: registry.Noted}))
		s.play("run 1s")
		requireKept()
	}
}

// The witness's copy is from an earlier recovery, of which no log that is left knows. Unless this
// one's epoch is later still, no node would ever take another change.
func TestARecoveryPassesTheEpochOfEveryCopyOfTheRegistry(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1")
	leaked := registry.Token{Name: "leaked", Role: "bettor"}
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: leaked}))
	s.play("crash south-2\nbet a at north-1\nrun 3s\ncrash north\nwipe south-1\nabandon north,south-1")
	witness := s.nodes("witness-1")[0].process.host
	copied := *witness.Registry().Registry
	copied.Epoch = (topology.Eras / 2).Start()
	s.must(witness.Disk.SaveRegistry(copied.Encode()))
	s.play("crash witness\nstart south,witness\nrun 3s\nrecover without north,south-1 accepting loss\nrun 12s")

	s.must(s.amend("south-2", registry.Change{Kind: registry.TokenRevoked, Token: leaked}))
	if r := s.nodes("south-2")[0].process.host.Registry(); slices.Contains(r.Tokens, leaked) {
		t.Errorf("the revocation was made, and the node keeps %s", r.Encode())
	}
}

// The witness has read the registry, and its write waits through a whole recovery, which gives up the end of what it read.
// It must not add the new log's changes to those of the old.
func TestAChangeThatOutlastsARecoveryMixesNoLogs(t *testing.T) {
	for i := range 12 {
		lost := 1 + i%3
		cutAfter := time.Duration(1+i/3) * 35 * ms // One of these falls between its read and its write.
		s := &story{T: t}
		create := func(name string) registry.Change {
			return registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: name, Role: "bettor", Hash: name}}
		}
		s.play("cluster 1+1+1")
		s.must(s.amend("north-1", create("kept")))
		s.play("run 1s \n backup south")
		for range lost {
			s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
		}
		witness := s.nodes("witness")[0]
		s.c.operator.ask(witness, create("late"), func(error) {})
		s.play("run " + cutAfter.String() + "\n drop Call from witness to all")
		s.play(`crash north
			abandon north,south
			restore south
			start south
			run 3500ms
			recover without north,south accepting loss
			run 1s`)
		s.c.operator.ask(s.nodes("south")[0], create("new"), func(error) {})
		s.play("run 1s \n stop holding \n run 5s")
		if s.c.violation != nil {
			t.Fatal(s.c.violation)
		}
		ours, theirs := witness.process.host.Registry(), s.nodes("south")[0].process.host.Registry()
		if !slices.Equal(ours.Tokens, theirs.Tokens) || len(ours.Tokens) != 3 {
			t.Errorf("with %d changes lost, the witness has %v, and South %v", lost, ours.Tokens, theirs.Tokens)
		}
	}
}
