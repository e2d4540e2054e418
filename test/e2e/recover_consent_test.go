package e2e

import (
	"bufio"
	"bytes"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a cluster through several failures")
	}
}

// The command finds no risk, and asks. While the operator thinks, south-1 loses its disk.
func TestRecoverGivesUpNoShardThatItDidNotList(t *testing.T) {
	skipIfShort(t)
	c := start(t, rig.Options{})
	c.fault("kill", "north", "south-1")
	c.fault("start", "south-1")
	await(t, "the status to ask for an operator", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
		return mentions(out, "0 of 4 shards take bets", "run homeward recover --without north")
	})

	var complaint bytes.Buffer
	command := exec.CommandContext(t.Context(), harness.Binary(t), on(c.options.Dir, "recover --without north")...)
	command.Stderr = &complaint
	keyboard, err := command.StdinPipe()
	must(t, err)
	screen, err := command.StdoutPipe()
	must(t, err)
	must(t, command.Start())
	var shown string
	for words := bufio.NewReader(screen); !strings.HasSuffix(shown, "go ahead:"); {
		next, err := words.ReadString(':')
		must(t, err)
		shown += next
	}
	must(t, mentions(shown, "Most of each shard's voters still have their data"))

	c.fault("wipe", "south-1")
	c.fault("start", "south-1")
	c.awaitFound("south-1", "empty")
	_, err = io.WriteString(keyboard, "yes\n")
	must(t, err)
	if command.Wait() == nil {
		t.Fatal("it went ahead")
	}
	must(t, mentions(complaint.String(), "nothing was changed", "3 of its 5 voters are lost"))
	c.fault("start", "north")
}

// North is down, with the last sound copy of a bet: South's has rotted, and the witness has trimmed it.
func TestRecoverKeepsTheLastSoundCopyOfABet(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	bet := c.newBet(derby)
	bet.RequestId = "the-bet-that-rots"
	original := c.place("north-1", bet).Record
	for range 300 { // A replica keeps its newest 256 entries in memory too.
		c.accept("north-1", derby)
	}
	held := c.currentReplica("north-1", derby).Last
	c.awaitReplica("witness-1", derby, "to trim the bet", func(r *pb.Replica) bool { return r.Base >= held })
	c.fault("kill", "north")
	c.acceptEverywhere("south-1")
	for path, data := range filesUnder(t, filepath.Join(c.node("south-1").DataDir, "shard-log")) {
		if at := bytes.Index(data, []byte(bet.RequestId)); at >= 0 {
			flipBit(t, path, int64(at))
		}
	}
	c.awaitStatus("south-1", "to find the damage", func(s *pb.GetStatusResponse) bool { return s.GetDisk().GetDamagedEntries() > 0 })

	c.fault("kill", "witness-1")
	c.fault("start", "witness-1")
	await(t, "the shards to stop", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
		return mentions(out, "0 of 4 shards take bets", "not yet vouched for: witness-1", "Not certain")
	})
	c.mustRefuse("recover --yes --without north", "last sound copies may be on the lost nodes")
	c.fault("start", "north")
	c.mustEqual(c.place("south-1", bet).Record, original)
}
