package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A cluster moves to other machines, and later back under its first names. The founders start from a copy of the
// folder that is older than all that, and at first hear only each other.
func TestFoundersThatAreAddedAgainStartNoSecondLedger(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.operate("market create north.final")
	f.operate("bet place north.final ana b1 --selection 1 --price 250 --stake 1000", "accepted")
	founders, old := []string{"north-1", "south-1", "witness-1"}, f.copyFolder()
	for _, name := range founders {
		f.mustAdd(strings.Replace(name, "1", "2", 1))
		f.operate("node remove " + name)
		f.wipe(name)
	}

	succeeds(t, on(old, "certificate renew"))
	for _, name := range founders {
		f.serve(name, old, name)
	}
	await(t, "the founders to be up", func() error {
		said, _ := harness.Homeward(t, on(old, "status")...)
		return mentions(said, "3 of 3 nodes answer", "No node has a ledger")
	})
	fails(t, on(old, "bet resolve north.final ana b1 --timeout 2s"))

	for _, name := range founders {
		f.mustAdd(name)
	}
	f.operate("bet get north.final ana b1", "accepted")
	fails(t, on(old, "found"), "has a ledger")
}

// Two operators each have a copy of the folder, and each adds "the next node".
func TestASecondAddMakesNoTwinOfAMember(t *testing.T) {
	f := foundFleet(t, 1, 1)
	second := f.copyFolder()
	f.mustAdd("north-2")

	said, err := f.add("twin", second, "north-2", f.host("north-9"))
	must(t, expect(err != nil && strings.Contains(said, "north-2 is already a member"), "the second add ended with %v:\n%s", err, said))
	must(t, expect(f.running["twin"] == nil, "a second north-2 was given credentials:\n%s", said))
}

// The second command issues its credentials before the first has added the name.
func TestTheLoserOfTwoAddsIsTurnedAwayAndUnlisted(t *testing.T) {
	f := foundFleet(t, 1, 1)
	second := f.copyFolder()
	f.mustAdd("north-2")
	first, err := config.Load(filepath.Join(f.dir, bootstrap.ConfigFile))
	must(t, err)
	c, err := config.Load(filepath.Join(second, bootstrap.ConfigFile))
	must(t, err)
	id := topology.Node(topology.North, 2)
	twin, _ := first.Node(id)
	for _, address := range []*string{&twin.URL, &twin.PeerAddress, &twin.APIListen, &twin.PeerListen} {
		*address = strings.Replace(*address, f.host("north-2"), f.host("north-9"), 1)
	}
	must(t, bootstrap.AddNode(second, c, twin))
	f.serve("twin", second, "north-2")

	said, err := f.add("twin", second, "north-2", f.host("north-9"))
	must(t, expect(err != nil && strings.Contains(said, "north-2 is already a member"), "the second add ended with %v:\n%s", err, said))
	c, err = config.Load(filepath.Join(second, bootstrap.ConfigFile))
	must(t, err)
	must(t, expect(!slices.Contains(c.NodeIDs(), id), "the second folder still lists the loser"))
	await(t, "the witness to turn it away", func() error {
		log, _ := os.ReadFile(filepath.Join(f.dir, "witness-1.log"))
		return mentions(string(log), "it calls itself north-2, at "+twin.PeerAddress)
	})
	f.mustTakeBets("beside the loser", patience)
}

// South is away while North is replaced twice and the witness once, so no node that it knows has met north-3.
func TestARegionThatMissedTwoReplacementsIsRecovered(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.kill("south-1")
	for _, swap := range [][2]string{{"north-1", "north-2"}, {"witness-1", "witness-2"}, {"north-2", "north-3"}} {
		f.mustAdd(swap[1])
		f.operate("node remove " + swap[0])
		f.kill(swap[0])
	}
	f.mustTakeBets("with north-3", patience)

	f.kill("witness-2", "north-3")
	f.start("south-1", "north-3")
	await(t, "a recovery", func() error {
		f.try("recover --without witness --yes --wait 15s")
		return mentions(f.try("status"), "2 of 2 shards take bets")
	})
	f.mustTakeBets("after the recovery", patience)
}

// A salvage gives up the end of the registry's shard, north/3, and with it the records of south-4 and
// of a revocation. Four other shards need south-4's vote, and have been taking bets throughout.
func TestASalvageKeepsTheChangesThatTheNodesKnowOf(t *testing.T) {
	f := foundFleet(t, 3, 4)
	f.operate("token create leaked --role bets")
	f.kill("south-3")
	f.mustAdd("south-4")
	fails(t, on(f.dir, "token revoke leaked"), "[south-3] have not confirmed")
	f.mustTakeBets("with south-4", patience)

	f.kill("north-1", "north-2", "north-3")
	f.kill("south-1")
	must(t, os.RemoveAll(filepath.Join(f.dir, "south-1", "data")))
	f.start("south-1", "south-3")
	f.awaitStatus("5 of 8 nodes answer", "4 of 8 shards take bets")
	f.operate("salvage --without north --without south-1 --yes", "A halt covers 8", "5 of 8 nodes answer")
	f.awaitStatus("south-4", "was salvaged without")
	must(t, expect(!strings.Contains(f.operate("token list"), "leaked"), "the revoked token is back"))
}

// South is down while the witness is replaced, and is back after North has died. The new witness has
// restarted too, so only what it saved can show South that it is a member.
func TestARegionThatMissedANewWitnessIsRecovered(t *testing.T) {
	f := foundFleet(t, 2, 1)
	f.kill("south-1", "south-2")
	f.mustAdd("witness-2")
	f.operate("node remove witness-1")
	f.kill("witness-1")
	f.mustTakeBets("with the new witness", patience)

	f.kill("north-1", "north-2", "witness-2")
	f.start("south-1", "south-2", "witness-2")
	await(t, "a recovery", func() error {
		f.try("recover --without north --yes --wait 15s")
		return mentions(f.try("status"), "2 of 2 shards take bets")
	})
	f.mustTakeBets("after the recovery", patience)
}

// Four nodes are added, a fifth's add is undone and a roll is begun, all at once and from one folder.
func TestCommandsThatChangeOneFolderAtOnceAreAllKept(t *testing.T) {
	f := foundFleet(t, 1, 1)
	c, err := config.Load(filepath.Join(f.dir, bootstrap.ConfigFile))
	must(t, err)
	undone, err := bootstrap.Plan{}.Node(c, topology.Node(topology.South, 9), f.host("south-9"))
	must(t, err)
	must(t, bootstrap.AddNode(f.dir, c, undone))

	newcomers := []string{"north-2", "north-3", "south-2", "witness-2"}
	commands := map[string]string{"node remove south-9": "has been removed", "certificate roll add": "is now trusted"}
	for _, name := range newcomers {
		commands["node add "+name+" --host "+f.host(name)] = "homeward serve"
	}
	outputs := map[string]string{}
	for line := range commands {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		must(t, err)
		defer output.Close()
		cmd := exec.Command(harness.Binary(t), on(f.dir, line)...)
		cmd.Stdout, cmd.Stderr = output, output
		must(t, cmd.Start())
		f.running[line] = cmd
		outputs[line] = output.Name()
	}
	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	for line, phrase := range commands {
		await(t, line, func() error { return mentions(read(outputs[line]), phrase) })
	}

	for _, file := range []string{bootstrap.ConfigFile, bootstrap.ClientFile} {
		text := read(filepath.Join(f.dir, file))
		must(t, mentions(text, newcomers...))
		must(t, expect(!strings.Contains(text, "south-9"), "%s still lists south-9", file))
	}
	for _, name := range newcomers {
		trusted := read(filepath.Join(f.dir, name, "credentials", "ca.crt"))
		must(t, expect(trusted == read(filepath.Join(f.dir, "ca.crt")), "%s does not trust the new authority", name))
	}
}

// addBesideARemoval begins to add north-2, and removes it before it has started. The removal finds
// no member, and so only takes the node out of the folder. The add is still waiting.
func addBesideARemoval(t *testing.T) (f *fleet, line string, add *exec.Cmd) {
	f = foundFleet(t, 1, 1)
	line = "node add north-2 --host " + f.host("north-2")
	add = exec.Command(harness.Binary(t), on(f.dir, line)...)
	must(t, add.Start())
	f.running["add"] = add
	var installed []byte
	await(t, "the add to list its node", func() (err error) {
		installed, err = os.ReadFile(filepath.Join(f.dir, bootstrap.ConfigFile))
		return cmp.Or(err, mentions(string(installed), "north-2"))
	})
	must(t, os.WriteFile(filepath.Join(f.dir, "north-2.toml"), installed, 0o644))
	f.operate("node remove north-2")
	return f, line, add
}

func mustBeListed(t *testing.T, dir, name string) {
	for _, file := range []string{bootstrap.ConfigFile, bootstrap.ClientFile} {
		text, err := os.ReadFile(filepath.Join(dir, file))
		must(t, cmp.Or(err, mentions(string(text), name)))
	}
}

func TestANodeThatJoinsAfterItsRemovalIsListed(t *testing.T) {
	f, _, add := addBesideARemoval(t)
	f.start("north-2")
	must(t, add.Wait())
	delete(f.running, "add")
	mustBeListed(t, f.dir, "north-2")
}

// The add is killed once its node has joined. The lock on the folder keeps it from listing the node first.
func TestAnInterruptedAddListsItsNodeWhenItIsRunAgain(t *testing.T) {
	f, line, _ := addBesideARemoval(t)
	unlock, err := bootstrap.Lock(t.Context(), f.dir, func(string) {})
	must(t, err)
	f.start("north-2")
	f.awaitStatus("of 4 nodes answer") // It is a member. Without TLS it is not asked, until the file lists it.
	f.kill("add")
	unlock()
	f.operate(line, "has its share")
	mustBeListed(t, f.dir, "north-2")
}
