package e2e

import (
	"context"
	"errors"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

// salvageHalted starts a new generation without some nodes, takes up its token, and returns the command that ends its halt.
func (c *cluster) salvageHalted(without string) (reopen string) {
	c.t.Helper()
	command := "salvage --yes"
	if without != "" {
		command += " --without " + without
	}
	out := c.operate(command, "A halt covers 4", "only see the status: init-")
	must(c.t, c.rig.Reload())
	return regexp.MustCompile(`market reopen --all --halt \S+`).FindString(out)
}

func (c *cluster) salvage(without string) {
	c.t.Helper()
	c.operate(c.salvageHalted(without))
}

// emptyAsAsked waits for the status to say that a node is of another generation, and does what it says.
func (c *cluster) emptyAsAsked(node string) {
	c.t.Helper()
	await(c.t, "the status to name "+node, func() error {
		out, _ := harness.Homeward(c.t, on(c.options.Dir, "status")...)
		return mentions(out, "of another generation", "Empty "+node)
	})
	c.fault("wipe", node)
	c.fault("start", node)
}

// South is down while a bet is accepted and its market closed. North then dies, and the witness loses its disk.
func TestASalvageReopensNothingAndIsToldForEver(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	kept := c.accept("north-1", derby).Record
	c.audit("south")
	c.fault("kill", "south")
	c.accept("north-1", derby)
	c.operate("market close " + derby)
	oldToken := c.rig.Cluster().Token
	c.fault("kill", "north")
	c.fault("wipe", "witness")
	c.fault("start", "south", "witness")
	c.awaitFound("witness", "empty")

	// Until the operator agrees, nothing is changed.
	c.mustRefuse("salvage --without north,witness", "verified through", "not confirmed")
	c.mustRefuse("status", "run homeward salvage --without north,witness-1.")
	said, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
	must(t, expect(!strings.Contains(said, "homeward found"), "the status speaks of founding a cluster that has a ledger:\n%s", said))
	reopen := c.salvageHalted("north,witness")
	c.shown = []*pb.Record{kept}
	if late := c.place("south-1", c.newBet(derby)).Record; late.Outcome != pb.Outcome_OUTCOME_REJECTED || late.Epoch <= kept.Epoch {
		t.Fatalf("a late bet on the market that was closed got %v", late)
	}
	c.mustRefuse("bet resolve "+derby+" ana b1 --token "+oldToken, "token")
	c.mustRefuse("bet resolve "+derby+" ana b1 --token "+c.rig.Cluster().OperatorToken, "has the role operator")
	c.mustRefuse("found", "has a ledger")

	// North returns with the only copy of the lost bet, and must keep it.
	logs := func() []string { return slices.Sorted(maps.Keys(filesUnder(t, c.node("north-1").DataDir))) }
	before := logs()
	c.fault("start", "north")
	c.awaitStatus("south-1", "to refuse North", func(s *pb.GetStatusResponse) bool {
		return slices.ContainsFunc(s.Peers, func(p *pb.Peer) bool { return p.OtherGeneration != "" })
	})
	if _, err := attempt[pb.ResolveBetResponse](c, "north-1", resolveBet, resolveOf(c.newBet(derby))); err == nil {
		t.Fatal("the node that was given up answered")
	}
	after := logs()
	for _, file := range before {
		must(t, expect(slices.Contains(after, file), "%s is gone", file))
	}
	c.emptyAsAsked("north-1")
	c.awaitEveryCopy()

	c.operate(reopen)
	c.acceptEverywhere("north-1")
	c.audit("north", "south")
	c.restart(nil)
	out := c.operate("status", "was salvaged without north-1 and witness-1", "verified through", "Since the salvage")
	must(t, expect(!strings.Contains(out, "is lost"), "the status denies the loss:\n%s", out))
}

// dyingKeyring is that of a command which is killed just before it adopts its token.
type dyingKeyring struct{ devdir.Keyring }

func (dyingKeyring) Adopt(context.Context, string) error { return errors.New("killed") }
func (dyingKeyring) Renew(context.Context, string) error { return errors.New("killed") }

func TestASalvageThatIsCutShortIsFinishedByDoingWhatTheStatusSays(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	bet := c.newBet(derby)
	original := c.place("north-1", bet).Record
	c.audit("south")
	c.fault("kill", "north")
	const unfinished, again = "A run of homeward salvage is not finished", "run homeward salvage --without north again"
	awaitAdvice := func() {
		await(t, "the status to tell of it", func() error {
			out, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
			return mentions(out, unfinished, again)
		})
	}

	// The first is killed while it waits for an answer, and leaves the nodes stopped.
	first := exec.Command(harness.Binary(t), on(c.options.Dir, "salvage --without north")...)
	keyboard, err := first.StdinPipe()
	must(t, err)
	defer keyboard.Close()
	must(t, first.Start())
	awaitAdvice()
	must(t, first.Process.Kill())
	_ = first.Wait()
	awaitAdvice()

	o := operate.Operator{Surveyor: survey.Surveyor{Cluster: c.rig.Cluster(), Timeout: patience}, Report: func(string) {}}
	o.Cluster.Nodes = slices.DeleteFunc(slices.Clone(o.Cluster.Nodes), func(n client.Node) bool { return n.Site == "north" })
	id, err := o.Salvage(t.Context(), dyingKeyring{devdir.KeyringOf(c.options.Dir)}, operate.Salvage{
		Without: []string{"north"},
		Agree:   func(*generation.Plan, generation.Survey, *survey.Survey) error { return nil },
		Keep:    operate.CutOffFolder(t.TempDir()).Keep,
	})
	must(t, expect(err != nil && err.Error() == "killed", "the second ended with %v", err))
	awaitAdvice()

	c.salvage("north")
	must(t, expect(strings.Count(c.operate("status", "Generation "+id+" was salvaged"), "was salvaged") == 1, "the third made a generation of its own"))
	c.mustEqual(c.place("south-1", bet).Record, original)
}

func TestASalvageThatWasNeverFinishedDoesNotStandInForTheNext(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	loseTwoDisks := func() {
		c.awaitEveryCopy()
		c.fault("wipe", "north", "witness")
		c.fault("start", "north", "witness")
		c.awaitFound("north", "empty")
		c.awaitFound("witness", "empty")
		await(t, "the status to ask for a salvage", func() error {
			out, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
			return mentions(out, "only homeward salvage can go on")
		})
	}
	loseTwoDisks()
	first := c.salvageHalted("north,witness")
	c.operate(first)
	// A run that is interrupted while it waits for owners leaves its token held.
	must(t, devdir.KeyringOf(c.options.Dir).Hold(first[strings.LastIndex(first, "-")+1:], c.rig.Cluster().Token))

	loseTwoDisks()
	second := c.salvageHalted("north,witness")
	must(t, expect(second != first, "it began no generation"))
	c.operate(second)
	c.accept("south-1", derby)
}
