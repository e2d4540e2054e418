package server

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

func TestANodesFileCannotRaiseTheProtocolOfARunningCluster(t *testing.T) {
	const inForce = protocol.Newest
	id, _ := topology.ParseNode("south-1")
	me := config.Node{ID: id, DataDir: filepath.Join(t.TempDir(), "data")}
	disk, err := store.Open(me.DataDir, "c", id, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	saved := registry.Registry{Cluster: "c", Protocol: inForce}
	if err := errors.Join(disk.SaveRegistry(saved.Encode()), disk.Close()); err != nil {
		t.Fatal(err)
	}
	for _, first := range []protocol.Version{0, inForce - 1, inForce, inForce + 1} {
		if err := checkProtocol(&config.Config{Cluster: "c", FirstProtocol: first}, me); (err != nil) != (first > inForce) {
			t.Errorf("with first_protocol at %d: got %v", first, err)
		}
	}
}

func TestANodeOutwaitsADeadNameServerButNotAWrongName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrongName := &net.DNSError{IsNotFound: true}
		results := []error{&net.DNSError{IsTimeout: true}, &net.DNSError{IsTemporary: true}, wrongName}
		err := awaitPorts(t.Context(), slog.New(slog.DiscardHandler), func() (next error) {
			next, results = results[0], results[1:]
			return next
		})
		if !errors.Is(err, wrongName) {
			t.Errorf("got %v", err)
		}
	})
}

func TestTheCheckRefusesStubsWithNoStore(t *testing.T) {
	me := config.Node{ID: topology.Node(topology.North, 1), DataDir: t.TempDir()}
	if err := checkStubs(&config.Config{}, me); err != nil {
		t.Fatal(err)
	}
	folder := filepath.Join(store.VolumesDir(me.DataDir), "north-0")
	stub := filepath.Join(folder, volume.Name{Last: 9, Whole: true, Stub: true}.String())
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(stub, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if checkStubs(&config.Config{}, me) == nil {
		t.Error("the node would pass its check, and then not start")
	}
	for folder, exists := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "not-mounted"): false} {
		address, _ := archive.ParseAddress("file://" + folder)
		if err := checkStubs(&config.Config{Archive: map[topology.Site]archive.Address{topology.North: address}}, me); (err == nil) != exists {
			t.Errorf("with its store at %s: %v", folder, err)
		}
	}
}
