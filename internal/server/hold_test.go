package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestANodeThatCouldLeaveNoHoldExitsOnlyOnceItHasOrIsToldTo(t *testing.T) {
	for _, mended := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			fs := memfs.New(rand.New(rand.NewPCG(1, 2)))
			open := func(fs *memfs.FS) (*store.Disk, error) {
				return store.Open("/data", "test", topology.Node(topology.North, 1), store.Options{FS: fs, Runner: new(background.Manual)})
			}
			disk, err := open(fs)
			if err != nil {
				t.Fatal(err)
			}
			var writable atomic.Bool
			fs.Intercept(func(op memfs.Op) error {
				if !writable.Load() && (op.Kind == memfs.OpCreate || op.Kind == memfs.OpWrite || op.Kind == memfs.OpRename) {
					return syscall.EROFS
				}
				return nil
			})
			stopped := errors.Join(shard.ErrTwoLedgers, disk.Hold(shard.ErrTwoLedgers), disk.Close())

			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			exited := make(chan error, 1)
			go func() { exited <- awaitHold(ctx, stopped, slog.New(slog.DiscardHandler)) }()
			if time.Sleep(time.Hour); len(exited) > 0 {
				t.Fatalf("it exits with no hold: %v", <-exited)
			}
			if writable.Store(mended); !mended {
				stop()
			}
			if err := <-exited; !errors.Is(err, shard.ErrTwoLedgers) {
				t.Errorf("it exits with %v", err)
			}
			if !mended {
				return
			}
			if _, err := open(fs.Durable()); !strings.Contains(fmt.Sprint(err), shard.ErrTwoLedgers.Error()) {
				t.Errorf("the next start gives %v", err)
			}
		})
	}
}
