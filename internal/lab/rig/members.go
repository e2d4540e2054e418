package rig

import (
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// List tells the clients of the cluster in dir, in this run and in later ones,
// whether a node is a member. Its machine runs either way.
func List(dir string, n config.Node, member bool) error {
	for _, name := range []string{storedFile, clusterFile} {
		if !exists(dir, name) {
			continue
		}
		path := filepath.Join(dir, name)
		cluster, err := client.LoadCluster(path)
		if err != nil {
			return err
		}
		if cluster.Nodes = slices.DeleteFunc(cluster.Nodes, named(n)); member {
			cluster.Nodes = append(cluster.Nodes, forClients(n))
		}
		if err := bootstrap.SaveSecret(path, cluster); err != nil {
			return err
		}
	}
	return nil
}

func named(n config.Node) func(client.Node) bool {
	return func(other client.Node) bool { return other.Name == n.ID.String() }
}

func forClients(n config.Node) client.Node {
	return client.Node{Name: n.ID.String(), Site: n.ID.Site().String(), URL: n.URL, DataDir: n.DataDir}
}
