package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// maxParted is how many receipts of lost logs a node passes over, for one shard.
const maxParted = 16

// acknowledge writes a receipt, with the time of the newest goal that the store has reached. Before it has
// reached any there is nothing to say, and the receipt from the node's last boot stays.
func (h *holding) acknowledge(ctx context.Context, lineage []generation.Summary) error {
	r := Receipt{Cluster: h.Cluster, Shards: h.Shards, Shard: volume.Folder(h.id), By: h.Self.String(), End: h.reach, Boundary: h.boundary, Through: h.receipt.Through, Lineage: lineage}
	rest := h.goals
	for ; len(rest) > 0 && rest[0].index <= r.End.Index; rest = rest[1:] {
		r.Through = rest[0].at.UTC()
	}
	if r.Through.IsZero() || r.End.Index < h.receipt.End.Index {
		return nil
	}
	followsOurLast := len(h.receipt.Lineage) == len(lineage) && h.parted == ""
	if !followsOurLast {
		if err := h.placeReceipt(ctx, r); err != nil {
			return err
		}
	}
	if err := writeNote(ctx, h.Store, h.receiptPath, r); err != nil {
		return err
	}
	var stored Receipt
	if err := readNote(ctx, h.Store, h.receiptPath, &stored); err != nil {
		return err
	} else if stored.End != r.End || !stored.Through.Equal(r.Through) {
		return damaged("%s is not what it was just given", h.receiptPath)
	}
	h.receipt, h.goals = r, rest
	return nil
}

// placeReceipt finds a name under which a receipt replaces only what it includes. If every disk has been put back to
// a snapshot, the receipt from before is the only proof that the ledger once had more.
func (h *holding) placeReceipt(ctx context.Context, r Receipt) error {
	var parted string
	for number := range maxParted {
		name := path.Join(h.Cluster, receiptsFolder, receiptName(h.id, r.generation().Generation, h.Self, number))
		var old Receipt
		flaw, err := h.examine(ctx, func() error { return readNote(ctx, h.Store, name, &old) })
		free := flaw != nil
		if err == nil && !free {
			free, err = h.includes(old.End)
		}
		if err != nil {
			return err
		} else if free {
			h.receiptPath, h.parted = name, parted
			return nil
		}
		if parted = cmp.Or(parted, name); h.parted != parted {
			h.parted = parted
			h.Log.Error("the store has entries that the ledger has lost", "receipt", name, "last_entry", old.End.Index)
		}
	}
	return fmt.Errorf("%s and %d more receipts are of entries that the ledger has lost", parted, maxParted-1)
}

// includes reports whether a place is on the log that the store now has. That has reached a goal, and so has all that was released before.
func (h *holding) includes(p shard.Place) (bool, error) {
	if p.Index == 0 || p.Index >= h.reach.Index {
		return p.Index == 0 || p == h.reach, nil
	}
	entries, err := h.Disk.Entries(h.id, p.Index, p.Index+1, 0)
	if errors.Is(err, shard.ErrArchived) {
		err = h.Library.Use(h.id, p.Index, h.volumeEnd, func(r *volume.Reader) (err error) {
			entries, err = r.Entries(p.Index, p.Index+1, 0)
			return err
		})
	}
	return err == nil && entries[0].Place() == p, err
}

func (h *holding) volumeEnd(index uint64) (shard.Place, bool) {
	for _, v := range h.own {
		if v.last.Index == index {
			return v.last, true
		}
	}
	return shard.Place{}, false
}
