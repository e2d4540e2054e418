package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// maxParted is how many receipts of lost logs a node passes over, for one shard.
const maxParted = 16

// acknowledge writes a receipt, with the time of the newest goal that the store has reached. Before it has
// reached any there is nothing to say, and the receipt from the node's last boot stays.
func (h *holding) acknowledge(ctx context.Context, inherited shardlog.Place, lineage []generation.Summary) error {
	r := Receipt{Cluster: h.Cluster, Shards: h.Shards, Shard: volume.Folder(h.id), By: h.Self.String(), End: h.reach, Inherited: inherited, Boundary: h.boundary, Through: h.receipt.Through, Lineage: lineage}
	rest := h.goals
	for ; len(rest) > 0 && rest[0].index <= r.End.Index; rest = rest[1:] {
		r.Through = rest[0].at.UTC()
	}
	if r.Through.IsZero() || r.End.Index < h.receipt.End.Index || h.receiptPath == "" {
		return nil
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
	h.receipt, h.goals, h.receipts = r, rest, h.receipts+1
	return nil
}

// placeReceipt finds a name under which a receipt replaces only what the log includes. If every disk has been put back to
// a snapshot, the receipt from before is the only proof that the ledger once had more.
func (h *holding) placeReceipt(ctx context.Context, horizon uint64, g topology.Generation) error {
	nameOf := func(number int) string {
		return path.Join(h.Cluster, receiptsFolder, receiptName(h.id, g, h.Self, number))
	}
	if h.receiptPath == nameOf(0) {
		return nil
	}
	h.receiptPath = ""
	if hasAllThatWasReleased := len(h.goals) > 0 && h.goals[0].index <= horizon; !hasAllThatWasReleased {
		return nil
	}
	var parted string
	for number := range maxParted {
		name := nameOf(number)
		var old Receipt
		flaw, err := h.examine(ctx, func() error { return readNote(ctx, h.Store, name, &old) })
		free := errors.Is(flaw, fs.ErrNotExist)
		if err == nil && flaw == nil {
			delete(h.unreadSince, name)
			free, err = h.includes(old.End, horizon)
		} else if err == nil && !free {
			free = h.isPastReading(ctx, name)
		}
		if err != nil {
			return err
		} else if free {
			delete(h.unreadSince, name)
			h.receiptPath, h.parted = name, parted
			return nil
		}
		if flaw == nil && parted == "" {
			if parted = name; h.parted != name {
				h.parted = name
				h.Log.Error("the store has entries that the ledger has lost", "receipt", name, "last_entry", old.End.Index)
			}
		}
	}
	return fmt.Errorf("%s and %d more receipts cannot be read, or are of entries that the ledger has lost", nameOf(0), maxParted-1)
}

// lookForSuccessors finds a receipt, for entries that the log lacks, of a generation that comes down from the log's.
// There is one if the cluster has gone back to its disks from before a salvage.
func (h *holding) lookForSuccessors(ctx context.Context, horizon uint64, lineage []generation.Summary) error {
	own, folder := lineage[len(lineage)-1].Generation, path.Join(h.Cluster, receiptsFolder)
	if h.newest == own.String() {
		return nil
	}
	objects, err := h.Store.List(ctx, folder, "")
	if err != nil {
		return fmt.Errorf("list %s: %w", folder, err)
	}
	readAll := true
	for _, o := range objects {
		rest, ofShard := strings.CutPrefix(o.Name, volume.Folder(h.id)+".")
		isItsGeneration := func(g generation.Summary) bool { return strings.HasPrefix(rest, g.Generation.String()+".") }
		if !ofShard || path.Ext(rest) != ".json" || slices.ContainsFunc(lineage, isItsGeneration) {
			continue
		}
		var r Receipt
		name := path.Join(folder, o.Name)
		flaw, err := h.examine(ctx, func() error { return readNote(ctx, h.Store, name, &r) })
		if err != nil {
			return err
		}
		readAll = readAll && flaw == nil
		if flaw != nil || !slices.ContainsFunc(r.Lineage, func(g generation.Summary) bool { return g.Generation == own }) {
			continue
		}
		if included, err := h.includes(r.End, horizon); err != nil {
			return err
		} else if !included {
			if h.successor != name {
				h.Log.Error("the store has entries of a later generation, which the ledger lacks", "receipt", name, "last_entry", r.End.Index)
			}
			h.successor = name
			return nil
		}
	}
	if readAll {
		h.successor, h.newest = "", own.String()
	}
	return nil
}

// isPastReading follows a failed read of a receipt. A store that is only busy must not get it replaced. So it must have
// the wrong bytes again, or have gone on failing while the node wrote and read back two of its own beside it.
func (h *holding) isPastReading(ctx context.Context, name string) bool {
	if _, known := h.unreadSince[name]; !known {
		h.unreadSince[name] = h.receipts
	}
	return h.receipts >= h.unreadSince[name]+2 || errors.Is(readNote(ctx, h.Store, name, &Receipt{}), ErrDamaged)
}

// includes reports whether a place is on the log, up to its horizon.
func (h *holding) includes(p shardlog.Place, horizon uint64) (bool, error) {
	if p.Index == 0 || p.Index > horizon {
		return p.Index == 0, nil
	}
	entries, err := h.Disk.Entries(h.id, p.Index, p.Index+1, 0)
	if errors.Is(err, shardlog.ErrArchived) {
		err = h.Library.Use(h.id, p.Index, h.volumeEnd, func(r *volume.Reader) (err error) {
			entries, err = r.Entries(p.Index, p.Index+1, 0)
			return err
		})
	}
	return err == nil && entries[0].Place() == p, err
}

func (h *holding) volumeEnd(index uint64) (shardlog.Place, bool) {
	for _, v := range h.own {
		if v.last.Index == index {
			return v.last, true
		}
	}
	return shardlog.Place{}, false
}
