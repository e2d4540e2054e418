// Package bootstrap makes the operator's folder: a cluster's configuration, credentials and first token.
//
// It makes no disks. Nodes start empty, and `homeward found` begins their ledger, so no copy of the folder
// holds anything that could begin another. The configuration is written last, so a folder that has one
// is complete. Whatever changes the folder after that holds its Lock.
package bootstrap

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// What Create leaves beside the nodes' folders.
const (
	ConfigFile = "homeward.toml"
	ClientFile = "cluster.json"
	CAKeyFile  = "ca.key"
)

// Create makes a new cluster in dir, and fills in c's id, token hash and paths.
// The token itself goes only into clientFile, in the format of client.Cluster, and its OperatorFile.
// Create overwrites nothing, and removes what it made if it fails.
func Create(dir string, c *config.Config, clientFile string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	token := rand.Text()
	c.Cluster = strings.ToLower(rand.Text()[:16])
	c.TokenHashes = []string{config.HashToken(token)}
	names := []string{ConfigFile, CAKeyFile, credentials.CAFile, clientFile, OperatorFile(ClientFile)}
	for i := range c.Nodes {
		n := &c.Nodes[i]
		n.DataDir, n.Credentials = folders(dir, n.ID)
		names = append(names, n.ID.String())
	}
	if err := c.Validate(); err != nil {
		return err
	}
	if err := claim(dir, names); err != nil {
		return err
	}
	if err := populate(dir, c, clientFile, token); err != nil {
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return fmt.Errorf("create a cluster in %s: %w", dir, err)
	}
	return nil
}

// claim checks that dir holds none of names. The empty key file that it leaves
// keeps out a second Create that runs at the same time.
func claim(dir string, names []string) error {
	for _, name := range names {
		path := filepath.Join(dir, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists, and a cluster is never overwritten: choose another --dir", path)
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, CAKeyFile), nil, os.O_EXCL, 0o600)
}

func populate(dir string, c *config.Config, clientFile, token string) error {
	ca, err := newAuthority(c.Cluster)
	if err != nil {
		return err
	}
	if err := saveKey(filepath.Join(dir, CAKeyFile), ca.key); err != nil {
		return err
	}
	if err := saveCertificates(filepath.Join(dir, credentials.CAFile), ca.certificate); err != nil {
		return err
	}
	cluster := client.Cluster{Token: token}
	if slices.ContainsFunc(c.Nodes, config.Node.ServesTLS) {
		cluster.CA = string(encodeCertificates(ca.certificate))
	}
	for _, n := range c.Nodes {
		if err := Issue(dir, c, n, DefaultLifetime); err != nil {
			return err
		}
		if slices.Contains(c.FounderIDs(), n.ID) {
			cluster.Nodes = append(cluster.Nodes, clientNode(n))
		}
	}
	if err := SaveOperatorToken(filepath.Join(dir, ClientFile), token); err != nil {
		return err
	}
	if err := SaveSecret(filepath.Join(dir, clientFile), cluster); err != nil {
		return err
	}
	return SaveConfig(dir, c)
}

// SaveConfig replaces the configuration in dir, an absolute path.
func SaveConfig(dir string, c *config.Config) error {
	text, err := c.Encode(dir)
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(dir, ConfigFile), text, 0o644)
}

// OperatorFile names the file beside a cluster file that holds the operator's token. They are kept apart, since
// that token can make an admin, and would go along unnoticed in a copy that was edited for a client.
func OperatorFile(clusterFile string) string {
	return strings.TrimSuffix(clusterFile, ".json") + ".operator-token"
}

// SaveOperatorToken replaces the OperatorFile of a cluster file.
func SaveOperatorToken(clusterFile, token string) error {
	return replaceFile(OperatorFile(clusterFile), []byte(token+"\n"), 0o600)
}

// SaveSecret replaces a JSON file that only its owner may read.
func SaveSecret(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(text, '\n'), 0o600)
}

// replaceFile is durable.Replace with a mode, which a files.FS cannot set. A secret
// must have its mode from its first byte.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := writeFile(path+".new", content, os.O_TRUNC, mode); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return files.OS.SyncDir(filepath.Dir(path))
}

func writeFile(path string, content []byte, flag int, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close())
}
