package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Contents is the ledger that a store's receipts promise. It needs no cluster.
type Contents struct {
	// Receipts has the furthest of each shard, in the order of topology.Shards. All are of the store's newest generation.
	Receipts []Receipt

	store   Store
	folder  string           // The cluster's.
	fetched map[string]error // By path.
	flaws   []error          // Of the identity and the receipts.
	lender  *Contents        // See Borrow.
}

// Inspect reads the receipts of the one cluster in a store. The store may also be a cluster's own folder.
func Inspect(ctx context.Context, s Store) (_ *Contents, err error) {
	c := &Contents{store: s, fetched: map[string]error{}}
	if c.folder, err = findCluster(ctx, s); err != nil {
		return nil, err
	}
	if _, err := readIdentity(ctx, s, c.folder); errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		c.flaws = append(c.flaws, err)
	} else if err != nil {
		return nil, err
	}
	all, err := c.readReceipts(ctx)
	if err != nil {
		return nil, err
	}
	newest, err := all.newestGeneration()
	if err != nil {
		return nil, err
	}
	shards := 1
	for _, r := range all[newest] {
		shards = r.Shards
	}
	for _, id := range topology.Shards(shards) {
		r, ok := all[newest][volume.Folder(id)]
		if !ok {
			return nil, errors.Join(append(c.flaws, fmt.Errorf("the store has no receipt for shard %v in generation %s: wait until homeward status says that it is whole", id, newest))...)
		}
		c.Receipts = append(c.Receipts, r)
	}
	return c, nil
}

func findCluster(ctx context.Context, s Store) (string, error) {
	top, err := s.List(ctx, "", "")
	if err != nil {
		return "", err
	}
	var clusters []string
	for _, o := range append(top, Object{IsFolder: true}) {
		if !o.IsFolder {
			continue
		}
		receipts, err := s.List(ctx, path.Join(o.Name, receiptsFolder), "")
		if err != nil && !errors.Is(err, fs.ErrPermission) { // Such as that of lost+found.
			return "", err
		} else if len(receipts) > 0 {
			clusters = append(clusters, o.Name)
		}
	}
	switch len(clusters) {
	case 0:
		return "", errors.New("found no cluster's archive there: give a URL from homeward.toml, as a user who may read it, once homeward status says that the store is whole")
	case 1:
		return clusters[0], nil
	}
	return "", fmt.Errorf("the store holds the clusters %s: add one of those to the URL's path", strings.Join(clusters, ", "))
}

// receipts are the furthest, by generation and then by shard, as their names spell those.
type receipts map[string]map[string]Receipt

// readReceipts counts a generation even if its receipts are damaged, so that the one before it is never taken for the newest.
func (c *Contents) readReceipts(ctx context.Context) (receipts, error) {
	folder, all := path.Join(c.folder, receiptsFolder), receipts{}
	objects, err := c.store.List(ctx, folder, "")
	for _, o := range objects {
		parts := strings.Split(o.Name, ".")
		if len(parts) != 4 || parts[3] != "json" {
			continue
		}
		id, g := parts[0], parts[1]
		if all[g] == nil {
			all[g] = map[string]Receipt{}
		}
		var r Receipt
		switch err := readNote(ctx, c.store, path.Join(folder, o.Name), &r); {
		case errors.Is(err, ErrDamaged):
			c.flaws = append(c.flaws, err)
		case err != nil:
			return nil, err
		case r.Shard != id || len(r.Lineage) == 0 || r.generation().Generation.String() != g || r.Shards < 1 || r.Shards > topology.MaxNumber+1:
			c.flaws = append(c.flaws, damaged("%s is not the receipt that its name says", o.Name))
		default:
			all[g][id] = further(r, all[g][id])
		}
	}
	return all, err
}

// further joins two receipts of one log. The longer holds all that the shorter does, and so is whole through the time of either.
func further(a, b Receipt) Receipt {
	if b.End.Index > a.End.Index || b.End.Index == a.End.Index && b.Boundary > a.Boundary {
		a, b = b, a
	}
	if b.Through.After(a.Through) {
		a.Through = b.Through
	}
	return a
}

// newestGeneration goes by descent, and not by any clock.
func (all receipts) newestGeneration() (string, error) {
	childless := maps.Clone(all)
	for _, shards := range all {
		for _, r := range shards {
			for _, g := range r.Lineage[:len(r.Lineage)-1] {
				delete(childless, g.Generation.String())
			}
		}
	}
	names := slices.Sorted(maps.Keys(childless))
	if len(names) != 1 {
		return "", fmt.Errorf("the store has receipts of the generations %v, and none comes down from all the others: remove the receipts of those that were given up", names)
	}
	return names[0], nil
}

// Through returns the time before which every record that was acknowledged is in the store.
func (c *Contents) Through() time.Time {
	return slices.MinFunc(c.Receipts, func(a, b Receipt) int { return a.Through.Compare(b.Through) }).Through
}

func (c *Contents) shards() []topology.ShardID { return topology.Shards(len(c.Receipts) / 2) }

// EachEntry visits every shard's log, from its start to its receipt. It holds one file in memory, and visit must keep none of it.
func (c *Contents) EachEntry(ctx context.Context, visit func(slot int, e shard.Entry) error) error {
	for slot, id := range c.shards() {
		r := c.Receipts[slot]
		all, err := c.list(ctx, id, r)
		if err != nil {
			return err
		}
		onward, gapEnd := routes(all, r)
		if gapEnd > 0 {
			return damaged("the file with entry %d of shard %v is missing", gapEnd, id)
		}
		for at := headOf(shard.Root); at != headOf(r.End); {
			visitNew := func(e shard.Entry) error {
				if e.Index <= at.index {
					return nil
				}
				return visit(slot, e)
			}
			if at, err = c.readOneOf(ctx, id, waysOn(onward, at), visitNew); err != nil {
				return err
			}
		}
	}
	return nil
}

// routes works back from a receipt's end, and returns the files that lead towards it from each place. So those of
// any other history are left out. Unless they go back to the start of the log, it also returns where they stop.
func routes(all []file, r Receipt) (onward map[head][]file, gapEnd uint64) {
	onward, gapEnd = map[head][]file{}, r.End.Index
	for _, f := range slices.Backward(all) {
		if f.end == headOf(r.End) || onward[f.end] != nil {
			onward[f.prev], gapEnd = append(onward[f.prev], f), f.prev.index
		}
	}
	return onward, gapEnd
}

// waysOn yields the files that begin at a place, and then those that pass over it. Two replicas may have cut their
// pieces differently, and they do not repair a spoiled one whose entries are in another.
func waysOn(onward map[head][]file, at head) iter.Seq[file] {
	return func(yield func(file) bool) {
		for _, f := range onward[at] {
			if !yield(f) {
				return
			}
		}
		all := slices.Concat(slices.Collect(maps.Values(onward))...)
		slices.SortFunc(all, func(a, b file) int { return bytes.Compare(a.sum[:], b.sum[:]) }) // So that a seed replays.
		for _, f := range all {
			if passesOver := f.prev.index < at.index && at.index < f.end.index; passesOver && !yield(f) {
				return
			}
		}
	}
}

// readOneOf visits the entries of the first sound file, and returns where that ends.
func (c *Contents) readOneOf(ctx context.Context, id topology.ShardID, choices iter.Seq[file], visit func(shard.Entry) error) (head, error) {
	err := damaged("the files of shard %v do not begin where a log does", id)
	for f := range choices {
		content := make([]byte, 0, min(f.size, volume.DefaultBytes))
		err = fetch(ctx, c.storeOf(f), f, func(part []byte) { content = append(content, part...) })
		if c.fetched[f.path()] = err; errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			break
		}
		f.size = int64(len(content))
		r, err := openVolume(bytes.NewReader(content), id, f)
		if err == nil {
			err = r.Prove(visit).Run()
		}
		if errors.Is(err, volume.ErrCorrupt) {
			err = damaged("%s: %v", f.path(), err)
		}
		return f.end, err
	}
	return head{}, err
}

// Flaws follows EachEntry, and returns the damage that it did without. It reads the volumes that were not needed.
func (c *Contents) Flaws(ctx context.Context) ([]error, error) {
	for _, id := range c.shards() {
		volumes, err := listFiles(ctx, c.store, volumesFolder(c.folder, id), 0)
		if err != nil {
			return nil, err
		}
		for _, f := range volumes {
			if _, done := c.fetched[f.path()]; done {
				continue
			}
			err := fetch(ctx, c.store, f, func([]byte) {})
			if c.fetched[f.path()] = err; err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
		c.forgetReplaced(volumes)
	}
	flaws := slices.DeleteFunc(slices.Collect(maps.Values(c.fetched)), func(err error) bool { return err == nil })
	slices.SortFunc(flaws, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return append(flaws, c.flaws...), nil
}

// forgetReplaced passes over each damaged volume that has been repaired under another name. A later release may compress the
// same entries into other bytes. Nodes never delete, so the file that those replace would otherwise be a flaw for ever.
func (c *Contents) forgetReplaced(volumes []file) {
	sound := map[span]bool{}
	for _, f := range volumes {
		sound[f.span] = sound[f.span] || c.fetched[f.path()] == nil
	}
	for _, f := range volumes {
		if sound[f.span] {
			c.fetched[f.path()] = nil
		}
	}
}
