package bootstrap

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// An authority is rotated in three steps, so that no node ever shows a certificate
// that another does not trust. Each step changes only files in dir, may be repeated,
// and must reach every node before the next begins.

// nextKeyFile holds the new authority's key between the first step and the second.
const nextKeyFile = "next-ca.key"

// AddAuthority makes a new authority, and has it trusted beside the one that signs.
func AddAuthority(dir string, c *config.Config) error {
	signer, bundle, err := loadAuthority(dir, CAKeyFile)
	if err != nil {
		return err
	}
	if _, _, err := loadAuthority(dir, nextKeyFile); err == nil {
		return trust(dir, c, bundle...)
	}
	if len(bundle) > 1 {
		return errors.New("the last roll is not finished: run `homeward certificate roll drop` first")
	}
	next, err := newAuthority(c.Cluster)
	if err != nil {
		return err
	}
	if err := saveKey(filepath.Join(dir, nextKeyFile), next.key); err != nil {
		return err
	}
	return trust(dir, c, signer.certificate, next.certificate)
}

// SwitchAuthority destroys the old authority's key, and has the new one issue every
// node's certificate.
func SwitchAuthority(dir string, c *config.Config) error {
	_, bundle, err := loadAuthority(dir, CAKeyFile)
	if err != nil {
		return err
	}
	if len(bundle) == 1 {
		return errors.New("there is no new authority: run `homeward certificate roll add` first")
	}
	if err := os.Rename(filepath.Join(dir, nextKeyFile), filepath.Join(dir, CAKeyFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, n := range c.Nodes {
		if err := Issue(dir, c, n, DefaultLifetime); err != nil {
			return err
		}
	}
	return nil
}

// DropAuthority stops trusting the old authority.
func DropAuthority(dir string, c *config.Config) error {
	signer, _, err := loadAuthority(dir, CAKeyFile)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, nextKeyFile)); err == nil {
		return errors.New("the nodes' certificates are still the old authority's: run `homeward certificate roll switch` first")
	}
	return trust(dir, c, signer.certificate)
}

// trust writes a bundle of authorities to every ca.crt under dir. It writes dir's own
// first, because a step that is repeated after a crash starts from that file.
func trust(dir string, c *config.Config, bundle ...*x509.Certificate) error {
	if err := saveCertificates(filepath.Join(dir, credentials.CAFile), bundle...); err != nil {
		return err
	}
	for _, n := range c.Nodes {
		if err := cmp.Or(os.MkdirAll(n.Credentials, 0o700), saveCertificates(filepath.Join(n.Credentials, credentials.CAFile), bundle...)); err != nil {
			return fmt.Errorf("the credentials of %s: %w", n.ID, err)
		}
	}
	return trustInClientFile(filepath.Join(dir, ClientFile), bundle)
}

// trustInClientFile leaves alone a file that is gone, or that trusts some authority
// of the operator's instead of ours.
func trustInClientFile(path string, bundle []*x509.Certificate) error {
	cluster, err := client.LoadCluster(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !strings.Contains(cluster.CA, string(encodeCertificates(bundle[0]))) {
		return nil
	}
	cluster.CA = string(encodeCertificates(bundle...))
	return SaveSecret(path, cluster)
}
