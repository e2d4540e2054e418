// Package devdir knows the files that `homeward dev` keeps in its folder, so that
// operators' commands can work on such a cluster without importing the lab.
package devdir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// Default is the folder that `homeward dev` uses unless it is given another.
const Default = ".homeward"

// The files, which lie beside the configuration and the nodes' folders.
const (
	// ReadyFile is for clients. It exists from when every shard has an owner until dev stops.
	ReadyFile = "cluster.json"
	// StoredFile keeps the token and the URLs between runs.
	StoredFile = "dev.json"
	// ControlFile says how to reach the supervisor. It exists while dev runs.
	ControlFile = "control.json"
)

// Exists reports whether dir holds a cluster that `homeward dev` made.
func Exists(dir string) bool { return has(dir, StoredFile) }

// ClusterFile returns the file that says how to reach the cluster in dir. While
// shards wait for their first owners there is no cluster.json, and that is just
// when an operator needs status and recover.
func ClusterFile(dir string) string {
	if has(dir, ControlFile) && !has(dir, ReadyFile) {
		return filepath.Join(dir, StoredFile)
	}
	return filepath.Join(dir, ReadyFile)
}

// SetMember tells the clients of the cluster in dir, in this run and in later ones,
// whether a node is a member. Its machine runs either way. The caller holds bootstrap.Lock.
func SetMember(dir string, n config.Node, member bool) error {
	for _, name := range []string{StoredFile, ReadyFile} {
		if !has(dir, name) {
			continue
		}
		path := filepath.Join(dir, name)
		cluster, err := client.LoadCluster(path)
		if err != nil {
			return err
		}
		if cluster.Nodes = slices.DeleteFunc(cluster.Nodes, Named(n)); member {
			cluster.Nodes = append(cluster.Nodes, ClientNode(n))
		}
		if err := bootstrap.SaveSecret(path, cluster); err != nil {
			return err
		}
	}
	return nil
}

// Named matches n among the nodes of a cluster file.
func Named(n config.Node) func(client.Node) bool {
	return func(other client.Node) bool { return other.Name == n.ID.String() }
}

// ClientNode returns n as a cluster file lists it.
func ClientNode(n config.Node) client.Node {
	return client.Node{Name: n.ID.String(), Site: n.ID.Site().String(), URL: n.URL, DataDir: n.DataDir}
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, os.ErrNotExist)
}
