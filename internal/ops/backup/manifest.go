package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// chainedFormat is the first to hold whole entries. Formats 1 to 3 differ only in their cursors.
	chainedFormat = 4
	// packedFormat is the first whose new parts are packed.
	packedFormat = 5
	// trimmedFormat is only for a folder that has Trims.
	trimmedFormat = 6
	// formatVersion is only for one whose Lineage has Safeguards, which an older program would drop as it added to the folder.
	formatVersion = 7

	manifestName = "manifest.json"
	scratchName  = "manifest.tmp"
	lockName     = "backup.lock"
)

// ErrDamaged is wrapped by the error for a backup that fails a check.
var ErrDamaged = errors.New("the backup is damaged: use another copy of it, or take a new one into an empty folder")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), ErrDamaged)
}

// Manifest describes a backup.
type Manifest struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// Lineage is the cluster's generation, after those that it comes down from. Formats 1 to 3 have none.
	Lineage []generation.Summary `json:"lineage,omitempty"`
	// CompleteBefore is when the last run that finished had begun. It is zero until one has.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	Cursor         string    `json:"cursor"` // Where the next run starts.
	// Heads is where each shard's chain ends, with the whole hash, of which the cursor has half.
	Heads []shardlog.Place `json:"heads,omitempty"`
	Parts []Part           `json:"parts"`
	// BareParts is how many of the first were written in an earlier format. The one after them completes them.
	BareParts int    `json:"bare_parts,omitempty"`
	Trims     []Trim `json:"trims,omitempty"`
	// Protocol is the newest that the last program to write here speaks. It is zero for 12 and before.
	Protocol protocol.Version `json:"protocol,omitempty"`
	// NextChecked is the part with which the next run's check begins, and Unchecked the bytes that the last one had no time for.
	NextChecked int    `json:"next_checked,omitempty"`
	Unchecked   int64  `json:"unchecked,omitempty"`
	Checksum    string `json:"checksum,omitempty"` // The SHA-256 of the file as it would be without this.
}

// Part describes one file of entries. Its name follows from its index in the list.
type Part struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	Packed bool   `json:"packed,omitempty"` // See pieces.go. Otherwise each entry is a length and a homeward.v1.LogEntry.
}

// Bytes returns the size of all the parts.
func (m *Manifest) Bytes() (total int64) {
	for _, p := range m.Parts {
		total += p.Bytes
	}
	return total
}

// ends returns the last place that the backup holds of each shard.
func (m *Manifest) ends() (feed.Cursor, error) {
	cursor, err := feed.ParseCursor(m.Cursor)
	if err != nil {
		return cursor, damaged("%s holds no cursor", manifestName)
	}
	return cursor, nil
}

func (m Manifest) encode() []byte {
	text := func() []byte {
		b, _ := json.MarshalIndent(m, "", "  ") // It holds nothing that JSON cannot.
		return append(b, '\n')
	}
	m.Checksum = ""
	m.Checksum = fmt.Sprintf("%x", sha256.Sum256(text()))
	return text()
}

// decodeManifest takes the checksum from the text, as every format has it last. So damage does not pass for a later format.
func decodeManifest(text []byte) (*Manifest, error) {
	body, sum, _ := strings.Cut(string(text), ",\n  \"checksum\": ")
	if sum != fmt.Sprintf("\"%x\"\n}\n", sha256.Sum256([]byte(body+"\n}\n"))) {
		return nil, damaged("%s fails its checksum", manifestName)
	}
	m := new(Manifest)
	err := json.Unmarshal(text, m)
	if m.Format > formatVersion {
		return nil, fmt.Errorf("the backup is in format %d, and this homeward reads only up to format %d: run the version that wrote it", m.Format, formatVersion)
	}
	if err != nil {
		return nil, damaged("%s cannot be read (%v)", manifestName, err)
	}
	if m.BareParts < 0 || m.BareParts > 0 && m.BareParts >= len(m.Parts) {
		return nil, damaged("%s counts parts that it does not list", manifestName)
	}
	return m, nil
}

// Folder is where a backup lives.
type Folder struct {
	fs         files.FS
	path       string
	partBytes  int64 // The size at which a part is full.
	checkBytes int64 // How much of the earlier parts a run reads back, or zero for all.
	// keysInMemory is how many keys Verify sorts at a time.
	keysInMemory int
	trailSteps   int // See trail.
}

// In returns the backup in a folder of the real file system, which need not exist yet.
func In(path string) Folder {
	return Folder{fs: files.OS, path: path, partBytes: 256 << 20, checkBytes: 8 << 30, keysInMemory: defaultKeysInMemory, trailSteps: defaultTrailSteps}
}

func (f Folder) join(name string) string { return filepath.Join(f.path, name) }

func (f Folder) readManifest() (*Manifest, error) {
	text, err := f.manifestText()
	if err != nil {
		return nil, err
	}
	return decodeManifest(text)
}

func (f Folder) manifestText() ([]byte, error) {
	file, err := f.fs.Open(f.join(manifestName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// keepWayBack copies the manifest that an earlier release left, since that release may be unable to restore what this one adds.
func (f Folder) keepWayBack(m *Manifest) error {
	if m.Protocol >= protocol.Newest || m.CompleteBefore.IsZero() {
		return nil
	}
	kept := f.join(fmt.Sprintf("manifest-before-protocol-%d.json", protocol.Newest))
	if _, err := f.fs.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := f.manifestText()
	if err != nil {
		return err
	}
	return durable.Replace(f.fs, kept, f.join(scratchName), text)
}

func (f Folder) writeManifest(m *Manifest) error {
	return durable.Replace(f.fs, f.join(manifestName), f.join(scratchName), m.encode())
}
