package store

import "fmt"

// Registry returns what SaveRegistry last saved, or nil if that is missing or
// damaged. It is only a copy, and the node will get another from its peers.
func (d *Disk) Registry() []byte { return d.dir.registry() }

// SavedRegistry is Disk.Registry for a directory that another process may be using.
func SavedRegistry(dir string, o Options) []byte { return o.at(dir).registry() }

func (dir directory) registry() []byte {
	data, err := dir.readFile(registryName)
	if line, ok := checkedLine(data); err == nil && ok {
		return line
	}
	return nil
}

// SaveRegistry durably keeps one line of text.
func (d *Disk) SaveRegistry(line []byte) error {
	d.identityMu.Lock() // They share the scratch file.
	defer d.identityMu.Unlock()
	if err := d.dir.replaceFile(registryName, withChecksum(line)); err != nil {
		return fmt.Errorf("cannot write to %s: %w; check the disk and its free space", d.dir.path, err)
	}
	return nil
}
