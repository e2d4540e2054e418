package archive

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/test/harness"
)

// North and the witness take a bet while South is down, and are lost. Only a backup has it.
// The salvage is killed once its generation has begun, and before it has permitted the first elections.
func TestASalvageKeepsWhatOnlyABackupHoldsAndIsFinishedByASecondRun(t *testing.T) {
	c, folder := harness.Start(t, rig.Options{Nodes: 1, Copies: 1}), t.TempDir()
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	c.Fault("kill", "south")
	first, err := sdk.PlaceBet(t.Context(), bet("only"))
	harness.Must(t, err)
	succeeds(t, "backup", folder, "--dir", c.Dir)
	c.Fault("kill", "north")
	c.Fault("wipe", "witness")
	c.Fault("start", "south")
	c.Fault("start", "witness")

	salvage := []string{"salvage", "--without", "north", "--from", folder, "--yes", "--dir", c.Dir}
	killed := exec.Command(harness.Binary(t), salvage...)
	out, err := killed.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, killed.Start())
	var begun string
	for lines := bufio.NewScanner(out); !strings.Contains(begun, "has begun") && lines.Scan(); {
		begun = lines.Text()
	}
	_ = killed.Process.Kill()
	_ = killed.Wait()
	harness.Must(t, harness.Mentions(begun, "has begun"))
	if status, _ := harness.Homeward(t, "status", "--dir", c.Dir); !strings.Contains(status, "is not finished") {
		t.Log("the first run finished before the kill reached it") // The retry below then shows whether it had.
	} else {
		harness.Must(t, harness.Mentions(succeeds(t, salvage...), begun, "nothing was taken from --from"))
	}

	c.Cluster, err = client.LoadCluster(c.File())
	harness.Must(t, err)
	again, err := c.Client().PlaceBet(t.Context(), bet("only"))
	harness.Must(t, err)
	harness.Must(t, harness.Expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v", again, first))
}

func TestNoLedgerIsFoundedBesideAStoreThatMayHoldOne(t *testing.T) {
	north, south := filepath.Join(t.TempDir(), "store"), t.TempDir()
	harness.Must(t, os.Mkdir(north, 0o700))
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Archive: "north=file://" + north + ",south=file://" + south})
	harness.Await(t, "North's store to be whole", func() error {
		_, err := harness.Homeward(t, "verify", "file://"+north)
		return err
	})
	sites := []string{"north", "south", "witness"}
	for _, site := range sites {
		c.Fault("wipe", site)
	}
	harness.Must(t, os.RemoveAll(south))
	harness.Must(t, os.Mkdir(south, 0o700))
	for _, site := range sites {
		c.Fault("start", site)
	}
	harness.Await(t, "the status to advise a restore", func() error {
		out, _ := harness.Homeward(t, "status", "--dir", c.Dir)
		return harness.Mentions(out, "Put the disks back")
	})
	refuses := func(phrase string, args ...string) {
		if !slices.Contains(args, "--cluster") {
			args = append(args, "--dir", c.Dir)
		}
		out, err := exec.Command(harness.Binary(t), append([]string{"found"}, args...)...).CombinedOutput()
		harness.Must(t, harness.Expect(err != nil, "it founded a second ledger: %s", out))
		harness.Must(t, harness.Mentions(string(out), phrase))
	}
	refuses("north's store holds it")
	harness.Must(t, os.Rename(north, north+".unmounted"))
	refuses("--give-up 'north-store'")
	harness.Must(t, os.MkdirAll(north, 0o700))
	refuses("--give-up 'north-store' --give-up 'south-store'")

	// The operator has only cluster.json, and the token from a safe.
	operatorFile := bootstrap.OperatorFile(c.File())
	token, err := os.ReadFile(operatorFile)
	harness.Must(t, errors.Join(err, os.Remove(operatorFile)))
	refuses("--give-up 'north-store' --give-up 'south-store'", "--token", strings.TrimSpace(string(token)))

	// Or has a copy of it from before the founding.
	early, file := c.Cluster, filepath.Join(t.TempDir(), "cluster.json")
	early.Token, early.OperatorToken = strings.TrimSpace(string(token)), ""
	harness.Must(t, errors.Join(bootstrap.SaveSecret(file, early), os.Rename(north, north+".empty"), os.WriteFile(operatorFile, token, 0o600)))
	refuses("--give-up 'north-store'", "--cluster", file)

	_, err = harness.Homeward(t, "found", "--dir", c.Dir, "--give-up", "north-store", "--give-up", "south-store")
	harness.Must(t, err)
}
