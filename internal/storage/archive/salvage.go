package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// The operator's machine may have neither a store's keys nor its share. So found and salvage read a cluster's folder through a node.

// Serve is a node's side of the steps List and Fetch.
func Serve(ctx context.Context, s Store, cluster string, req generation.Request) (reply generation.Reply, err error) {
	if req.Path != "" && !fs.ValidPath(req.Path) {
		return reply, fmt.Errorf("%q is not within the cluster's folder", req.Path)
	}
	switch name := path.Join(cluster, req.Path); {
	case req.Step == generation.List:
		var objects []Object
		objects, err = s.List(ctx, name, req.After)
		if cutShort := errors.Is(err, context.DeadlineExceeded) && len(objects) > 0; cutShort || len(objects) > generation.MaxListed {
			objects, reply.More, err = objects[:min(len(objects), generation.MaxListed)], true, nil
		}
		for _, o := range objects {
			reply.Files = append(reply.Files, generation.File{Name: o.Name, Size: o.Size, IsFolder: o.IsFolder})
		}
	case req.Step == generation.Fetch && req.HasRange():
		reply.Bytes, err = s.Read(ctx, name, req.Offset, req.Size)
	default:
		err = fmt.Errorf("%q is not a step that this release takes for a store: use the nodes' own release", req.Step)
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return generation.Reply{Store: generation.StoreHangs}, nil
	case minio.ToErrorResponse(err).Code == minio.NoSuchBucket:
		return generation.Reply{Store: generation.StoreDestroyed}, nil
	}
	return reply, err
}

var (
	// ErrNotConfigured is a Remote's error if its node knows of no such store.
	ErrNotConfigured = errors.New("it is not in that node's configuration")
	// ErrDestroyed is a Remote's error if the store is known to hold nothing. A folder that is missing may only be unmounted.
	ErrDestroyed = errors.New("its server says that there is no such bucket")
)

// Remote is the cluster's folder in a region's store, as one node can read it.
type Remote struct {
	Region topology.Site
	Call   func(generation.Request) (generation.Reply, error)
}

func (r Remote) call(req generation.Request) (generation.Reply, error) {
	req.Store = r.Region
	reply, err := r.Call(req)
	switch reply.Store {
	case generation.StoreNotConfigured:
		err = ErrNotConfigured
	case generation.StoreDestroyed:
		err = ErrDestroyed
	case generation.StoreHangs:
		err = fmt.Errorf("the store does not answer: %w", context.DeadlineExceeded)
	}
	return reply, err
}

// List implements Store.
func (r Remote) List(_ context.Context, folder, after string) (list []Object, _ error) {
	for {
		reply, err := r.call(generation.Request{Step: generation.List, Path: folder, After: after})
		for _, f := range reply.Files {
			list, after = append(list, Object{Name: f.Name, Size: f.Size, IsFolder: f.IsFolder}), f.Name
		}
		if err != nil || !reply.More {
			return list, err
		}
	}
}

// Read implements Store, but its error for a missing file is like any other.
func (r Remote) Read(_ context.Context, name string, offset, size int64) ([]byte, error) {
	return generation.FetchRange(r.call, generation.Request{Path: name}, offset, size)
}

// Write implements Store, and always fails.
func (Remote) Write(context.Context, string, Content) error { return errors.ErrUnsupported }

// Whose says which region a cluster's folder belongs to, or zero if no file does. The id tells it from another of that region, unless it is empty.
func Whose(ctx context.Context, s Store, folder string) (_ topology.Site, id string, _ error) {
	receipts, err := s.List(ctx, path.Join(folder, receiptsFolder), "")
	if err != nil {
		return 0, "", err
	}
	if found, err := readIdentity(ctx, s, folder); err == nil {
		region, err := topology.ParseSite(found.Region)
		return region, found.ID, err
	}
	for _, o := range receipts {
		if parts := strings.Split(o.Name, "."); len(parts) > 3 {
			if by, err := topology.ParseNode(parts[2]); err == nil {
				return by.Site(), "", nil
			}
		}
	}
	return 0, "", nil
}

// ranges reads parts of a stored file.
type ranges struct {
	ctx   context.Context
	store Store
	name  string
}

func (r ranges) ReadAt(p []byte, offset int64) (int, error) {
	part, err := r.store.Read(r.ctx, r.name, offset, int64(len(p)))
	if err == nil && len(part) < len(p) {
		err = io.EOF
	}
	return copy(p, part), err
}
