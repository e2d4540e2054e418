package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Contents is what a store holds of one cluster. It needs no cluster, and is for one goroutine.
type Contents struct {
	copies.Source

	store      Store
	folder     string                      // The cluster's.
	boundaries map[topology.ShardID]uint64 // The last entry that some receipt says is in a volume.
	fetched    map[string]error            // By path.
	flaws      []error                     // Of the identity and the receipts.

	small      map[string][]byte // Sound files, by path.
	smallBytes int
}

const (
	// A file of up to maxSmallBytes is fetched once, until such files come to maxKeptBytes. A salvage
	// reads its last few pieces several times, and each part of a file would take three requests.
	maxSmallBytes, maxKeptBytes = 256 << 10, 32 << 20
	// foldersBack is how many folders of pieces are listed, of those that begin by the entry that is wanted. Older ones only
	// repeat the volumes, and may have millions of files. The last piece of one may reach into the next.
	foldersBack = 2
)

// Inspect reads the receipts of the one cluster in a store. The store may also be a cluster's own folder.
func Inspect(ctx context.Context, name string, s Store) (*Contents, error) {
	folder, err := findCluster(ctx, s)
	if err != nil {
		return nil, err
	}
	return InspectFolder(ctx, name, s, folder)
}

// InspectFolder is Inspect for one who knows the cluster's folder. That may be empty.
func InspectFolder(ctx context.Context, name string, s Store, folder string) (*Contents, error) {
	c := &Contents{store: &impatient{Store: s}, folder: folder, boundaries: map[topology.ShardID]uint64{}, fetched: map[string]error{}, small: map[string][]byte{}}
	c.Source = copies.Source{Name: name, Unread: map[string]error{}, List: c.list, LooseEnds: c.looseEnds}
	switch id, err := readIdentity(ctx, c.store, folder); {
	case err == nil:
		c.Cluster, c.ShardsPerHome = id.Cluster, id.Shards
		c.Region, _ = topology.ParseSite(id.Region)
	case id.Format > formatVersion:
		return nil, err
	default:
		c.flaws = append(c.flaws, err)
	}
	return c, c.readReceipts(ctx)
}

func findCluster(ctx context.Context, s Store) (string, error) {
	if own, err := HoldsLedger(ctx, s, ""); own || err != nil {
		return "", err
	}
	top, err := s.List(ctx, "", "")
	if err != nil {
		return "", err
	}
	var clusters []string
	for _, o := range top {
		if !o.IsFolder || o.Name == "lost+found" {
			continue
		}
		if holds, err := HoldsLedger(ctx, s, o.Name); err != nil {
			return "", fmt.Errorf("cannot tell whether the folder %s holds a cluster (%w): run this as a user who may read it, or add the cluster's id to the URL's path", o.Name, err)
		} else if holds {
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

// HoldsLedger reports whether nodes that had a ledger have ever written to a cluster's folder.
func HoldsLedger(ctx context.Context, s Store, folder string) (bool, error) {
	objects, err := s.List(ctx, folder, "")
	return slices.ContainsFunc(objects, func(o Object) bool {
		return o.IsFolder && (o.Name == receiptsFolder || o.Name == "volumes" || o.Name == "pieces")
	}), err
}

// readReceipts notes a generation even if its receipts cannot be read, so that the one before it is never taken for the newest.
func (c *Contents) readReceipts(ctx context.Context) error {
	folder := path.Join(c.folder, receiptsFolder)
	objects, err := c.store.List(ctx, folder, "")
	if err != nil {
		return fmt.Errorf("list %s: %w", folder, err)
	}
	for _, o := range objects {
		parts := strings.Split(o.Name, ".")
		if len(parts) < 4 || parts[len(parts)-1] != "json" {
			continue
		}
		if err := c.readReceipt(ctx, path.Join(folder, o.Name), parts[0], parts[1], parts[2]); err != nil {
			c.flaws, c.Unread[parts[1]] = append(c.flaws, err), err
		}
	}
	return ctx.Err()
}

func (c *Contents) readReceipt(ctx context.Context, name, shardName, generation, by string) error {
	var r Receipt
	if err := readNote(ctx, c.store, name, &r); err != nil {
		return err
	}
	ids := topology.Shards(min(max(r.Shards, 0), topology.MaxNumber+1))
	slot := slices.IndexFunc(ids, func(id topology.ShardID) bool { return volume.Folder(id) == r.Shard })
	if r.Shard != shardName || cmp.Or(r.By, by) != by || slot < 0 || len(r.Lineage) == 0 || r.generation().Generation.String() != generation {
		return damaged("%s is not the receipt that its name says", path.Base(name))
	}
	c.Cluster, c.ShardsPerHome = r.Cluster, len(ids)/2
	c.Claims = append(c.Claims, copies.Claim{Shard: ids[slot], End: r.End, Through: r.Through, Inherited: r.Inherited, Lineage: r.Lineage})
	c.boundaries[ids[slot]] = max(c.boundaries[ids[slot]], r.Boundary)
	return nil
}

// list takes the pieces first, and the newest of those. Nodes may be writing, and a file that is listed must not begin beyond those listed after it.
func (c *Contents) list(ctx context.Context, id topology.ShardID, from uint64) (all []copies.File, _ error) {
	folders, _, failure := c.foldersOfPieces(ctx, id, from)
	for _, folder := range append(folders, volumesFolder(c.folder, id)) {
		listed, err := listFiles(ctx, c.store, folder, 0)
		all, failure = append(all, c.export(id, listed)...), cmp.Or(failure, err)
	}
	return all, failure
}

// looseEnds holds one folder's names at a time.
func (c *Contents) looseEnds(ctx context.Context, id topology.ShardID, from uint64) (all []copies.File, _ error) {
	_, folders, failure := c.foldersOfPieces(ctx, id, from)
	for _, folder := range folders {
		listed, err := listFiles(ctx, c.store, folder, 0)
		continued := map[head]bool{}
		for _, f := range listed {
			continued[f.prev] = true
		}
		ends := slices.DeleteFunc(listed, func(f file) bool { return continued[f.end] })
		all, failure = append(all, c.export(id, ends)...), cmp.Or(failure, err)
	}
	return all, failure
}

// foldersOfPieces returns those that may add to the volumes after an entry, and the older ones. The newest come first.
func (c *Contents) foldersOfPieces(ctx context.Context, id topology.ShardID, from uint64) (recent, older []string, _ error) {
	parent := path.Dir(piecesFolder(c.folder, id, 0))
	objects, failure := c.store.List(ctx, parent, "")
	if failure != nil {
		failure = fmt.Errorf("list %s: %w", parent, failure)
	}
	back := 0
	for _, o := range slices.Backward(objects) {
		switch boundary, err := strconv.ParseUint(o.Name, 10, 64); {
		case err != nil || !o.IsFolder:
		case back == foldersBack:
			older = append(older, path.Join(parent, o.Name))
		default:
			if recent = append(recent, path.Join(parent, o.Name)); boundary <= from {
				back++
			}
		}
	}
	return recent, older, failure
}

func (c *Contents) export(id topology.ShardID, listed []file) (all []copies.File) {
	for _, f := range listed {
		stored := storedFile{c, f}
		found := copies.Volume(id, f.prev.exported(), f.end.exported(), stored)
		found.Content = storedContent{found.Content, stored}
		all = append(all, found)
	}
	return all
}

func (h head) exported() copies.Head { return copies.Head{Index: h.index, Hash: h.hash} }

// storedContent blames a part that cannot be read on the whole file's failure, if that is known. Every command then says the same of it.
type storedContent struct {
	copies.Content
	file storedFile
}

func (s storedContent) Entries(ctx context.Context, first, last uint64) ([]shardlog.Entry, error) {
	entries, err := s.Content.Entries(ctx, first, last)
	if err != nil {
		return nil, cmp.Or(s.file.in.fetched[s.file.path()], err)
	}
	return entries, nil
}

// storedFile implements copies.Bytes.
type storedFile struct {
	in *Contents
	file
}

func (f storedFile) String() string { return f.path() }
func (f storedFile) Size() int64    { return f.size }

func (f storedFile) Open(ctx context.Context) io.ReaderAt {
	if f.size <= maxSmallBytes && f.in.fetched[f.path()] == nil {
		if content, err := f.All(ctx); err == nil {
			return bytes.NewReader(content)
		}
	}
	return ranges{ctx, f.in.store, f.path()} // Most parts of a damaged file are sound.
}

func (f storedFile) All(ctx context.Context) ([]byte, error) {
	c, name := f.in, f.path()
	if content, kept := c.small[name]; kept {
		return content, nil
	}
	content := make([]byte, 0, min(f.size, volume.DefaultBytes))
	err := fetch(ctx, c.store, f.file, func(part []byte) { content = append(content, part...) })
	if c.fetched[name] = err; err == nil && len(content) <= maxSmallBytes && c.smallBytes < maxKeptBytes {
		c.small[name], c.smallBytes = content, c.smallBytes+len(content)
	}
	return content, err
}

// Damage returns that which has been met so far.
func (c *Contents) Damage() []error {
	flaws := slices.DeleteFunc(slices.Collect(maps.Values(c.fetched)), func(err error) bool { return err == nil })
	slices.SortFunc(flaws, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return append(flaws, c.flaws...)
}

// Flaws follows a reading of the ledger, and returns the damage that it did without. It reads the volumes that were not needed.
func (c *Contents) Flaws(ctx context.Context) (missing []error, _ error) {
	for _, id := range topology.Shards(c.ShardsPerHome) {
		volumes, err := listFiles(ctx, c.store, volumesFolder(c.folder, id), 0)
		if err != nil {
			return nil, err
		}
		var reach uint64
		for _, f := range volumes {
			if _, done := c.fetched[f.path()]; !done {
				c.fetched[f.path()] = fetch(ctx, c.store, f, func([]byte) {})
			}
			if f.prev.index <= reach {
				reach = max(reach, f.end.index)
			}
		}
		if c.forgetReplaced(volumes); reach < c.boundaries[id] { // Pieces have stood in for it, and may expire.
			missing = append(missing, damaged("the volume with entry %d of shard %v is missing", reach+1, id))
		}
	}
	return append(missing, c.Damage()...), ctx.Err()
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

// impatient fails at once when so many calls in a row have timed out. Otherwise a store that hangs would cost a time-out for each of its files.
type impatient struct {
	Store
	timeouts int
	last     error
}

const maxTimeouts = 3

func unlessHung[T any](s *impatient, call func() (T, error)) (result T, _ error) {
	if s.timeouts < maxTimeouts {
		if result, s.last = call(); errors.Is(s.last, context.DeadlineExceeded) {
			s.timeouts++
		} else {
			s.timeouts = 0
		}
	}
	return result, s.last
}

func (s *impatient) List(ctx context.Context, folder, after string) ([]Object, error) {
	return unlessHung(s, func() ([]Object, error) { return s.Store.List(ctx, folder, after) })
}

func (s *impatient) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return unlessHung(s, func() ([]byte, error) { return s.Store.Read(ctx, name, offset, size) })
}
