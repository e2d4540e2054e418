package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// South must log the failover, and with North dead no bet is taken without it.
func TestANodeOutlivesItsLogsReaderAndItsTerminal(t *testing.T) {
	f := foundFleet(t, 1, 1)
	reader, writer, err := os.Pipe()
	must(t, err)
	defer writer.Close()
	must(t, reader.Close())

	f.stderr = writer
	f.kill("south-1")
	f.start("south-1")
	f.awaitStatus("and 2 have every copy")
	for _, signal := range []syscall.Signal{unix.SIGHUP, unix.SIGPIPE, unix.SIGUSR1, unix.SIGUSR2, unix.SIGTSTP, unix.SIGTTOU, unix.SIGALRM, unix.SIGWINCH} {
		must(t, f.running["south-1"].Process.Signal(signal))
	}
	f.kill("north-1")
	f.mustTakeBets("after South's log and terminal had gone", patience)
}

// A second north-1 finds its port taken. If it hung on saying so, nothing would ever restart it.
func TestANodeThatFailsExitsThoughItsLogIsNotRead(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.stderr = fullPipe(t)
	f.serve("twin", f.dir, "north-1")
	awaitZombie(t, f.running["twin"].Process.Pid)
}

// On SIGABRT, Go prints the stacks and exits just as it does for a panic.
func TestANodeThatCrashesExitsThoughItsLogIsNotRead(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.stderr = fullPipe(t)
	f.kill("south-1")
	f.start("south-1")
	f.awaitStatus("and 2 have every copy")
	must(t, f.running["south-1"].Process.Signal(unix.SIGABRT))
	awaitZombie(t, f.running["south-1"].Process.Pid)
}

func awaitZombie(t *testing.T, pid int) {
	await(t, "it to exit", func() error {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		return errors.Join(err, mentions(string(stat), ") Z "))
	})
}

// Every other call fails as it may on a file system in user space. The test fails if a node exits.
func TestInterruptedSystemCallsAreMadeAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs strace, and the right to trace")
	}
	c := start(t, rig.Options{})
	for _, node := range c.nodes("north") {
		c.inject(node, "fsync,fdatasync,sync_file_range,statfs,pwrite64,pread64,openat,renameat", "error=EINTR:when=1+2")
	}
	c.fault("kill", "south")
	for range 3 {
		c.acceptEverywhere("north-1")
	}
}

// The limit leaves the node's own files half of the descriptors, as a large ledger would.
func TestIdleStrangersCannotUseUpTheDescriptors(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	pid := c.pid("north-1")
	open := func() int {
		names, err := files.OS.List(fmt.Sprintf("/proc/%d/fd", pid))
		must(t, err)
		return len(names)
	}
	limit := 2 * (open() + 16)
	must(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(limit), Max: uint64(limit)}, nil))
	await(t, "strangers to be evicted", func() error {
		for range limit {
			stranger, err := net.Dial("tcp", strings.TrimPrefix(c.node("north-1").URL, "http://"))
			must(t, err)
			defer stranger.Close()
		}
		response, err := c.http.Get(c.node("north-1").URL + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		evicted := !strings.Contains(string(text), "\nhomeward_api_cut_off_total 0\n")
		return expect(evicted && open() <= limit*7/8, "%d of %d descriptors are in use", open(), limit)
	})
	c.acceptEverywhere("north-1")
}

func TestADiskWithNoInodesLeftIsFull(t *testing.T) {
	disk := mount(t, "tmpfs", 0, "size=64m,nr_inodes=500")
	var levels []space.Fullness
	for i := 0; os.WriteFile(filepath.Join(disk, fmt.Sprint(i)), nil, 0o600) == nil; i++ {
		levels = append(levels, space.Of(files.OS, disk).Fullness(space.Roomy))
	}
	if levels[440] != space.Roomy || levels[460] != space.Full || levels[490] != space.Exhausted {
		t.Errorf("with each further file it was %v", levels)
	}
}

func TestAMountPointIsApartFromItsParent(t *testing.T) {
	if !files.OS.Apart(mount(t, "tmpfs", 0, "size=1m")) || !files.OS.Apart(mount(t, t.TempDir(), unix.MS_BIND, "")) || files.OS.Apart(t.TempDir()) {
		t.Error("a volume or a bind mount was missed, or a plain folder taken for one")
	}
}

// mount returns a folder on which a tmpfs, or another folder, is mounted until the test ends.
func mount(t *testing.T, source string, flags uintptr, options string) string {
	if testing.Short() {
		t.Skip("it needs root")
	}
	dir := t.TempDir()
	if err := unix.Mount(source, dir, "tmpfs", flags, options); err != nil {
		t.Fatalf("cannot mount %s, which needs root: %v", source, err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}
