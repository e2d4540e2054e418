package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// version numbers the file's format.
const version = 1

// file is the configuration as TOML spells it.
type file struct {
	Version       int               `toml:"version"`
	Cluster       string            `toml:"cluster"`
	Shards        int               `toml:"shards"`
	Copies        int               `toml:"copies"`
	Seats         int               `toml:"seats"`
	FirstProtocol protocol.Version  `toml:"first_protocol"`
	Founders      []topology.NodeID `toml:"founders"`
	Lease         string            `toml:"lease"`
	StandInAfter  string            `toml:"stand_in_after"`
	WitnessBudget string            `toml:"witness_budget"`
	MaxAccounts   *int              `toml:"max_accounts"`
	VolumeBytes   string            `toml:"volume_bytes"`
	Archive       map[string]string `toml:"archive"`
	KeepLocal     string            `toml:"keep_local"`
	PlainAccounts string            `toml:"plain_accounts"`
	CoolingOff    string            `toml:"cooling_off"`
	TokenHashes   []string          `toml:"token_hashes"`
	Nodes         []fileNode        `toml:"node"`
}

type fileNode struct {
	Name        string            `toml:"name"`
	URL         string            `toml:"url"`
	PeerAddress string            `toml:"peer_address"`
	APIListen   string            `toml:"api_listen"`
	PeerListen  string            `toml:"peer_listen"`
	DataDir     string            `toml:"data_dir"`
	Credentials string            `toml:"credentials"`
	Via         map[string]string `toml:"via"`
}

// Load reads and checks a configuration file. Relative paths in it start from
// the file's folder.
func Load(path string) (*Config, error) {
	text, err := input.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no configuration: %w; check the path, or create a cluster with `homeward init`", err)
	} else if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, fmt.Errorf("%s is empty: copy it again from where `homeward init` ran", path)
	}
	c, err := parse(string(text), dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func parse(text, dir string) (*Config, error) {
	f := file{
		Lease:         DefaultLease.String(),
		StandInAfter:  FormatStandIn(DefaultStandInAfter),
		WitnessBudget: wholeDisk,
	}
	meta, err := toml.Decode(text, &f)
	if err != nil {
		return nil, err
	}
	if f.Version != version {
		return nil, fmt.Errorf("version is %d, and this program reads version %d: use a file that its `homeward init` wrote", f.Version, version)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, explainUnknown(unknown[0])
	}
	c, err := f.config(dir)
	if err != nil {
		return nil, err
	}
	if err := c.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// explainUnknown allows for a setting that was added at the end of the file, where TOML gives it to the last node.
func explainUnknown(key toml.Key) error {
	if len(key) > 1 && key[0] == "node" {
		for setting := range reflect.TypeFor[file]().Fields() {
			if setting.Tag.Get("toml") == key[1] {
				return fmt.Errorf("%s is a setting of the whole cluster: move it above the first [[node]]", key[1:])
			}
		}
	}
	return fmt.Errorf("unknown key %q: correct its spelling, or remove it", key.String())
}

func (f *file) config(dir string) (c *Config, err error) {
	c = &Config{Cluster: f.Cluster, Shards: f.Shards, Copies: f.Copies, Seats: f.Seats, Founders: f.Founders}
	for _, hash := range f.TokenHashes {
		c.TokenHashes = append(c.TokenHashes, input.Word(hash))
	}
	c.FirstProtocol = f.FirstProtocol
	if c.Lease, err = time.ParseDuration(strings.ReplaceAll(input.Word(f.Lease), " ", "")); err != nil {
		return nil, fmt.Errorf(`lease is %q: use a duration, such as "200ms"`, f.Lease)
	}
	if c.StandInAfter, err = ParseStandIn(strings.ReplaceAll(input.Word(f.StandInAfter), " ", "")); err != nil {
		return nil, err
	}
	if c.WitnessBudget, err = parseBudget(f.WitnessBudget); err != nil {
		return nil, fmt.Errorf("witness_budget: %w", err)
	}
	if f.MaxAccounts != nil {
		if c.MaxAccounts = *f.MaxAccounts; c.MaxAccounts < 1 || c.MaxAccounts/max(c.Shards, 1) > maxAccountsInShard {
			return nil, fmt.Errorf("max_accounts is %d: use at least 1, and at most %d for each shard of a home", c.MaxAccounts, maxAccountsInShard)
		}
	}
	if c.VolumeBytes, err = ParseVolumeBytes(f.VolumeBytes); err != nil {
		return nil, err
	}
	if err = c.SetKeepLocal(f.KeepLocal); err != nil {
		return nil, err
	}
	if err = c.SetPlainAccounts(input.Word(f.PlainAccounts)); err != nil {
		return nil, err
	}
	if err = c.SetCoolingOff(f.CoolingOff); err != nil {
		return nil, err
	}
	if c.Archive, err = parseStores(f.Archive); err != nil {
		return nil, err
	}
	for _, entry := range f.Nodes {
		n, err := entry.node(dir)
		if err != nil {
			return nil, err
		}
		c.Nodes = append(c.Nodes, n)
	}
	return c, nil
}

func (f *fileNode) node(dir string) (n Node, err error) {
	n = Node{
		URL:         f.URL,
		PeerAddress: input.Trim(f.PeerAddress),
		APIListen:   input.Trim(f.APIListen),
		PeerListen:  input.Trim(f.PeerListen),
		DataDir:     resolve(dir, f.DataDir),
		Credentials: resolve(dir, f.Credentials),
	}
	if url, err := input.URL(f.URL); err == nil { // Otherwise Validate says what is wrong.
		n.URL = url
	}
	if n.ID, err = topology.ParseNode(input.Word(f.Name)); err != nil {
		return Node{}, err
	}
	if len(f.Via) > 0 {
		n.Via = make(map[topology.NodeID]string, len(f.Via))
	}
	for name, address := range f.Via {
		peer, err := topology.ParseNode(name)
		if err != nil {
			return Node{}, fmt.Errorf("node %s: via: %w", n.ID, err)
		}
		n.Via[peer] = address
	}
	return n, nil
}

// resolve leaves a missing path empty, so that Validate can say it is missing.
func resolve(dir, path string) string {
	switch {
	case path == "":
		return ""
	case filepath.IsAbs(path):
		return filepath.Clean(path)
	}
	return filepath.Join(dir, path)
}
