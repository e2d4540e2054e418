package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	formatVersion  = 1
	identityName   = "store.json"
	receiptsFolder = "receipts"
	// maxNoteBytes is far more than any identity or receipt.
	maxNoteBytes = 4 << 20
)

// identity says whose a store is. A store that has been emptied gets another ID, and so every node lists it again.
type identity struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"` // For each home.
	Region  string `json:"region"`
	ID      string `json:"id"`
}

var errFormat = errors.New("run the version that wrote it")

func readIdentity(ctx context.Context, s Store, folder string) (id identity, err error) {
	if err = readNote(ctx, s, path.Join(folder, identityName), &id); err == nil && id.Format != formatVersion {
		err = fmt.Errorf("the store has format %d, and this homeward reads only format %d: %w", id.Format, formatVersion, errFormat)
	}
	return id, err
}

// Receipt is a replica's word that a store has a shard's log from its start to End.
type Receipt struct {
	Cluster string `json:"cluster"`
	Shards  int    `json:"shards"`       // As in the identity, which a restore can therefore do without.
	Shard   string `json:"shard"`        // As its folders spell it.
	By      string `json:"by,omitempty"` // The node, unless it ran a release before protocol 13.

	End shardlog.Place `json:"end"`
	// Inherited is where the salvage or restore that began the generation cut the log. A release before protocol 13 leaves it out.
	Inherited shardlog.Place `json:"inherited,omitzero"`
	// Boundary is the entry at which volumes give way to pieces.
	Boundary uint64 `json:"boundary"`
	// Every record that was acknowledged before Through is at or before End.
	Through time.Time `json:"through"`
	// Lineage is the log's generation, after those that it comes down from.
	Lineage []generation.Summary `json:"lineage"`
}

func (r Receipt) generation() generation.Summary { return r.Lineage[len(r.Lineage)-1] }

// receiptName has a number only if the node's receipts with lower ones are of logs that it has lost.
func receiptName(id topology.ShardID, g topology.Generation, by topology.NodeID, number int) string {
	if number > 0 {
		return fmt.Sprintf("%s.%v.%v.%d.json", volume.Folder(id), g, by, number)
	}
	return fmt.Sprintf("%s.%v.%v.json", volume.Folder(id), g, by)
}

// note is an identity or a receipt, as it is stored.
type note struct {
	Body   json.RawMessage `json:"body"`
	SHA256 string          `json:"sha256"`
}

func seal(body []byte) []byte {
	return fmt.Appendf(nil, "{\"body\":%s,\"sha256\":\"%x\"}\n", body, sha256.Sum256(body))
}

func writeNote(ctx context.Context, s Store, name string, content any) error {
	body, err := json.Marshal(content)
	if err != nil {
		return err
	}
	if err := s.Write(ctx, name, Bytes(seal(body))); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

func readNote(ctx context.Context, s Store, name string, into any) error {
	text, err := s.Read(ctx, name, 0, maxNoteBytes)
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	var n note
	if json.Unmarshal(text, &n) != nil || !bytes.Equal(text, seal(n.Body)) {
		return damaged("%s fails its checksum", name)
	}
	return json.Unmarshal(n.Body, into)
}
