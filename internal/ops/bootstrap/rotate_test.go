package bootstrap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// roll is a cluster's folder, in which the first step of a roll has been taken.
type roll struct {
	*testing.T
	dir    string
	config *config.Config
	leaked *authority
}

func beginRoll(t *testing.T) *roll {
	r, hosts := &roll{T: t, dir: t.TempDir()}, []string{"localhost"}
	var err error
	r.config, err = Plan{North: hosts, South: hosts, Witness: hosts}.Config()
	r.must(err)
	r.must(Create(r.dir, r.config, ClientFile))
	r.leaked, _, err = loadAuthority(r.dir, CAKeyFile)
	r.must(err)
	r.must(AddAuthority(r.dir, r.config))
	return r
}

func (r *roll) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *roll) wantRefused(step func(string, *config.Config) error) {
	r.Helper()
	if step(r.dir, r.config) == nil {
		r.Fatal("the step succeeded")
	}
}

// finish takes the last two steps, twice each, and checks that every node has left the old authority.
func (r *roll) finish() {
	r.Helper()
	for _, step := range []func(string, *config.Config) error{SwitchAuthority, SwitchAuthority, DropAuthority, DropAuthority} {
		r.must(step(r.dir, r.config))
	}
	signer, bundle, err := loadAuthority(r.dir, CAKeyFile)
	r.must(err)
	if len(bundle) != 1 || signer.certificate.Equal(r.leaked.certificate) {
		r.Error("the old authority is still trusted")
	}
	for _, n := range r.config.Nodes {
		_, err := r.config.OpenCredentials(n)
		r.must(err)
	}
}

func TestARollThatHasLostItsNewKeyDoesNotKeepTheOldOne(t *testing.T) {
	r := beginRoll(t)
	r.must(os.Remove(filepath.Join(r.dir, nextKeyFile)))
	r.wantRefused(SwitchAuthority)
	r.wantRefused(DropAuthority)
	r.must(AddAuthority(r.dir, r.config))
	r.finish()
}

func TestTheOldKeyCannotUndoASwitch(t *testing.T) {
	r := beginRoll(t)
	r.must(SwitchAuthority(r.dir, r.config))
	r.wantRefused(AddAuthority)
	r.must(saveKey(filepath.Join(r.dir, CAKeyFile), r.leaked.key))
	r.wantRefused(AddAuthority)
	r.wantRefused(SwitchAuthority)
	r.wantRefused(DropAuthority)
}

func TestNoAuthorityIsDroppedAfterAnInterruptedSwitch(t *testing.T) {
	r := beginRoll(t)
	obstacle := filepath.Join(r.config.Nodes[1].Credentials, credentials.CertificateFile)
	r.must(os.Remove(obstacle))
	r.must(os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	r.wantRefused(SwitchAuthority)
	r.must(os.RemoveAll(obstacle))
	r.wantRefused(DropAuthority)
	r.finish()
}

// An earlier release renamed the key first.
func TestNoAuthorityIsDroppedWhileANodeHasItsCertificate(t *testing.T) {
	r := beginRoll(t)
	r.must(os.Rename(filepath.Join(r.dir, nextKeyFile), filepath.Join(r.dir, CAKeyFile)))
	r.wantRefused(DropAuthority)
	r.finish()
}

func TestARollKeepsTheOperatorsOwnAuthorityInTheClientFile(t *testing.T) {
	r := beginRoll(t)
	theirs, err := newAuthority("of the operator")
	r.must(err)
	path := filepath.Join(r.dir, ClientFile)
	cluster, err := client.LoadCluster(path)
	r.must(err)
	cluster.CA = string(encodeCertificates(r.leaked.certificate, theirs.certificate))
	r.must(SaveSecret(path, cluster))

	r.must(AddAuthority(r.dir, r.config))
	r.finish()
	ours, _, err := loadAuthority(r.dir, CAKeyFile)
	r.must(err)
	cluster, err = client.LoadCluster(path)
	r.must(err)
	if want := string(encodeCertificates(ours.certificate, theirs.certificate)); cluster.CA != want {
		t.Errorf("the file trusts\n%s\nand not the new authority and the operator's:\n%s", cluster.CA, want)
	}
}

func TestNoSwitchFollowsAnAddThatWasCutShort(t *testing.T) {
	for _, undo := range []func(*roll, string){
		func(r *roll, _ string) {
			r.must(saveCertificates(filepath.Join(r.config.Nodes[1].Credentials, credentials.CAFile), r.leaked.certificate))
		},
		func(r *roll, path string) {
			cluster, err := client.LoadCluster(path)
			r.must(err)
			cluster.CA = string(encodeCertificates(r.leaked.certificate))
			r.must(SaveSecret(path, cluster))
		},
	} {
		r := beginRoll(t)
		undo(r, filepath.Join(r.dir, ClientFile))
		r.wantRefused(SwitchAuthority)
		r.must(AddAuthority(r.dir, r.config))
		r.finish()
	}
}
