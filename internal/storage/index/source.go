package index

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// noFingerprint is that of a run whose last entry had rotted before it was written.
	noFingerprint = 0
	// maxLookBack is more entries than one bad sector holds.
	maxLookBack = 1024
)

// source is the log that an index is derived from.
type source struct {
	log    shardlog.Log
	atBoot shardlog.Stored
}

// fingerprint stands for the whole log up to an entry. Within one history, logs
// that agree on an entry's epoch agree on all before it. The data, with its
// hash, or else its request ids and times, tells one history from another.
func (s source) fingerprint(entry uint64) (uint64, error) {
	entries, err := s.log.Entries(entry, entry+1, 0)
	if err != nil {
		return 0, err
	}
	return xxh3.HashSeed(entries[0].Data, uint64(entries[0].Epoch)), nil
}

// anchor is part of the fingerprint of the entry that opens an entry's epoch, which names the owner's boot. Logs that share it are the same
// for the rest of that epoch. It is zero if that entry cannot be read, or lies too far back for matchesNearHole to meet an election.
func (s source) anchor(entry uint64, epoch topology.Epoch) uint64 {
	before := entry - min(entry, maxLookBack)
	begins := before + 1 + uint64(sort.Search(int(entry-before), func(i int) bool {
		entries, err := s.log.Entries(before+1+uint64(i), before+2+uint64(i), 0)
		return err != nil || entries[0].Epoch >= epoch
	}))
	if begins >= entry || before > 0 && begins == before+1 {
		return 0
	}
	entries, err := s.log.Entries(begins, begins+1, 0)
	if err != nil || entries[0].Epoch != epoch || !entries[0].Chained() {
		return 0
	}
	return xxh3.Hash(entries[0].Data) >> shardBits
}

// produced reports whether a run that was found at boot was made from this log. One
// that was not would miss keys that the log holds, and they would be charged again.
func (s source) produced(r *run) (bool, error) {
	if r.last <= s.atBoot.Base.Index || r.last > s.atBoot.Last {
		return false, nil
	}
	fingerprint, err := s.fingerprint(r.last)
	if shardlog.Rotted(err) || r.fingerprint == noFingerprint {
		return s.matchesNearHole(r)
	}
	return fingerprint == r.fingerprint, err
}

// errNoLinks means that only a later run can vouch for a thin one.
var errNoLinks = errors.New("the run has no links to check against the log")

// matchesNearHole stands in for the fingerprint of a run that ends in a rotten entry. To drop that
// run would be to replay the entry, which may have no copy anywhere.
//
// Within one history a committed entry is never replaced, so that needs no fingerprint. The two sides of a
// salvage differ in the entry's epoch, which the log knows even of a hole. But another cluster may have the
// same epochs, and an old run records none. So the run must also link the newest record that can be read to
// the entry that holds it, and nothing to the sound entries after that one.
func (s source) matchesNearHole(r *run) (bool, error) {
	if r.last > s.atBoot.Committed() || r.epoch != 0 && r.epoch != s.epochOf(r.last) {
		return false, nil
	}
	if r.isThin() {
		return false, errNoLinks
	}
	empty := map[uint64]bool{}
	for index := r.last; index > r.after; index-- {
		if r.last-index == maxLookBack {
			return false, nil
		}
		entries, err := s.log.Entries(index, index+1, 0)
		if shardlog.Rotted(err) {
			continue
		} else if err != nil {
			return false, err
		}
		tag, ok, err := ledger.LastTag(r.salt, r.store.Tuning.IgnoredHashBits, entries[0].Epoch, entries[0].Batch())
		if ok || err != nil {
			return err == nil && r.hasLink(tag, index) && r.avoids(empty) && s.agreesAfter(r, index), nil
		}
		empty[index] = true
	}
	return r.after > 0 && r.avoids(empty) && s.agreesAfter(r, r.after), nil // It has the salt of the run before it, which is of this history.
}

// agreesAfter reports whether a run that is of this log up to an entry, and has its epoch if it records one, must be so to its end.
//
// Histories part only where an epoch begins in one of them. An anchor tells two of the same epochs apart.
// Without one, neither may begin an epoch there. An election's first entry has no records, so an old run shows that by its links.
func (s source) agreesAfter(r *run, shared uint64) bool {
	if s.epochOf(shared) != s.epochOf(r.last) {
		return r.anchor != 0 && r.anchor == s.anchor(r.last, r.epoch)
	}
	return shared == r.last || r.epoch != 0 || !s.mayBeOfABackup(shared) && r.linksAllAfter(shared)
}

// mayBeOfABackup reports whether an entry may lie in the part of a log that was restored, whose epochs begin with records.
// An election's empty entry ends that part.
func (s source) mayBeOfABackup(index uint64) bool {
	if first, err := s.log.Entries(1, 2, 0); err == nil && first[0].Origin() == nil {
		return false
	}
	return !slices.ContainsFunc(s.atBoot.Epochs, func(opens shardlog.Point) bool {
		if opens.Epoch != s.epochOf(index) {
			return false
		}
		entries, err := s.log.Entries(opens.Index, opens.Index+1, 0)
		return err == nil && len(entries[0].Data) == 0
	})
}

// epochOf returns the epoch of an entry that the log had at boot, without reading it.
func (s source) epochOf(entry uint64) topology.Epoch {
	for _, first := range slices.Backward(s.atBoot.Epochs) {
		if first.Index <= entry {
			return first.Epoch
		}
	}
	return 0
}

// hasLink is false too if the link is on a damaged page.
func (r *run) hasLink(tag ledger.Tag, entry uint64) bool {
	s := seek{run: r, starts: []uint64{uint64(tag)}, visit: func(_ uint64, value []byte) bool { return readLink(value).Entry != entry }}
	return s.through(r.links()) == nil && s.stopped
}

// avoids reports whether no link points to any of some entries. It may read every link, and is false if it cannot.
func (r *run) avoids(entries map[uint64]bool) bool {
	s := seek{run: r, starts: []uint64{0}, width: math.MaxUint64, visit: func(_ uint64, value []byte) bool { return !entries[readLink(value).Entry] }}
	return len(entries) == 0 || s.through(r.links()) == nil && !s.stopped
}

// linksAllAfter reports whether each of the run's entries after one has a link. It reads every link, and is false if it cannot.
func (r *run) linksAllAfter(entry uint64) bool {
	linked := map[uint64]bool{}
	s := seek{run: r, starts: []uint64{0}, width: math.MaxUint64, visit: func(_ uint64, value []byte) bool {
		if at := readLink(value).Entry; at > entry {
			linked[at] = true
		}
		return true
	}}
	return s.through(r.links()) == nil && uint64(len(linked)) == r.last-entry
}
