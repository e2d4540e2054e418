package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestCheckAndOpenAgreeOnADataDirectory(t *testing.T) {
	root, node := t.TempDir(), topology.Node(topology.North, 1)
	in := func(name string) string { return filepath.Join(root, name) }
	if err := errors.Join(os.WriteFile(in("file"), nil, 0o600), os.Symlink(in("unmounted/data"), in("dangling")),
		os.MkdirAll(in("foreign/base"), 0o700), os.Mkdir(in("empty"), 0o700), os.Symlink(t.TempDir(), in("linked"))); err != nil {
		t.Fatal(err)
	}
	for name, usable := range map[string]bool{
		"file": false, "file/data": false, "dangling": false, "dangling/data": false, "foreign": false,
		"empty": true, "missing/data": true, "linked": true,
	} {
		if err := Check(in(name), "c", node, Options{}); (err == nil) != usable {
			t.Errorf("%s: Check got %v", name, err)
		}
		disk, err := Open(in(name), "c", node, Options{})
		if err == nil {
			err = disk.Close()
		}
		if (err == nil) != usable {
			t.Errorf("%s: Open got %v", name, err)
		}
	}
}
