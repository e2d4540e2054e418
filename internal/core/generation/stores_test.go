package generation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

func init() {
	generation.OpenStores = func(found generation.Remains, stores []generation.TestStore, givenUp []string) (generation.Copies, error) {
		var sources []*copies.Source
		for _, s := range stores {
			sources = append(sources, &copies.Source{Name: s.Name, List: store(s).list})
		}
		return copies.ForSalvage(context.Background(), found, sources, givenUp, nil)
	}
}

type store generation.TestStore

func (s store) list(_ context.Context, id topology.ShardID, _ uint64) (files []copies.File, _ error) {
	if s.Log == nil {
		return nil, errors.New("it is down")
	} else if id != topology.Shards(1)[0] {
		return nil, nil
	}
	prev := copies.HeadOf(shardlog.Root)
	for _, e := range s.Log {
		end := copies.HeadOf(e.Place())
		files, prev = append(files, copies.File{Name: fmt.Sprint(e.Index), Prev: prev, End: end, Content: piece{e, slices.Contains(s.Rotted, e.Index)}}), end
	}
	return files, nil
}

type piece struct {
	entry  shardlog.Entry
	rotted bool
}

var errRotted = errors.New("it is damaged")

func (p piece) Each(_ context.Context, visit func(shardlog.Entry) error) error {
	if p.rotted {
		return errRotted
	}
	return visit(p.entry)
}

func (p piece) Entries(context.Context, uint64, uint64) ([]shardlog.Entry, error) {
	if p.rotted {
		return nil, errRotted
	}
	return []shardlog.Entry{p.entry}, nil
}
