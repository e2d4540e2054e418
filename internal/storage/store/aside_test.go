package store

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
)

// A log that a release before protocol 12 set aside whole may hold acknowledged bets that no other disk has.
func TestALogThatHadPartedOutlastsLaterRepairs(t *testing.T) {
	p := newPatient(t, 1)
	aside, err := p.dir.newAside()
	must(t, err)
	for _, name := range []string{identityName, markName, logName} {
		must(t, durable.Move(p.dir.fs, p.dir.join(name), aside))
	}
	parted := p.dir.mem().Files(p.dir.aside(1))
	p.open()
	for range maxAsides + 1 { // No repair gives up an entry.
		must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.dir.join(markName))))
		p.open()
	}
	_, err = p.Reclaim()
	must(t, err)
	if left, _ := p.dir.asides(); len(left) != 1+maxAsides {
		t.Errorf("the folders %v are left", left)
	}
	if kept := p.dir.mem().Files(p.dir.aside(1)); len(kept) != len(parted) {
		t.Fatalf("on a disk that is nearly empty, %d of its %d files are left", len(kept), len(parted))
	}
}
