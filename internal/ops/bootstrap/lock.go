package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	lockPoll = 10 * time.Millisecond
	// quietPolls is how often Lock tries before it says that it is waiting.
	quietPolls = 100
)

// Lock waits until no other command is changing dir. A command must hold it from before it reads
// the files that it will replace, or it would write back what another had changed meanwhile.
// The lock is on the folder itself, so it leaves no file, and it ends with its process.
func Lock(ctx context.Context, dir string, report func(string)) (unlock func(), err error) {
	folder, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; give the folder that `homeward init` made with --dir", err)
	}
	if err != nil {
		return nil, err
	}
	for polls := 0; ; polls++ {
		if polls == quietPolls {
			report("waiting for another command that is changing " + dir)
		}
		err := files.Uninterrupted(func() error { return syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
		if err == nil {
			return func() { folder.Close() }, nil
		}
		if err == syscall.EWOULDBLOCK {
			err = pause.For(ctx, lockPoll)
		}
		if err != nil {
			folder.Close()
			return nil, fmt.Errorf("lock %s: %w", dir, err)
		}
	}
}
