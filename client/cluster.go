package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
)

// Cluster says how to reach a cluster. It is the format of cluster.json.
type Cluster struct {
	Token string `json:"token"`
	Nodes []Node `json:"nodes"`
}

// Node is one process of a cluster. Only URL is required: a client learns the
// rest, and the other nodes, from the first node that answers.
type Node struct {
	Name    string `json:"name"`               // Such as north-1.
	Site    string `json:"site"`               // north, south or witness.
	URL     string `json:"url"`                // Where it serves the API.
	DataDir string `json:"data_dir,omitempty"` // Where it keeps its state. Clients ignore it.
}

// LoadCluster reads a cluster.json, such as the one that homeward dev writes.
func LoadCluster(path string) (Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Cluster{}, fmt.Errorf("read the cluster file: %w", err)
	}
	cluster, err := parseCluster(text)
	if err != nil {
		return Cluster{}, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return cluster, nil
}

func parseCluster(text []byte) (Cluster, error) {
	var cluster Cluster
	if err := json.Unmarshal(text, &cluster); err != nil {
		return Cluster{}, err
	}
	return cluster, cluster.validate()
}

func (c Cluster) validate() error {
	if len(c.Nodes) == 0 {
		return errors.New("no nodes are listed: give the URL of at least one")
	}
	for _, n := range c.Nodes {
		u, err := url.Parse(n.URL)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return fmt.Errorf("%q is not a node's URL: use the form http://HOST:PORT or https://HOST:PORT", n.URL)
		}
	}
	return nil
}
