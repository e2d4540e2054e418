package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// folder is a store in a file system that a region's nodes share.
type folder struct {
	fs      files.FS
	root    string
	writer  string
	busy    chan struct{} // Has an item for each call that is in the file system,
	givenUp atomic.Int64  // but for so many, since the node started.
}

// A call that a file server has lost may never return, although the server is back. So after giveUpAfter it holds up no other.
const giveUpAfter, maxGivenUp = 2 * time.Minute, 1024

// NewFolder returns the store at root, which it never creates: a share that is not mounted must not pass for an empty store.
func NewFolder(fsys files.FS, root, writer string) Store {
	return &folder{fs: fsys, root: root, writer: writer, busy: make(chan struct{}, 1)}
}

// call leaves work behind if it outlasts ctx, since nothing can interrupt a call to a dead file server.
// Later calls wait for it, so that such a server holds a bounded number of threads, and not one more for each try.
func call[T any](ctx context.Context, f *folder, work func() (T, error)) (none T, _ error) {
	select {
	case f.busy <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	release := sync.OnceFunc(func() { <-f.busy })
	go func() {
		defer time.AfterFunc(giveUpAfter, func() {
			if f.givenUp.Add(1) <= maxGivenUp {
				release()
			}
		}).Stop()
		_, err := f.fs.Stat(f.root)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("there is no folder %s: mount it, or make it", f.root)
		} else if err == nil {
			result, err = work()
		}
		release()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (f *folder) List(ctx context.Context, dir, after string) ([]Object, error) {
	return call(ctx, f, func() (list []Object, _ error) {
		names, err := f.fs.List(filepath.Join(f.root, dir))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		for _, name := range names {
			if name <= after {
				continue
			}
			const timeToReturn = 100 * time.Millisecond
			if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < timeToReturn {
				return list, context.DeadlineExceeded
			}
			if info, err := f.fs.Stat(filepath.Join(f.root, dir, name)); err == nil {
				list = append(list, Object{name, info.Size(), info.IsDir()})
			} else if !errors.Is(err, fs.ErrNotExist) { // Another writer's scratch file may have gone.
				return nil, err
			}
		}
		return list, err
	})
}

func (f *folder) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return call(ctx, f, func() ([]byte, error) {
		file, err := f.fs.OpenUncached(filepath.Join(f.root, name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		length, err := file.Size()
		if err != nil || length <= offset {
			return nil, err
		}
		content := make([]byte, min(size, length-offset))
		_, err = io.ReadFull(io.NewSectionReader(file, offset, size), content)
		return content, err
	})
}

func (f *folder) Write(ctx context.Context, name string, content Content) error {
	_, err := call(ctx, f, func() (any, error) { return nil, f.write(filepath.Join(f.root, name), content.Reader, content.Size) })
	return err
}

func (f *folder) write(path string, content io.Reader, size int64) error {
	scratchName := fmt.Sprintf("incoming.%s.%d.tmp", f.writer, f.givenUp.Load()) // A write that was given up may yet go on.
	// If the store shared a node's disk and filled it, bets would stop.
	room := space.Of(f.fs, f.root)
	if room.Free -= size; room.Size != 0 && room.NearlyFull() {
		return fmt.Errorf("the disk of %s is nearly full: give it more room", f.root)
	}
	dir := filepath.Dir(path)
	if err := durable.MakeDir(f.fs, dir); err != nil {
		return err
	}
	scratch := filepath.Join(dir, scratchName)
	file, err := f.fs.Create(scratch)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(files.WriteThrough{File: file}, content, make([]byte, min(size+1, stepBytes)))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.fs.Rename(scratch, path)
	}
	if err != nil {
		_ = f.fs.Remove(scratch) // If it stays, the next file takes its place.
		return err
	}
	return f.fs.SyncDir(dir)
}
