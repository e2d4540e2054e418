package backup

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestNoOlderProgramCanAddToAFolderThatHasSafeguards(t *testing.T) {
	for safeguards, format := range map[registry.Safeguards]int{{}: 5, {CoolingOff: time.Hour}: 7} {
		cluster := descended{seen{}.look(funded(t), north, south), []generation.Summary{{Generation: 1, Safeguards: safeguards}}}
		f := on(newDisk())
		_, _, err := f.Take(t.Context(), cluster, nil)
		must(t, err)
		m, err := f.readManifest()
		if must(t, err); m.Format != format {
			t.Errorf("with %v, the format is %d", safeguards, m.Format)
		}
	}
}
