package rig

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// prepare creates or reuses the cluster in the folder, opens the network, and
// writes the configuration for this run. Only the URLs outlive a run.
func (s *supervisor) prepare() (*config.Config, error) {
	if devdir.Exists(s.opts.Dir) {
		return s.reuse()
	}
	return s.create()
}

func (s *supervisor) create() (*config.Config, error) {
	o, defaults := s.opts, Defaults()
	region := slices.Repeat([]string{loopback}, cmp.Or(o.Nodes, defaults.Nodes))
	plan := bootstrap.Plan{
		North:   region,
		South:   region,
		Witness: slices.Repeat([]string{loopback}, cmp.Or(o.Witnesses, defaults.Witnesses)),
		APIPort: o.Port,
		Shards:  o.Shards,
		Copies:  o.Copies,
		// The reports that prepare an election take two round trips, in the second half of a lease.
		Lease:         cmp.Or(o.Lease, max(defaults.Lease, 4*max(o.RTT, o.WitnessRTT))),
		StandInAfter:  o.StandInAfter,
		VolumeBytes:   o.VolumeBytes,
		KeepLocal:     o.KeepLocal,
		PlainAccounts: o.PlainAccounts,
		CoolingOff:    o.CoolingOff,
	}
	c, err := plan.Config()
	if err == nil {
		err = cmp.Or(addSpares(c, plan, o.Spares), o.addArchive(c))
	}
	if err != nil {
		return nil, err
	}
	if o.Port == 0 {
		for i := range c.Nodes {
			c.Nodes[i].URL = ""
		}
	}
	if err := s.network.open(c, o); err != nil {
		return nil, err
	}
	if err := os.WriteFile(s.path(unfoundedFile), nil, 0o644); err != nil {
		return nil, err
	}
	return c, bootstrap.Create(o.Dir, c, devdir.StoredFile)
}

func (o Options) addArchive(c *config.Config) (err error) {
	if o.Archive == "" {
		return nil
	}
	if c.Archive, err = config.ParseArchive(o.Archive); err != nil {
		return err
	}
	if len(c.Archive) == 2 && c.Archive[topology.North] == c.Archive[topology.South] {
		return errors.New("--archive gives both regions one folder of this machine: give each its own")
	}
	for _, store := range c.Archive {
		if folder, ok := store.Folder(); ok {
			err = errors.Join(err, os.MkdirAll(folder, 0o700))
		}
	}
	return err
}

func addSpares(c *config.Config, plan bootstrap.Plan, count int) error {
	for i := range count {
		for _, region := range []topology.Site{topology.North, topology.South} {
			n, err := plan.Node(c, topology.Node(region, c.Count(region)+1+i), loopback)
			if err != nil {
				return err
			}
			c.Founders, c.Nodes = c.FounderIDs(), append(c.Nodes, n)
		}
	}
	return nil
}

func (s *supervisor) reuse() (*config.Config, error) {
	o := s.opts
	c, err := config.Load(s.path(bootstrap.ConfigFile))
	if err != nil {
		return nil, err
	}
	if err := o.agreeWith(c); err != nil {
		return nil, err
	}
	// These may change between runs, because every node is down.
	c.Lease = cmp.Or(o.Lease, c.Lease)
	if o.VolumeBytes != "" {
		if c.VolumeBytes, err = config.ParseVolumeBytes(o.VolumeBytes); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(c.SetKeepLocal(o.KeepLocal), c.SetPlainAccounts(o.PlainAccounts), c.SetCoolingOff(o.CoolingOff), o.addArchive(c)); err != nil {
		return nil, err
	}
	if o.StandInAfter != "" {
		if c.StandInAfter, err = config.ParseStandIn(o.StandInAfter); err != nil {
			return nil, err
		}
	}
	if err := s.network.open(c, o); err != nil {
		return nil, err
	}
	return c, errors.Join(bootstrap.SaveConfig(o.Dir, c), s.storeAccess(c))
}

// storeAccess keeps the stored file true for this run, which may differ from the
// last in whether it uses TLS.
func (s *supervisor) storeAccess(c *config.Config) error {
	cluster, err := s.access(c)
	if err != nil {
		return err
	}
	return bootstrap.SaveSecret(s.path(devdir.StoredFile), cluster)
}

// agreeWith refuses options that a stored cluster cannot honour.
func (o Options) agreeWith(c *config.Config) error {
	first, _ := url.Parse(c.Nodes[0].URL) // Load has checked it.
	port, _ := strconv.Atoi(first.Port())
	for _, setting := range []struct {
		flag          string
		asked, stored int
	}{
		{"--nodes", o.Nodes, c.Count(topology.North)},
		{"--witnesses", o.Witnesses, c.Count(topology.Witness)},
		{"--spares", o.Spares, (len(c.Nodes) - len(c.FounderIDs())) / 2},
		{"--copies", o.Copies, c.Copies},
		{"--shards", o.Shards, c.Shards},
		{"--port", o.Port, port},
	} {
		if setting.asked != 0 && setting.asked != setting.stored {
			return fmt.Errorf("the cluster in %s was made with %s %d, not %d: drop the flag, or choose another --dir",
				o.Dir, setting.flag, setting.stored, setting.asked)
		}
	}
	return nil
}
