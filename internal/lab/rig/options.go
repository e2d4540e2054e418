package rig

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// maxNodes bounds a site, because the relay needs a port for every pair of nodes.
const maxNodes = 16

// Options describes a cluster on this machine.
type Options struct {
	Dir    string // Where everything lives. A cluster that is already there is reused.
	Binary string // The homeward program. Empty means the one that is running.

	// For these, zero means what the cluster in Dir has, or else the default.
	// Nodes is per region.
	Nodes, Copies, Witnesses, Shards int
	Spares                           int // Machines in each region that run, but are not members until they are added.
	Lease                            time.Duration
	StandInAfter                     string // A duration, or "never".
	VolumeBytes                      string // A size.
	Archive                          string // As in north=URL,south=URL. A folder that is missing is made.
	KeepLocal                        string // Such as 30d.
	PlainAccounts                    string // As in the configuration.
	CoolingOff                       string // Likewise.

	// Port is the first client port. Zero means the ports of the cluster in
	// Dir, or else free ones.
	Port int
	// TLS makes the client ports serve it, for this run.
	TLS bool
	// The round trips between the regions, and from each to the witness. Zero
	// adds no delay.
	RTT, WitnessRTT time.Duration
	// Threads, if set, is how many cores each node, and the relay, may keep busy at once, in
	// place of an equal share of the machine for each node. Only Start heeds it.
	Threads int

	mockNodes bool // Binary only plays at being a node, for this package's tests, so there is no ledger to found.
}

// Defaults returns the options of a bare `homeward dev`.
func Defaults() Options {
	const nodes = 3
	return Options{
		Dir:          devdir.Default,
		Nodes:        nodes,
		Copies:       2,
		Witnesses:    1,
		Shards:       config.DefaultShards(nodes),
		Lease:        config.DefaultLease,
		StandInAfter: config.FormatStandIn(config.DefaultStandInAfter),
		Port:         bootstrap.DefaultAPIPort,
		RTT:          35 * time.Millisecond,
		WitnessRTT:   50 * time.Millisecond,
	}
}

// resolve checks the options, and makes their paths absolute.
func (o *Options) resolve() (err error) {
	switch {
	case o.Nodes < 0 || o.Nodes > maxNodes || o.Witnesses < 0 || o.Witnesses > maxNodes:
		return fmt.Errorf("--nodes is %d and --witnesses is %d: use 1 to %d for each", o.Nodes, o.Witnesses, maxNodes)
	case o.Spares < 0 || o.Spares > maxNodes:
		return fmt.Errorf("--spares is %d: use 0 to %d", o.Spares, maxNodes)
	case o.Port < 0 || o.Port > 65535:
		return fmt.Errorf("--port is %d: use 1 to 65535, or 0 for free ports", o.Port)
	case o.RTT < 0 || o.WitnessRTT < 0:
		return fmt.Errorf("--rtt is %v and --witness-rtt is %v: neither may be negative", o.RTT, o.WitnessRTT)
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	o.Dir, err = filepath.Abs(cmp.Or(o.Dir, Defaults().Dir))
	return err
}

// devArgs returns the command line that makes `homeward dev` run with o.
func (o Options) devArgs() []string {
	args := []string{
		"dev", "--dir", o.Dir, "--port", strconv.Itoa(o.Port),
		"--rtt", o.RTT.String(), "--witness-rtt", o.WitnessRTT.String(),
	}
	if o.TLS {
		args = append(args, "--tls")
	}
	args = appendFlag(args, "--nodes", o.Nodes)
	args = appendFlag(args, "--spares", o.Spares)
	args = appendFlag(args, "--copies", o.Copies)
	args = appendFlag(args, "--witnesses", o.Witnesses)
	args = appendFlag(args, "--shards", o.Shards)
	args = appendFlag(args, "--lease", o.Lease)
	args = appendFlag(args, "--volume-bytes", o.VolumeBytes)
	args = appendFlag(args, "--keep-local", o.KeepLocal)
	args = appendFlag(args, "--plain-accounts", o.PlainAccounts)
	args = appendFlag(args, "--cooling-off", o.CoolingOff)
	args = appendFlag(args, "--archive", o.Archive)
	return appendFlag(args, "--stand-in-after", o.StandInAfter)
}

func appendFlag[T comparable](args []string, flag string, value T) []string {
	var unset T
	if value == unset {
		return args
	}
	return append(args, flag, fmt.Sprint(value))
}

// scheme returns how the URL of a client port begins.
func (o Options) scheme() string {
	if o.TLS {
		return "https://"
	}
	return "http://"
}

// delay returns the time that a byte takes from one site to another.
func (o Options) delay(from, to topology.Site) time.Duration {
	switch {
	case from == to:
		return 0
	case from.IsRegion() && to.IsRegion():
		return o.RTT / 2
	}
	return o.WitnessRTT / 2
}
