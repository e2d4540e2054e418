package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// mortal is a file system whose process is killed just before a chosen step.
type mortal struct {
	files.FS
	left *atomic.Int64
}

func (m mortal) step() files.FS {
	if m.left.Add(-1) < 0 {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	return m.FS
}

func (m mortal) Create(path string) (files.File, error) { return m.step().Create(path) }
func (m mortal) Lock(path string) (io.Closer, error)    { return m.step().Lock(path) }
func (m mortal) Rename(from, to string) error           { return m.step().Rename(from, to) }
func (m mortal) Remove(path string) error               { return m.step().Remove(path) }
func (m mortal) RemoveAll(path string) error            { return m.step().RemoveAll(path) }
func (m mortal) SyncDir(path string) error              { return m.step().SyncDir(path) }

func runRestore(t *testing.T, dir, backup string) error {
	cmd := newRestore()
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs([]string{"--dir", dir, backup})
	return cmd.ExecuteContext(t.Context())
}

func TestARestoreThatIsKilledAtAnyStepIsFinishedByTheNextRun(t *testing.T) {
	if step, err := strconv.ParseInt(os.Getenv("KILL_AT"), 10, 64); err == nil { // This is the process to be killed.
		m := mortal{files.OS, new(atomic.Int64)}
		m.left.Store(step)
		files.OS = m
		if err := runRestore(t, os.Getenv("RESTORE_INTO"), os.Getenv("RESTORE_FROM")); err != nil {
			t.Fatal(err)
		}
		return
	}
	if testing.Short() {
		t.Skip("it restores a backup once for each step")
	}
	t.Parallel()
	recording, err := zip.OpenReader("../../test/e2e/testdata/2920495c-copies.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer recording.Close()
	unpacked := t.TempDir()
	if err := os.CopyFS(unpacked, recording); err != nil {
		t.Fatal(err)
	}
	backup := filepath.Join(unpacked, "backup")
	const lanes = 4
	var running sync.WaitGroup
	for lane := range lanes {
		running.Go(func() {
			for step := lane; restoreTwice(t, backup, step); step += lanes {
			}
		})
	}
	running.Wait()
}

// restoreTwice reports whether the first run came to the step at which it was to be killed.
func restoreTwice(t *testing.T, backup string, step int) (killed bool) {
	dir, host := t.TempDir(), []string{"127.0.0.1"}
	c, err := bootstrap.Plan{North: host, South: host, Witness: host, Shards: 2}.Config()
	if err = errors.Join(err, bootstrap.Create(dir, c, bootstrap.ClientFile)); err == nil { // One disk is filled in place.
		err = errors.Join(os.RemoveAll(c.Nodes[0].DataDir), os.Symlink(t.TempDir(), c.Nodes[0].DataDir))
	}
	if err != nil {
		t.Error(err)
		return false
	}
	first := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	first.Env = append(os.Environ(), fmt.Sprint("KILL_AT=", step), "RESTORE_INTO="+dir, "RESTORE_FROM="+backup)
	out, err := first.CombinedOutput()
	if killed = first.ProcessState.ExitCode() == -1; killed {
		err = runRestore(t, dir, backup)
	} else if step < 30 {
		t.Errorf("it has only %d steps", step)
	}
	if err == nil {
		err = checkRestored(c, devdir.KeyringOf(dir))
	}
	if err != nil {
		t.Errorf("after a kill at step %d: %v\n%s", step, err, out)
	}
	return killed
}

// checkRestored wants every disk whole, and of the generation whose token the operator has.
func checkRestored(c *config.Config, keys devdir.Keyring) error {
	file, err := keys.Load()
	if err != nil {
		return err
	}
	for _, n := range c.Nodes {
		disk, err := store.Open(n.DataDir, c.Charter(), n.ID, store.Options{})
		if err != nil {
			return err
		}
		defer disk.Close()
		slot, _ := disk.Replica(generation.Slot)
		saved, err := generation.DecodeSaved(slot.State)
		if err != nil || disk.Found() != store.Intact || saved.Current.Registry.Tokens[0].Hash != config.HashToken(file.Token) {
			return fmt.Errorf("the disk of %v is %v, with the plan %+v (%v)", n.ID, disk.Found(), saved.Current, err)
		}
		for _, s := range saved.Current.Shards {
			if stored, _ := disk.Replica(s.Shard); n.ID.Site().IsRegion() && (stored.Last != s.End.Index || stored.Last == 0) {
				return fmt.Errorf("%v has %d of the %d entries of %v", n.ID, stored.Last, s.End.Index, s.Shard)
			}
		}
	}
	return nil
}
