package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Borrow has EachEntry take from the other region's store whatever this one has lost or spoiled.
//
// A volume has the same entries in both. But each region cuts its own pieces, so one of those cannot stand in for another.
// Each shard therefore ends at the further of its two receipts to which sound pieces lead.
func (c *Contents) Borrow(ctx context.Context, from Store) (err error) {
	lender := &Contents{store: from}
	if lender.folder, err = findCluster(ctx, from); err != nil {
		return err
	}
	c.lender = lender
	theirs := c.Receipts
	if found, err := Inspect(ctx, from); err == nil { // Without receipts its volumes are still of use.
		ours, other := c.Receipts[0], found.Receipts[0]
		if ours.Cluster != other.Cluster {
			return fmt.Errorf("it is of cluster %s, and the first of %s", other.Cluster, ours.Cluster)
		} else if ours.generation().Generation == other.generation().Generation && ours.Shards == other.Shards {
			theirs = found.Receipts
		}
	}
	for slot, id := range c.shards() {
		both := []Receipt{c.Receipts[slot], theirs[slot]}
		var reached []Receipt
		for _, r := range both {
			if ok, err := c.reaches(ctx, id, r); err != nil {
				return err
			} else if ok {
				reached = append(reached, r)
			}
		}
		if len(reached) > 0 { // Otherwise EachEntry will say what is missing.
			c.Receipts[slot] = further(reached[0], reached[len(reached)-1])
		}
	}
	return nil
}

// reaches reads the pieces that lead to a receipt, and reports whether the sound ones and the listed volumes are enough.
func (c *Contents) reaches(ctx context.Context, id topology.ShardID, r Receipt) (bool, error) {
	all, err := c.list(ctx, id, r)
	if err != nil {
		return false, err
	}
	var sound []file
	for _, f := range all {
		if f.kind == "piece" {
			err = fetch(ctx, c.storeOf(f), f, func([]byte) {})
		}
		if err == nil {
			sound = append(sound, f)
		} else if !errors.Is(err, ErrDamaged) {
			return false, err
		}
		err = nil
	}
	_, gapEnd := routes(sound, r)
	return gapEnd == 0, nil
}

// list returns the files that may lead to a receipt, in the order in which they begin.
func (c *Contents) list(ctx context.Context, id topology.ShardID, r Receipt) (all []file, _ error) {
	for _, from := range []*Contents{c.lender, c} { // The last of those that begin together is tried first.
		if from == nil {
			continue
		}
		for _, folder := range []string{piecesFolder(from.folder, id, r.Boundary), volumesFolder(from.folder, id)} {
			listed, err := listFiles(ctx, from.store, folder, 0)
			if err != nil {
				return nil, err
			}
			for _, f := range listed {
				f.borrowed = from != c
				all = append(all, f)
			}
		}
	}
	slices.SortStableFunc(all, byStart)
	return all, nil
}

func (c *Contents) storeOf(f file) Store {
	if f.borrowed {
		return c.lender.store
	}
	return c.store
}
