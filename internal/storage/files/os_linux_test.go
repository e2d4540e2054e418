package files

import (
	"errors"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every other test of durability runs on a file system in memory, which takes these methods at
// their word. Here the kernel fails each real sync, so a method that makes none reports no error.
func TestASyncReachesTheKernel(t *testing.T) {
	dir := t.TempDir()
	f, err := OS.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.WriteAt([]byte("a bet"), 0); err != nil {
		t.Fatal(err)
	}
	for name, sync := range map[string]func() error{
		"Sync":     f.Sync,
		"SyncData": f.SyncData,
		"SyncDir":  func() error { return OS.SyncDir(dir) },
	} {
		if err := sync(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err := whileSyncsFail(sync); !errors.Is(err, unix.EIO) {
			t.Errorf("%s returned %v while every fsync and fdatasync failed", name, err)
		}
	}
}

// whileSyncsFail runs do on a thread whose fsync and fdatasync return EIO. It needs no privilege.
func whileSyncsFail(do func() error) error {
	const (
		load   = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifSame = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	)
	filter := []unix.SockFilter{
		{Code: load, K: 0}, // The number of the system call.
		{Code: ifSame, K: unix.SYS_FSYNC, Jt: 2},
		{Code: ifSame, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread and its filter end with this goroutine.
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			result <- err
			return
		}
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
			result <- errno
			return
		}
		result <- do()
	}()
	return <-result
}
