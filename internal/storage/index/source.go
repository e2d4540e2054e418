package index

import (
	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// source is the log that an index is derived from.
type source struct {
	log    shard.Log
	atBoot shard.Stored
}

// fingerprint stands for the whole log up to an entry. Within one history, logs
// that agree on an entry's epoch agree on all before it. The data, with its
// request ids and times, tells one history from another.
func (s source) fingerprint(entry uint64) (uint64, error) {
	entries, err := s.log.Entries(entry, entry+1, 0)
	if err != nil {
		return 0, err
	}
	return xxh3.HashSeed(entries[0].Data, uint64(entries[0].Epoch)), nil
}

// produced reports whether a run that was found at boot was made from this log. One
// that was not would miss keys that the log holds, and they would be charged again.
func (s source) produced(f *footer) (bool, error) {
	if f.last <= s.atBoot.Base.Index || f.last > s.atBoot.Last {
		return false, nil
	}
	fingerprint, err := s.fingerprint(f.last)
	return fingerprint == f.fingerprint, err
}
