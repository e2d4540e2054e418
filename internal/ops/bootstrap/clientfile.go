package bootstrap

import (
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-odds/homeward/client"
)

// WriteClientFile makes the cluster file that a client is given. It takes only what is public from the
// operator's own, field by field, so that no secret which that has or gains can come along.
//
// It overwrites nothing, and calls newToken only once the file is known to be writable.
func WriteClientFile(path string, own client.Cluster, newToken func() (string, error)) error {
	if err := writeFile(path, nil, os.O_EXCL, 0o600); err != nil {
		return fmt.Errorf("no token was made, since it needs a new file: %w", err)
	}
	token, err := newToken()
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	theirs := client.Cluster{Token: token, CA: own.CA}
	for _, n := range own.Nodes {
		theirs.Nodes = append(theirs.Nodes, client.Node{Name: n.Name, Site: n.Site, URL: n.URL})
	}
	if err := SaveSecret(path, theirs); err != nil {
		return errors.Join(fmt.Errorf("the token was made but not saved, so revoke it and create it again: %w", err), os.Remove(path))
	}
	return nil
}
