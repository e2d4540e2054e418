package store

import (
	"testing"
	"time"
)

// A busy node overwrites the mark file in the cache 20 times a second. Unless that is synced, the
// scrub reads good bytes while the bad ones stay on the disk.
func TestRotInTheMarkFileOfABusyNodeIsMended(t *testing.T) {
	p := newPatient(t, 1)
	p.open()
	p.clock.Advance(100 * time.Millisecond)
	must(t, p.dir.mem().FlipBit(p.dir.join(markName), 5, 0))
	for range 100 {
		p.Write(p.m.drawGroup(), func(err error) { must(t, err) })
		p.clock.Advance(100 * time.Millisecond)
	}
	verified := p.Verification().Done
	p.Disk, p.dir.fs = nil, p.dir.mem().Durable()
	if p.open(); verified && p.Found() != Intact {
		t.Fatalf("ten seconds after the rot the disk was verified, and after a power cut it is %v", p.Found())
	}
}

func TestRotUnderTheCachedSmallFilesIsMended(t *testing.T) {
	for _, name := range []string{identityName, markName} {
		p := newPatient(t, 1)
		p.open()
		must(t, p.dir.mem().FlipBitUnderCache(p.dir.join(name), 5, 0))
		p.clock.Advance(2 * smallFileScrubInterval)
		p.Disk, p.dir.fs = nil, p.dir.mem().Durable()
		if p.open(); p.Found() != Intact {
			t.Errorf("after rot in %s, two scrubs and a power cut, the disk is %v", name, p.Found())
		}
	}
}

func TestRotInTheRegistryIsMendedOrElseReported(t *testing.T) {
	for scrubs, wantLost := range map[time.Duration]bool{0: true, 2: false} {
		p := newPatient(t, 1)
		p.open()
		must(t, p.SaveRegistry([]byte("revocations")))
		p.KeepPeerMarks([]byte("marks"))
		p.clock.Advance(0)
		for _, name := range []string{registryName, peersName} {
			must(t, p.dir.mem().FlipBit(p.dir.join(name), 5, 0))
		}
		p.clock.Advance(scrubs * smallFileScrubInterval)
		p.Disk, p.dir.fs = nil, p.dir.mem().Durable()
		if p.open(); p.RegistryLost() != wantLost || (p.PeerMarks() == nil) != wantLost {
			t.Errorf("after %d scrubs the registry is %q, lost is %v, and the marks are %q", scrubs, p.Registry(), p.RegistryLost(), p.PeerMarks())
		}
	}
}

func TestARegistryThatIsGoneIsToldFromOneThatWasNeverSaved(t *testing.T) {
	for _, savedByAnEarlierRelease := range []bool{false, true} {
		p := newPatient(t, 1)
		restartWithout := func(names ...string) {
			p.Disk, p.dir.fs = nil, p.dir.mem().Durable()
			for _, name := range names {
				must(t, p.dir.fs.Remove(p.dir.join(name)))
			}
			must(t, p.dir.fs.SyncDir(p.dir.path))
			p.open()
		}
		p.open()
		if restartWithout(); p.RegistryLost() {
			t.Error("it has lost a registry that it never saved")
		}
		must(t, p.SaveRegistry([]byte("revocations")))
		if savedByAnEarlierRelease {
			restartWithout(amendedName)
			p.clock.Advance(2 * smallFileScrubInterval)
		}
		if restartWithout(registryName); !p.RegistryLost() {
			t.Error("it does not miss its registry")
		}
		if restartWithout(amendedName); p.RegistryLost() {
			t.Error("the operator cannot have it do without")
		}
	}
}
