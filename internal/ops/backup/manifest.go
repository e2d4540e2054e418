package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// The formats differ only in their cursors. An older release would call a later one damage.
	plainFormat         = 1
	fingerprintedFormat = 2
	formatVersion       = 3 // Its cursor may have fallbacks.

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
	// CompleteBefore is when the last run that finished had begun. It is zero until one has.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	Cursor         string    `json:"cursor"` // Where the next run starts.
	Parts          []Part    `json:"parts"`
	Checksum       string    `json:"checksum,omitempty"` // The SHA-256 of the file as it would be without this.
}

// Part describes one file of batches. Its name follows from its index in the list.
type Part struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Bytes returns the size of all the parts.
func (m *Manifest) Bytes() (total int64) {
	for _, p := range m.Parts {
		total += p.Bytes
	}
	return total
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

func decodeManifest(text []byte) (*Manifest, error) {
	var version struct{ Format int }
	if json.Unmarshal(text, &version) == nil && version.Format > formatVersion {
		return nil, fmt.Errorf("the backup is in format %d, and this homeward reads only up to format %d: run the version that wrote it", version.Format, formatVersion)
	}
	m := new(Manifest)
	if json.Unmarshal(text, m) != nil || !bytes.Equal(m.encode(), text) {
		return nil, damaged("%s fails its checksum", manifestName)
	}
	return m, nil
}

// Folder is where a backup lives.
type Folder struct {
	fs        files.FS
	path      string
	partBytes int64 // The size at which a part is full.
	// keysPerPass is how many keys Verify compares in one reading of the backup.
	keysPerPass uint64
}

// In returns the backup in a folder of the real file system, which need not exist yet.
func In(path string) Folder {
	return Folder{fs: files.OS, path: path, partBytes: 256 << 20, keysPerPass: defaultKeysPerPass}
}

func (f Folder) join(name string) string { return filepath.Join(f.path, name) }

func (f Folder) readManifest() (*Manifest, error) {
	file, err := f.fs.Open(f.join(manifestName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return decodeManifest(text)
}

func (f Folder) writeManifest(m *Manifest) error {
	return durable.Replace(f.fs, f.join(manifestName), f.join(scratchName), m.encode())
}
