package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
)

// says runs a command line that needs no running node, and fails unless its output or its error has the phrase.
func says(t *testing.T, line, phrase string) {
	t.Helper()
	var out strings.Builder
	root := newRoot()
	root.SetOut(&out)
	root.SetArgs(strings.Fields(line))
	if err := root.ExecuteContext(t.Context()); err != nil {
		fmt.Fprintln(&out, "error:", err)
	}
	if !strings.Contains(out.String(), phrase) {
		t.Errorf("homeward %s did not say %q:\n%s", line, phrase, &out)
	}
}

const initOnLoopback = "init --north 127.0.0.1 --south 127.0.0.1 --witness 127.0.0.1"

func TestALeadingZeroDoesNotChangeABet(t *testing.T) {
	c := newTabletop(t)
	c.expect("market create north.final --selections 010 --max-stake 05000", "", "10 selections, stakes up to 5000")
	c.expect("bet place north.final ana --selection 09 --price 0250 --stake 0100", "", "accepted: back selection 9 at 2.50, stake 100")
	c.expect("bet place north.final ana --selection 1 --price 2.5 --stake 100", "", "error: invalid argument", "whole number", "--price 250")
	c.expect("bet place north.final ana --selection 1 --price 4294967546 --stake 100", "", "error: invalid argument", "out of range")
}

func TestASlipIsAnsweredWithWhatToType(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, "version", "built with go")
	says(t, "market creat", "use amend, close, create,")
	says(t, "bet place north.final ana --request-id b7", "homeward bet place north.final ana b7")
	says(t, "init --north 127.0.0.1, 127.0.0.2", "--north 10.0.1.1,10.0.1.2")
	says(t, "audit", "usage: homeward audit")
	says(t, "status", "no cluster's folder is here")
}

// It would make a local folder called "s3:", and report a backup that its operator believes to be elsewhere.
func TestABackupToAnotherMachineIsRefused(t *testing.T) {
	c := newTabletop(t)
	t.Chdir(t.TempDir())
	for _, place := range []string{"s3://bucket/homeward", "file:///mnt/backups", "vault:/backups", "ops@vault:backups"} {
		c.expect("backup "+place, "", "error: a backup goes into a folder")
	}
	if left, err := os.ReadDir("."); len(left) > 0 || err != nil {
		t.Errorf("it left %v: %v", left, err)
	}
	for _, place := range []string{"backup-19:05", "2027-01-08T19:05:00Z/ledger", "./s3:/bucket"} {
		if remotePlace.MatchString(place) {
			t.Errorf("%s is a folder", place)
		}
	}
}

func TestCommandsWorkInsideTheFolderThatInitMade(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, initOnLoopback, "Created cluster")
	t.Chdir(initDir)
	if cluster, err := new(clusterFlags).load(); len(cluster.Nodes) != 3 {
		t.Errorf("got %v: %v", cluster.Nodes, err)
	}
	says(t, "certificate renew", "Issued 3 certificates")
	says(t, "restore nowhere", "nowhere has no manifest.json")
}

func TestARestoreTakesDirAsOtherCommandsDo(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, initOnLoopback+" --dir new", "Created cluster")
	says(t, "restore nowhere --dir new", "nowhere has no manifest.json")
}

func TestARenewalAsksForTheKeyThatWasLockedAway(t *testing.T) {
	t.Chdir(t.TempDir())
	says(t, initOnLoopback, "Created cluster")
	if err := os.Remove(initDir + "/ca.key"); err != nil {
		t.Fatal(err)
	}
	says(t, "certificate renew", "put it back")
}

func TestARequestBeforeFoundNamesThatStep(t *testing.T) {
	c := newTabletop(t)
	c.mu.Lock()
	c.unfounded = true
	c.mu.Unlock()
	flags := requestFlags{clusterFlags: &clusterFlags{urls: []string{c.url}, token: "secret"}, timeout: time.Minute}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	err := flags.run(func(ctx context.Context, _ *client.Client, _ io.Writer, _ []string) error {
		giveUp()
		return ctx.Err()
	})(cmd, nil)
	if !strings.Contains(fmt.Sprint(err), "needs homeward found") {
		t.Errorf("got %v", err)
	}
}

func TestAReaderGivesEachNodesReasonOnce(t *testing.T) {
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetErr(&out)
	interrupted := printInterruption(cmd)
	for range 20 {
		interrupted(errors.New("north-1 is down"))
		interrupted(errors.New("south-1 is down"))
	}
	if strings.Count(out.String(), "\n") != 2 {
		t.Errorf("it printed:\n%s", &out)
	}
}

func TestOnlyAnInterruptIsCalledOne(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	called := func(err error) bool { return strings.Contains(fmt.Sprint(explainInterrupt(ctx, err)), "interrupted") }
	before := called(context.Canceled)
	interrupt()
	if before || called(nil) || called(io.EOF) || !called(context.Canceled) {
		t.Error("it should say so just of a cancellation that follows a signal")
	}
}
