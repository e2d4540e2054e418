package store

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestARunningNodeDoesNotUndoTheCureForItsDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		removed                 []string
		thenSavesAndLoses, want bool
	}{
		"both files are removed":      {removed: []string{registryName, amendedName}},
		"the registry is lost":        {removed: []string{registryName}, want: true},
		"the other file is lost":      {removed: []string{amendedName}, want: true},
		"a later, sound copy is lost": {removed: []string{registryName, amendedName}, thenSavesAndLoses: true, want: true},
	} {
		p := newPatient(t, 1)
		p.open()
		must(t, p.SaveRegistry(new(registry.Registry).EncodeInDoubt()))
		for _, file := range c.removed {
			must(t, p.dir.fs.Remove(p.dir.join(file)))
			p.clock.Advance(2 * smallFileScrubInterval)
		}
		if c.thenSavesAndLoses {
			must(t, p.SaveRegistry(new(registry.Registry).Encode()))
			must(t, p.dir.fs.Remove(p.dir.join(registryName)))
		}
		must(t, p.dir.fs.SyncDir(p.dir.path))
		p.Disk, p.dir.fs = nil, p.dir.mem().Durable()
		p.open()
		if doubts := p.RegistryLost() || registry.SavedInDoubt(p.Registry()); doubts != c.want {
			t.Errorf("if %s, the next start doubts: %v", name, doubts)
		}
	}
}
