package server

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestANodesFileCannotRaiseTheProtocolOfARunningCluster(t *testing.T) {
	const inForce = protocol.Newest - 1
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
