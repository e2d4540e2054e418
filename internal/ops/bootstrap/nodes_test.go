package bootstrap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// Only that mark keeps it from starting on its first disk.
func TestAFounderThatWasAddedAgainStaysMarkedWithoutItsFolder(t *testing.T) {
	for name, reissue := range map[string]func(*roll, config.Node) error{
		"a renewal": func(r *roll, n config.Node) error { return Issue(r.dir, r.config, n, DefaultLifetime) },
		"a roll":    func(r *roll, _ config.Node) error { return SwitchAuthority(r.dir, r.config) },
	} {
		r := beginRoll(t)
		again, founder := r.config.Nodes[0], r.config.Nodes[1]
		r.must(os.RemoveAll(again.DataDir))
		r.must(AddNode(r.dir, r.config, again))
		for n, want := range map[*config.Node]bool{&again: true, &founder: false} {
			r.must(os.RemoveAll(filepath.Dir(n.Credentials)))
			r.must(reissue(r, *n))
			if got := credentials.OfAddedNode(n.Credentials); got != want {
				t.Errorf("after %s, %v is marked as added: %t", name, n.ID, got)
			}
		}
	}
}

// With the mark, a founder would refuse its own disk.
func TestANewClusterInAnOldFolderHasNoAddedNodes(t *testing.T) {
	r := beginRoll(t)
	n := r.config.Nodes[0]
	r.must(os.RemoveAll(n.DataDir))
	r.must(AddNode(r.dir, r.config, n))
	for _, name := range []string{ConfigFile, ClientFile, CAKeyFile, credentials.CAFile, "north-1", "south-1", "witness-1"} {
		r.must(os.RemoveAll(filepath.Join(r.dir, name)))
	}
	r.must(Create(r.dir, r.config, ClientFile))
	if credentials.OfAddedNode(n.Credentials) {
		t.Errorf("%v is marked as added", n.ID)
	}
}

func TestARenewalFromAnOldCopyOfTheFolderKeepsTheMark(t *testing.T) {
	if knownissue.StillFails(t, "an-old-folder-forgets-an-add", `would start on its first disk`) {
		return
	}
	r, old := beginRoll(t), t.TempDir()
	r.must(os.CopyFS(old, os.DirFS(r.dir)))
	n := r.config.Nodes[0]
	r.must(os.RemoveAll(n.DataDir))
	r.must(AddNode(r.dir, r.config, n))
	n.DataDir, n.Credentials = folders(old, n.ID)
	r.must(Issue(old, r.config, n, DefaultLifetime))
	if !credentials.OfAddedNode(n.Credentials) {
		t.Errorf("%v would start on its first disk", n.ID)
	}
}
