package store

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Registry returns what SaveRegistry had last saved when the disk was opened, or nil if there was none to be read.
func (d *Disk) Registry() []byte { return d.registry }

// RegistryLost reports whether there was one, and it was gone, damaged or could not be read. It may have held any revocation.
func (d *Disk) RegistryLost() bool { return d.registryLost }

// SavedRegistry is Disk.Registry for a directory that another process may be using.
func SavedRegistry(dir string, o Options) []byte {
	line, _ := o.at(dir).readLine(registryName)
	return line
}

func (d *Disk) loadLines() (err error) {
	if d.registry, err = d.dir.readLine(registryName); err != nil {
		return err
	}
	names, err := d.dir.fs.List(d.dir.path)
	if err != nil {
		return err
	}
	d.amended = slices.Contains(names, amendedName)
	d.registryLost = d.registry == nil && (d.amended || slices.Contains(names, registryName))
	d.peerMarks, err = d.dir.readLine(peersName)
	d.lines = map[string][]byte{registryName: d.registry, peersName: d.peerMarks}
	return err
}

// readLine fails only for want of a file descriptor. To take that for a missing
// file would have the node forget a sound registry, and the revocations in it.
func (dir directory) readLine(name string) ([]byte, error) {
	data, err := dir.readFile(name)
	if files.OutOfDescriptors(err) {
		return nil, err
	}
	if line, ok := checkedLine(data); err == nil && ok {
		return line, nil
	}
	return nil, nil
}

// SaveRegistry durably keeps one line of text.
func (d *Disk) SaveRegistry(line []byte) error { return d.saveLine(registryName, line) }

// markAmended leaves the sign that a registry has been saved. The caller holds identityMu.
func (d *Disk) markAmended() error {
	if d.amended {
		return nil
	}
	f, err := d.dir.fs.Create(d.dir.join(amendedName))
	if err != nil {
		return err
	}
	d.amended = true
	return f.Close()
}

func (d *Disk) saveLine(name string, line []byte) error {
	d.identityMu.Lock() // They share the scratch file.
	defer d.identityMu.Unlock()
	var err error
	if name == registryName {
		err = d.markAmended() // It is synced with the directory, below.
	}
	if err == nil {
		err = d.dir.replaceFile(name, withChecksum(line))
	}
	if err != nil {
		return fmt.Errorf("cannot write to %s: %w; check the disk and its free space", d.dir.path, err)
	}
	d.lines[name] = line
	return nil
}
