package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

// clusterFlags say which cluster a command talks to.
type clusterFlags struct {
	dir, file, token, ca string
	urls                 []string
	ownTokens            bool // Use the cluster file's, whatever token was given.
}

// addClusterFlags gives a command and its subcommands the flags that name a
// cluster. With none of them set, see folder.
func addClusterFlags(cmd *cobra.Command) *clusterFlags {
	f := new(clusterFlags)
	flags := cmd.PersistentFlags()
	flags.StringVar(&f.dir, "dir", "", "the `folder` that homeward dev or homeward init made (default $HOMEWARD_DIR, or the one that is here)")
	flags.StringVar(&f.file, "cluster", "", "a cluster.json `file`, instead of --dir")
	flags.StringSliceVar(&f.urls, "url", nil, "the `URL` of any node, instead of --dir; may be repeated")
	flags.StringVar(&f.token, "token", "", "the bearer `token` (default $HOMEWARD_TOKEN, or else the cluster file's)")
	flags.StringVar(&f.ca, "ca", "", "a ca.crt `file` to trust (default the cluster file's, or $HOMEWARD_CA, or the system's)")
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster", "url")
	return f
}

// fromEnv drops the quotes and line ends that a file of variables leaves in a value.
func fromEnv(name string) string { return input.Trim(os.Getenv(name)) }

// defaultDir returns the folder for a command that was given no --dir.
func defaultDir(fallback string) string { return cmp.Or(fromEnv("HOMEWARD_DIR"), fallback) }

// folder returns the one that was named, or else dev's or init's, whichever is here.
// It does not guess between them: the command might change the wrong cluster.
func (f *clusterFlags) folder() (string, error) {
	if named := cmp.Or(f.dir, defaultDir("")); named != "" {
		return named, nil
	}
	dev, made := devdir.Default, initsFolder()
	switch {
	case !exists(made):
		return dev, nil
	case devdir.Exists(dev):
		return "", fmt.Errorf("both %s and %s are here: choose one with --dir or HOMEWARD_DIR", dev, made)
	}
	return made, nil
}

// initsFolder returns the folder that init made, for a command that is run beside it or in it.
func initsFolder() string {
	if inside := exists(bootstrap.ConfigFile) && exists(bootstrap.ClientFile); inside && !exists(initDir) {
		return "."
	}
	return initDir
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// load reads the cluster file that the flags name.
func (f *clusterFlags) load() (client.Cluster, error) {
	if f.file != "" {
		return devdir.Keyring{File: f.file}.Load()
	}
	dir, err := f.folder()
	if err != nil {
		return client.Cluster{}, err
	}
	cluster, err := devdir.Keyring{File: devdir.ClusterFile(dir)}.Load()
	if errors.Is(err, fs.ErrNotExist) {
		problem := "no cluster in " + dir + " is running"
		if dir == devdir.Default && !exists(dir) {
			problem = "no cluster's folder is here"
		}
		err = errors.New(problem + ": name yours with --dir, --cluster or --url, or start one with `homeward dev`")
	}
	return cluster, err
}

// cluster returns the cluster that the flags name.
func (f *clusterFlags) cluster() (client.Cluster, error) {
	var cluster client.Cluster
	for _, url := range f.urls {
		cluster.Nodes = append(cluster.Nodes, client.Node{URL: url})
	}
	if len(f.urls) == 0 {
		var err error
		if cluster, err = f.load(); err != nil {
			return cluster, err
		}
	}
	if given := f.givenToken(); given != "" {
		cluster.Token = given
	}
	if cluster.Token == "" {
		return cluster, errors.New("no token: pass --token, or set HOMEWARD_TOKEN")
	}
	if err := f.trust(&cluster); err != nil {
		return cluster, err
	}
	return cluster.Checked()
}

// givenToken returns one that takes the place of all those in the cluster file, or nothing.
func (f *clusterFlags) givenToken() string {
	if f.ownTokens {
		return ""
	}
	return cmp.Or(f.token, fromEnv("HOMEWARD_TOKEN"))
}

// keyring returns that of the cluster file which the flags name.
func (f *clusterFlags) keyring() (devdir.Keyring, error) {
	if f.file != "" {
		return devdir.Keyring{File: f.file}, nil
	}
	dir, err := f.folder()
	return devdir.KeyringOf(dir), err
}

// trust sets the cluster's CA, if a flag or the environment has a say.
func (f *clusterFlags) trust(cluster *client.Cluster) error {
	path := f.ca
	if cluster.CA == "" {
		path = cmp.Or(path, fromEnv("HOMEWARD_CA"))
	}
	if path == "" {
		return nil
	}
	text, err := input.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the CA: %w", err)
	}
	cluster.CA = string(text)
	return nil
}

// connect returns a client whose requests enter at a region, or if that is empty at their markets' homes.
func (f *clusterFlags) connect(region string) (*client.Client, error) {
	cluster, err := f.cluster()
	if err != nil {
		return nil, err
	}
	return client.New(cluster, client.Options{Region: region})
}
