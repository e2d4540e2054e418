package store

import (
	"encoding/hex"
	"fmt"
)

// Registry returns what SaveRegistry last saved, or nil if that is missing or
// damaged. It is only a copy, and the node will get another from its peers.
func (d *Disk) Registry() []byte { return d.dir.readLine(registryName) }

// SavedRegistry is Disk.Registry for a directory that another process may be using.
func SavedRegistry(dir string, o Options) []byte { return o.at(dir).readLine(registryName) }

func (dir directory) readLine(name string) []byte {
	data, err := dir.readFile(name)
	if line, ok := checkedLine(data); err == nil && ok {
		return line
	}
	return nil
}

// SaveRegistry durably keeps one line of text.
func (d *Disk) SaveRegistry(line []byte) error { return d.saveLine(registryName, line) }

// Letters returns what SaveLetters last saved, or nil if that is missing or damaged. Peers will send more.
func (d *Disk) Letters() []byte {
	letters, _ := hex.AppendDecode(nil, d.dir.readLine(lettersName))
	return letters
}

// SaveLetters durably keeps the letters by which a node that was added introduces itself.
func (d *Disk) SaveLetters(letters []byte) error {
	return d.saveLine(lettersName, hex.AppendEncode(nil, letters))
}

func (d *Disk) saveLine(name string, line []byte) error {
	d.identityMu.Lock() // They share the scratch file.
	defer d.identityMu.Unlock()
	if err := d.dir.replaceFile(name, withChecksum(line)); err != nil {
		return fmt.Errorf("cannot write to %s: %w; check the disk and its free space", d.dir.path, err)
	}
	return nil
}
