package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// This file keeps the folder that init made in step with the cluster's members.

var errFolderInDoubt = errors.New("cannot tell whether the folder is this cluster's, so it is unchanged: run this again")

// configuration loads the file that lies beside the cluster.json in use. With --url, the folder
// that happens to be at hand may be another cluster's, and is then refused.
func (f *clusterFlags) configuration(ctx context.Context, o operate.Operator) (dir string, c *config.Config, err error) {
	if f.file != "" {
		dir = filepath.Dir(f.file)
	} else if dir, err = f.folder(); err != nil {
		return "", nil, err
	}
	if dir, err = filepath.Abs(dir); err == nil {
		c, err = config.Load(filepath.Join(dir, bootstrap.ConfigFile))
	}
	if err != nil || len(f.urls) == 0 {
		return dir, c, err
	}
	s, err := o.Take(ctx)
	if err != nil {
		err = fmt.Errorf("%w (%s): %w", errFolderInDoubt, dir, err)
	} else if !s.IsOf(c.Cluster) {
		err = fmt.Errorf("%s belongs to another cluster than --url names: give that one's folder with --dir instead", dir)
	}
	return dir, c, err
}

// edit loads the configuration in dir, and keeps other commands from changing that folder until unlock is called.
func edit(ctx context.Context, dir string, report func(string)) (c *config.Config, unlock func(), err error) {
	if unlock, err = bootstrap.Lock(ctx, dir, report); err != nil {
		return nil, nil, err
	}
	if c, err = config.Load(filepath.Join(dir, bootstrap.ConfigFile)); err != nil {
		unlock()
		return nil, nil, err
	}
	return c, unlock, nil
}

// configureNode returns a node's configuration, which it makes if there is none. It goes by the
// cluster as well as by the folder, since another copy of the folder may have been used meanwhile.
func configureNode(ctx context.Context, o operate.Operator, f *clusterFlags, plan bootstrap.Plan, name, host string) (config.Node, error) {
	id, err := topology.ParseNode(name)
	if err != nil {
		return config.Node{}, err
	}
	dir, _, err := f.configuration(ctx, o)
	if err != nil {
		return config.Node{}, err
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return config.Node{}, err
	}
	defer unlock()
	n, listed := c.Node(id)
	switch {
	case listed && host != "" && host != n.Host():
		return n, fmt.Errorf("%s is already on %s: choose another name", name, n.Host())
	case listed && devdir.Exists(dir):
		// A spare gets a new certificate as any new node does, since its name may have been removed.
		// It is listed now, since the add goes on if the command does not.
		return n, errors.Join(bootstrap.Issue(dir, c, n, bootstrap.DefaultLifetime), devdir.SetMember(dir, n, true))
	case devdir.Exists(dir):
		return n, fmt.Errorf("this cluster has no machine for %s: make it with `homeward dev --spares 1`", name)
	case !listed && host == "":
		return n, fmt.Errorf("%s is new: say where it will run, with --host", name)
	}
	s, err := o.Take(ctx)
	if err != nil {
		return n, err
	}
	switch member := s.Node(name); {
	case member != nil && !listed:
		// It gets no credentials, which alone would let a second machine speak in its name. If this folder gave it
		// some, a removal took it out of the files while its add waited, and that add was then interrupted.
		n, err = plan.Node(c, id, host)
		if err == nil && n.URL == member.URL && bootstrap.HasCredentials(dir, id) {
			return n, bootstrap.ListNode(dir, c, n)
		}
		return n, fmt.Errorf("%s is already a member, at %s: choose another name, or use the folder from which it was added", name, member.URL)
	case member != nil:
		return n, nil
	case !listed:
		if n, err = plan.Node(c, id, host); err == nil {
			err = bootstrap.AddNode(dir, c, n)
		}
	case !bootstrap.HasCredentials(dir, id): // Otherwise an add was interrupted, and they may be on the host already.
		err = bootstrap.AddNode(dir, c, n)
	}
	if err == nil {
		err = bootstrap.Postdate(dir, c, n, s.RemovedAt(name))
	}
	if err == nil {
		o.Report(fmt.Sprintf("Copy %s and %s/ from %s to %s, and there run:\n           homeward serve --config %[1]s --node %[2]s", bootstrap.ConfigFile, name, dir, n.Host()))
	}
	return n, err
}

// listMember is for a node that has joined. A `node remove` may have taken it out of the files while its add waited.
func listMember(ctx context.Context, o operate.Operator, f *clusterFlags, n config.Node) error {
	dir, _, err := f.configuration(ctx, o)
	if err != nil {
		return err
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return err
	}
	defer unlock()
	if devdir.Exists(dir) {
		return devdir.SetMember(dir, n, true)
	}
	return bootstrap.ListNode(dir, c, n)
}

// listed reports whether the cluster's files have a node, as they do once its add has begun.
func listed(ctx context.Context, o operate.Operator, f *clusterFlags, id topology.NodeID) bool {
	_, c, missing := f.configuration(ctx, o)
	return missing == nil && slices.Contains(c.NodeIDs(), id)
}

// unconfigureNode takes a node out of the cluster's files, if they are at hand, and if check passes once they are locked.
func unconfigureNode(ctx context.Context, o operate.Operator, f *clusterFlags, id topology.NodeID, check func() error) error {
	dir, _, missing := f.configuration(ctx, o)
	if errors.Is(missing, errFolderInDoubt) {
		return missing
	} else if missing != nil {
		return nil
	}
	c, unlock, err := edit(ctx, dir, o.Report)
	if err != nil {
		return err
	}
	defer unlock()
	if err := check(); err != nil {
		return err
	}
	if devdir.Exists(dir) { // A dev cluster keeps the machine, as a spare.
		return devdir.SetMember(dir, config.Node{ID: id}, false)
	}
	return bootstrap.RemoveNode(dir, c, id)
}
