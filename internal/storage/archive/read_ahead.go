package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const readsAtOnce = 16

// ReadingAhead returns a store that reads all the receipts side by side, as soon as they are listed. There is one for each
// shard, node and generation, and shards are stopped while a command reads them. s must take calls from many goroutines.
func ReadingAhead(s Store) Store { return &readingAhead{Store: s} }

type readingAhead struct {
	Store
	read sync.Map // The texts, by path. Each is given once.
}

func (s *readingAhead) List(ctx context.Context, folder, after string) ([]Object, error) {
	objects, err := s.Store.List(ctx, folder, after)
	if err != nil || path.Base(folder) != receiptsFolder {
		return objects, err
	}
	var left []string
	for _, o := range objects {
		left = append(left, path.Join(folder, o.Name))
	}
	// A store may fail only because it is asked too much at once. Read asks in turn for whatever is left, and gives each failure.
	for atOnce := readsAtOnce; atOnce > 1; atOnce /= 2 {
		before := len(left)
		if left = s.readSome(ctx, left, atOnce); len(left) == before {
			break
		}
	}
	return objects, nil
}

// readSome returns the names that it has not read. It stops at the first that hangs.
func (s *readingAhead) readSome(ctx context.Context, names []string, atOnce int) []string {
	reading, answering := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	for _, name := range names {
		reading.Go(func() error {
			if answering.Err() != nil {
				return nil
			}
			if text, err := s.Store.Read(ctx, name, 0, maxNoteBytes); err == nil {
				s.read.Store(name, text)
			} else if errors.Is(err, context.DeadlineExceeded) {
				return err
			}
			return nil
		})
	}
	_ = reading.Wait()
	return slices.DeleteFunc(names, func(name string) bool {
		_, isRead := s.read.Load(name)
		return isRead
	})
}

func (s *readingAhead) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if text, ok := s.read.LoadAndDelete(name); ok && offset == 0 && size == maxNoteBytes {
		return text.([]byte), nil
	}
	return s.Store.Read(ctx, name, offset, size)
}
