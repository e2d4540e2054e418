package config

import (
	"bytes"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/BurntSushi/toml"
)

var layout = template.Must(template.New("config").Funcs(template.FuncMap{
	"value":    tomlValue,
	"relative": relative,
	"standIn":  FormatStandIn,
	"size":     formatSize,
	"budget":   formatBudget,
}).Parse(`# A Homeward cluster. Every node reads the same copy of this file, once, at its
# start. Relative paths begin at the folder that holds the file.
version = {{.Version}}

# These were fixed when the cluster was created. The data depends on them.
cluster = {{value .Cluster}}
# Shards for each home region.
shards = {{.Shards}}
# Full replicas of a shard in each region.
copies = {{.Copies}}
# Voters of a shard at the witness.
seats = {{.Seats}}
{{- if .FirstProtocol}}
# The protocol that it began with. Upgrades raise the one in force by themselves.
first_protocol = {{.FirstProtocol}}
{{- end}}
{{- if .Founders}}
# The nodes that it began with, even if they have since been removed.
founders = {{value .Founders}}
{{- end}}

# How long a silent owner keeps its shards. A shorter lease fails over sooner,
# and mistakes more hiccups for failures. To change it, give every node the new
# file, and run "homeward node restart --all".
lease = {{value .Lease.String}}

# How far the other region may lag before the witness holds a bet's second copy
# in its place. With "never", bets wait for both regions, even a dead one.
stand_in_after = {{value (standIn .StandInAfter)}}

# The most log that a witness node may keep for a region that is away. Once it
# is spent, bets are refused. It is a size, such as "64GiB", or all of its "disk".
witness_budget = {{value (budget .WitnessBudget)}}
{{- if .MaxAccounts}}

# The most funded accounts for each home. Each takes about 100 bytes of memory.
max_accounts = {{.MaxAccounts}}
{{- end}}
{{- if .VolumeBytes}}

# The size of a shard's entries at which a volume ends, unless the day ends first.
volume_bytes = {{value (size .VolumeBytes)}}
{{- end}}
{{- if .KeepLocal}}

# How long a volume stays on the nodes' disks, once both regions have a store.
keep_local = {{value .KeepLocal}}
{{- end}}
{{- with .Safeguards.PlainAccounts}}

# For how long plain accounts may bet on trust.
plain_accounts = "{{.}}"
{{- end}}
{{- with .Safeguards.CoolingOff}}

# How long the rise of an account's limit waits.
cooling_off = {{value .String}}
{{- end}}
{{- if .Archive}}

# The store to which each region's nodes copy the ledger.
{{- range $region, $store := .Archive}}
archive.{{$region}} = {{value $store.String}}
{{- end}}
{{- end}}

# The SHA-256 of the operator's token. Make others with "homeward token create",
# and add one here only if every admin token is lost:
#   printf %s TOKEN | sha256sum
token_hashes = {{value .TokenHashes}}

# Clients reach a node at its url, and other nodes at its peer_address. The node
# itself listens on api_listen and peer_listen. An https url makes it serve TLS,
# and an http one is allowed only if api_listen is on loopback.
{{- range .Nodes}}
[[node]]
name = {{value .ID.String}}
url = {{value .URL}}
peer_address = {{value .PeerAddress}}
api_listen = {{value .APIListen}}
peer_listen = {{value .PeerListen}}
data_dir = {{value (relative $.Dir .DataDir)}}
credentials = {{value (relative $.Dir .Credentials)}}
{{- range $peer, $address := .Via}}
via.{{$peer}} = {{value $address}}
{{- end}}
{{end}}`))

// Encode returns the text of a configuration file that will be kept in dir,
// an absolute path. Paths under dir are written relative to it, so that the
// folder can be moved or copied to another machine.
func (c *Config) Encode(dir string) ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err := layout.Execute(&text, struct {
		*Config
		Version int
		Dir     string
	}{c, version, dir})
	return text.Bytes(), err
}

func tomlValue(v any) (string, error) {
	line, err := toml.Marshal(map[string]any{"v": v})
	return strings.TrimSpace(strings.TrimPrefix(string(line), "v = ")), err
}

func relative(dir, path string) string {
	if rel, err := filepath.Rel(dir, path); err == nil && filepath.IsLocal(rel) {
		return rel
	}
	return path
}
