package operate

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// CutOffFolder keeps what salvages cut off the logs, as evidence. Homeward never reads it again.
// It has a file for each generation, shard and node, with a line of JSON for each entry.
type CutOffFolder string

// cutEntry is one line. Records are those in Data, for a person to search.
type cutEntry struct {
	Index   uint64            `json:"index"`
	Epoch   uint64            `json:"epoch,string"`
	Records []json.RawMessage `json:"records,omitempty"`
	Data    []byte            `json:"data"`
}

// Of returns the folder of one plan.
func (f CutOffFolder) Of(plan *generation.Plan) string {
	return filepath.Join(string(f), plan.Generation.String())
}

// Keep returns once the entries are synced, since the nodes may then forget them.
func (f CutOffFolder) Keep(plan *generation.Plan, cut generation.CutOff, entries []shardlog.Entry) error {
	if err := durable.MakeDir(files.OS, f.Of(plan)); err != nil {
		return err
	}
	name := fmt.Sprintf("%s-on-%v.jsonl", strings.ReplaceAll(cut.Shard.String(), "/", "-"), cut.Node)
	file, err := os.OpenFile(filepath.Join(f.Of(plan), name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	lines := json.NewEncoder(file)
	for _, e := range entries {
		line := cutEntry{Index: e.Index, Epoch: uint64(e.Epoch), Data: e.Data}
		if batch := e.Batch(); batch != nil {
			_ = ledger.Scan(e.Epoch, batch, func(r *schema.Record) { // What cannot be read is still in Data.
				record, _ := json.Marshal(r)
				line.Records = append(line.Records, record)
			})
		}
		err = errors.Join(err, lines.Encode(line))
	}
	return errors.Join(err, file.Sync(), file.Close(), files.OS.SyncDir(f.Of(plan)))
}
