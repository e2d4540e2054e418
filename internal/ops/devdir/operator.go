package devdir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

// paths lists the files that have the keyring's token. The last is the one that its operator's file is named after.
func (k Keyring) paths() []string {
	if dir := filepath.Dir(k.File); Exists(dir) && slices.Contains([]string{StoredFile, ReadyFile}, filepath.Base(k.File)) {
		return []string{filepath.Join(dir, StoredFile), filepath.Join(dir, ReadyFile)}
	}
	return []string{k.File}
}

func (k Keyring) namesake() string {
	paths := k.paths()
	return paths[len(paths)-1]
}

// Load reads the cluster file, and the operator's token from beside it, if that is there.
// OperatorToken is empty until a generation's token has taken the place of init's.
func (k Keyring) Load() (client.Cluster, error) {
	cluster, err := client.LoadCluster(k.File)
	if err != nil {
		return cluster, err
	}
	token, err := k.operatorToken()
	if err != nil {
		return client.Cluster{}, err
	}
	if token != "" && token != cluster.Token {
		cluster.OperatorToken = token
	}
	return cluster, nil
}

// operatorToken returns what the operator's file holds, or "" if there is none.
func (k Keyring) operatorToken() (string, error) {
	path := bootstrap.OperatorFile(k.namesake())
	text, err := input.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("read the operator's token: %w", err)
	}
	token, err := input.Token(string(text))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}

// Save is the inverse of Load. The operator's token is durable in its own file before it leaves the other.
// If the two files have different ones, both stay: either may be the only copy of the newer.
// The caller holds bootstrap.Lock.
func (k Keyring) Save(cluster client.Cluster) error {
	before, err := client.LoadCluster(k.File)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	apart, err := k.operatorToken()
	if err == nil && apart == "" && cluster.OperatorToken != "" {
		apart, err = cluster.OperatorToken, bootstrap.SaveOperatorToken(k.namesake(), cluster.OperatorToken)
	}
	if err != nil {
		return err
	}
	if cluster.OperatorToken = before.OperatorToken; cluster.OperatorToken == apart {
		cluster.OperatorToken = ""
	}
	return bootstrap.SaveSecret(k.File, cluster)
}

// Separate moves the operator's token out of a cluster file that an earlier release wrote. It leaves any other alone.
func (k Keyring) Separate(ctx context.Context) error {
	if mixed, err := k.mixed(); !mixed {
		return err
	}
	if err := k.edit(ctx, func(*client.Cluster) error { return nil }); err != nil {
		return err
	}
	if mixed, err := k.mixed(); !mixed {
		return err
	}
	return errors.New("that file has another, which commands use: keep there the one whose hash is in token_hashes")
}

// mixed reports whether the cluster file holds an operator's token.
func (k Keyring) mixed() (bool, error) {
	cluster, err := client.LoadCluster(k.paths()[0])
	return err == nil && cluster.OperatorToken != "", err
}

// edit changes each of the keyring's files, under the folder's lock.
func (k Keyring) edit(ctx context.Context, change func(*client.Cluster) error) error {
	unlock, err := bootstrap.Lock(ctx, filepath.Dir(k.File), func(string) {})
	if err != nil {
		return err
	}
	defer unlock()
	for i, path := range k.paths() {
		file := Keyring{path}
		cluster, err := file.Load()
		if i > 0 && errors.Is(err, os.ErrNotExist) { // dev writes that file once every shard has an owner.
			continue
		} else if err != nil {
			return err
		}
		if err := change(&cluster); err != nil {
			return err
		}
		if err := file.Save(cluster); err != nil {
			return err
		}
	}
	return nil
}
