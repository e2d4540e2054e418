package operate

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestEveryEntryThatIsCutOffIsKeptWholeAndCanBeSearched(t *testing.T) {
	folder, plan := CutOffFolder(t.TempDir()), &generation.Plan{Summary: generation.Summary{Generation: 0x5a}}
	cut := generation.CutOff{Shard: topology.Shards(1)[0], Node: topology.Node(topology.Witness, 1)}
	first := shardlog.Link(shardlog.Root, 1, ledger.Opening(cut.Shard, "needle", 0, 1))
	entries := []shardlog.Entry{first, shardlog.Link(first.Place(), 2, []byte("not a batch"))}
	for i := range entries { // A long tail comes in several parts.
		if err := folder.Keep(plan, cut, entries[i:i+1]); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(filepath.Join(string(folder), "000000000000005a", "north-0-on-witness-1.jsonl"))
	if err != nil || !bytes.Contains(text, []byte("needle")) {
		t.Fatalf("got %s, %v", text, err)
	}
	lines := json.NewDecoder(bytes.NewReader(text))
	for _, want := range entries {
		var got cutEntry
		if err := lines.Decode(&got); err != nil || got.Index != want.Index || !bytes.Equal(got.Data, want.Data) {
			t.Errorf("entry %d is kept as %+v, %v", want.Index, got, err)
		}
	}
}
