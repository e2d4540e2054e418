package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	// patience is how long a replica that is not the first lets the store stand still before it uploads.
	patience = 3 * Interval
	// S3 lists onePage of files in a request, and charges for each. So a folder is listed whole
	// only after restPerPage for each full page that it has. In between, only its end is.
	onePage, restPerPage = 1000, time.Minute
	// turnBytes is how much of one shard's volumes is uploaded before the next shard has its turn.
	turnBytes = 256 << 20
	maxGoals  = 8
)

// holding is what a store has of one shard, set against the node's own replica.
type holding struct {
	*Archiver
	id    topology.ShardID
	votes bool // Otherwise the replica only looks after the volumes of its stubs.
	// reported is also true of a voter that has no horizon yet. A mend before a salvage must hear what that one's store lacks.
	reported bool

	own             map[volume.Name]ownVolume // Each footer is read once.
	volumes, pieces listing
	spoiled         map[string]bool // The paths of listed files that do not read back.
	notRecalledAt   map[volume.Name]time.Time

	inSight bool          // The store's volumes have been listed in this round.
	lost    []volume.Name // See ShardStatus. It is replaced, and never changed.

	// What the last survey found, of the log up to surveyed.
	surveyed            uint64
	lacking             []ownVolume
	boundary            uint64         // The store has every volume up to this entry,
	reach               shardlog.Place // and every entry up to here.
	bytes, lackingBytes int64
	evictedBytes        int64

	helpedAt time.Time // When the store last lacked nothing, or had grown by another replica's work.
	goals    []goal    // Those that the store has yet to reach, oldest first.
	receipt  Receipt   // The last that was written, while it is still true.
	// receiptPath is where that goes, once it is known to replace no receipt of another log. parted is the first that it would have.
	receiptPath, parted string
	receipts            int            // How many have been written, and read back.
	unreadSince         map[string]int // That count, when each receipt that cannot be read first failed.
	// successor is the path of a later generation's receipt. newest is the last generation that was found to have none.
	successor, newest string
}

type ownVolume struct {
	name volume.Name
	span
	last   shardlog.Place
	size   int64
	newest schema.Micros
}

// goal says that a store which has the log up to an entry is whole through a time.
type goal struct {
	index uint64
	at    time.Time
}

// listing is the files of one folder, in the order in which they begin.
type listing struct {
	folder  string
	files   []file
	wholeAt time.Time
	doubted bool // The next listing must be whole.
}

func (l *listing) isDueWhole(now time.Time) bool {
	fullPages := len(l.files) / onePage
	return l.doubted || fullPages == 0 || now.Sub(l.wholeAt) >= time.Duration(fullPages)*restPerPage
}

func newHolding(a *Archiver, id topology.ShardID) *holding {
	return &holding{
		Archiver: a, id: id, own: map[volume.Name]ownVolume{}, spoiled: map[string]bool{},
		unreadSince: map[string]int{}, notRecalledAt: map[volume.Name]time.Time{},
		volumes: listing{folder: volumesFolder(a.Cluster, id)}, reach: shardlog.Root, helpedAt: a.Now(),
	}
}

func (h *holding) takeRole(voters []Replica) {
	i := slices.IndexFunc(voters, func(r Replica) bool { return r.Shard == h.id })
	h.reported = i >= 0
	h.votes = h.reported && voters[i].Horizon > 0
}

func (h *holding) shardStatus() ShardStatus {
	return ShardStatus{
		Shard: h.id, Entries: h.reach.Index, Through: h.receipt.Through, ListedAt: h.volumes.wholeAt,
		Bytes: h.bytes, LackingBytes: h.lackingBytes, EvictedBytes: h.evictedBytes, Lost: h.lost, Parted: cmp.Or(h.parted, h.successor),
	}
}

// aimAt keeps the oldest goals, so that a store which is always somewhat behind still reaches some.
func (h *holding) aimAt(g goal) { h.goals = append(h.goals[:min(len(h.goals), maxGoals-1)], g) }

// attend is one shard's part of a round.
func (h *holding) attend(ctx context.Context, r Replica, lineage []generation.Summary) (more bool, err error) {
	more, err = h.supply(ctx, r)
	if h.votes && !errors.Is(err, context.DeadlineExceeded) { // A store that takes no upload may still show that the ledger has gone back.
		err = cmp.Or(err, h.placeReceipt(ctx, r.Horizon, lineage[len(lineage)-1].Generation))
	}
	if h.votes && !errors.Is(err, context.DeadlineExceeded) {
		err = cmp.Or(err, h.lookForSuccessors(ctx, r.Horizon, lineage))
	}
	if err == nil && h.votes {
		err = h.acknowledge(ctx, r.Inherited, lineage)
	}
	if err != nil && !errors.Is(err, errNotRecalled) && !errors.Is(err, ledger.ErrMending) {
		return false, err
	}
	untidy, failure := h.tidy(ctx, r.Horizon)
	return more || untidy, cmp.Or(err, failure)
}

// supply uploads the oldest of what the store lacks, if that is this replica's job.
func (h *holding) supply(ctx context.Context, r Replica) (more bool, err error) {
	before := h.extent()
	if err := h.survey(ctx, r.Horizon); err != nil {
		return false, err
	}
	if h.has(r.Horizon) || h.extent().beyond(before) {
		h.helpedAt = h.Now()
	}
	// The first replica may not learn of a spoiled file for weeks, so the one that has found it goes ahead.
	foundDamage := before.beyond(h.extent()) && len(h.spoiled) > 0
	if itsJob := r.First || foundDamage || h.Now().Sub(h.helpedAt) >= patience; !itsJob || h.has(r.Horizon) {
		return false, nil
	}
	before = h.extent()
	if err = h.uploadSome(ctx, r.Horizon); err == nil && !h.extent().beyond(before) {
		err = damaged("it does not list what it was just given")
	}
	return !h.has(r.Horizon), err
}

func (h *holding) has(horizon uint64) bool { return len(h.lacking) == 0 && h.reach.Index >= horizon }

// extent is how far a store's volumes go, and then its pieces. A new volume is progress, although the pieces begin again after it.
type extent struct{ boundary, reach uint64 }

func (h *holding) extent() extent { return extent{h.boundary, h.reach.Index} }

func (e extent) beyond(other extent) bool {
	return cmp.Or(cmp.Compare(e.boundary, other.boundary), cmp.Compare(e.reach, other.reach)) > 0
}

// uploadSome sends volumes, and once none is lacking, a piece.
func (h *holding) uploadSome(ctx context.Context, horizon uint64) error {
	if len(h.lacking) > 0 {
		if err := h.uploadLacking(ctx); err != nil {
			return err
		}
		if err := h.survey(ctx, horizon); err != nil || len(h.lacking) > 0 || h.has(horizon) {
			return err
		}
	}
	if err := h.uploadPiece(ctx, horizon); err != nil {
		return err
	}
	return h.survey(ctx, horizon)
}

// survey lists the store, and finds how far it has this replica's log. A file counts only by its hashes,
// so one of a history that a salvage gave up is passed over.
func (h *holding) survey(ctx context.Context, horizon uint64) error {
	own, err := h.ownVolumes(horizon)
	if err = cmp.Or(h.refresh(ctx, &h.volumes, h.boundary), err); err != nil { // tidy needs the listing in any case.
		return err
	}
	held, reach, bytes := h.heldVolumes(), shardlog.Root, int64(0)
	h.lacking, h.lackingBytes, h.evictedBytes = nil, 0, 0
	for _, v := range own {
		if v.name.Stub {
			h.evictedBytes += v.size
		}
		if f, ok := held[v.span]; !ok {
			h.lacking, h.lackingBytes = append(h.lacking, v), h.lackingBytes+v.size
		} else if len(h.lacking) == 0 {
			reach, bytes = v.last, bytes+f.size
		}
	}
	h.surveyed = horizon
	h.reportListing(own)
	boundary, inPieces := reach.Index, int64(0)
	if reach, inPieces, err = h.followPieces(ctx, reach, horizon); err != nil {
		return err
	}
	h.boundary, h.reach, h.bytes = boundary, reach, bytes+inPieces
	if promised := (extent{h.receipt.Boundary, h.receipt.End.Index}); promised.beyond(h.extent()) {
		h.receipt = Receipt{}
	}
	return nil
}

func (h *holding) heldVolumes() map[span]file {
	held := map[span]file{}
	for _, f := range h.sound(h.volumes) {
		held[f.span] = f
	}
	return held
}

// followPieces returns the furthest place of this replica's log to which pieces lead from a boundary, and their size.
func (h *holding) followPieces(ctx context.Context, boundary shardlog.Place, horizon uint64) (shardlog.Place, int64, error) {
	if folder := piecesFolder(h.Cluster, h.id, boundary.Index); folder != h.pieces.folder {
		h.pieces = listing{folder: folder}
	}
	if err := h.refresh(ctx, &h.pieces, h.reach.Index); err != nil {
		return boundary, 0, err
	}
	bytesTo := map[head]int64{headOf(boundary): 0}
	var ends []head
	for _, f := range h.sound(h.pieces) {
		if bytes, reached := bytesTo[f.prev]; reached && f.end.index <= horizon {
			bytesTo[f.end], ends = bytes+f.size, append(ends, f.end)
		}
	}
	slices.SortStableFunc(ends, func(a, b head) int { return cmp.Compare(b.index, a.index) })
	for _, end := range ends {
		entries, err := h.Disk.Entries(h.id, end.index, end.index+1, 0)
		if errors.Is(err, shardlog.ErrArchived) {
			continue // The store has lost the volume that took the place of these pieces.
		} else if err != nil {
			return boundary, 0, err
		} else if place := entries[0].Place(); headOf(place) == end {
			return place, bytesTo[end], nil
		}
	}
	return boundary, 0, nil
}

func (h *holding) sound(l listing) []file {
	if len(h.spoiled) == 0 {
		return l.files
	}
	return slices.DeleteFunc(slices.Clone(l.files), func(f file) bool { return h.spoiled[f.path()] })
}

// refresh lists a folder again, at least from an entry on.
func (h *holding) refresh(ctx context.Context, l *listing, from uint64) error {
	now := h.Now()
	if l.isDueWhole(now) {
		from = 0
	} else { // A store that has been rolled back lacks the newest file that it had.
		from = min(from, l.files[len(l.files)-1].prev.index)
	}
	listed, err := listFiles(ctx, h.Store, l.folder, from)
	if err != nil {
		return err
	} else if from == 0 {
		l.wholeAt, l.doubted = now, false
	}
	kept, _ := slices.BinarySearchFunc(l.files, from, func(f file, from uint64) int { return cmp.Compare(f.prev.index, from) })
	sizes := map[[32]byte]int64{}
	for _, f := range listed {
		sizes[f.sum] = f.size
	}
	for _, f := range l.files[kept:] {
		switch size, present := sizes[f.sum]; {
		case !present && f.kind == "volume": // An operator may let pieces expire.
			h.noteDamage(f, damaged("%s is missing", f.path()))
			fallthrough
		case !present:
			delete(h.spoiled, f.path())
		case size < f.size:
			h.scrubber.suspect(h.id, f)
		}
	}
	l.files = append(l.files[:kept], listed...)
	if from > 0 && l.doubted {
		return h.refresh(ctx, l, 0)
	}
	return nil
}

func (h *holding) noteDamage(f file, what error) {
	h.spoiled[f.path()] = true
	h.volumes.doubted = true // It may not be the only one.
	h.counts.DamagedFiles++
	h.Log.Warn("a file in the store is damaged, and will be uploaded again", "err", what)
}

func (h *holding) ownVolumes(horizon uint64) (list []ownVolume, _ error) {
	names, err := h.Disk.Volumes(h.id)
	for _, name := range names {
		if name.Last > horizon {
			break
		}
		v, known := h.own[name.AsStub(false)]
		if !known {
			summary, size, err := h.Disk.Describe(h.id, name)
			if err != nil {
				return list, fmt.Errorf("the node's own %v: %w", name, err)
			}
			v = ownVolume{span: spanOf(summary), last: summary.End, size: size, newest: summary.Newest}
			h.own[name.AsStub(false)] = v
		}
		v.name = name
		list = append(list, v)
	}
	return list, err
}
