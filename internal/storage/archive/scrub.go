package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// scrubBytes is how much of the store is read in each Interval: 180 GB a day. A file counts as leastBytes or more, which bounds the requests.
	scrubBytes, leastBytes = 32 << 20, 128 << 10
	maxSuspects            = 64
)

// scrubber reads the store's files over and over. Each pass has an order of its own, so that replicas
// seldom read the same file at once, and a node that is restarted often still comes to every file.
type scrubber struct {
	suspects, pending []target
	shard             topology.ShardID // That of the download.
	download          *download        // Nil between files.
	ranAt             time.Time
}

type target struct {
	shard topology.ShardID
	file
}

// suspect has a file read ahead of its turn.
func (s *scrubber) suspect(id topology.ShardID, f file) {
	if len(s.suspects) < maxSuspects && !slices.Contains(s.suspects, target{id, f}) {
		s.suspects = append(s.suspects, target{id, f})
	}
}

func (a *Archiver) scrub(ctx context.Context) error {
	s := &a.scrubber
	for len(a.Library.suspects) > 0 {
		met := <-a.Library.suspects
		s.suspect(met.shard, met.file)
	}
	if a.Now().Sub(s.ranAt) < Interval {
		return nil
	}
	if s.ranAt = a.Now(); s.download == nil && len(s.pending) == 0 {
		a.beginPass()
	}
	for budget := scrubBytes; budget > 0 && a.pickFile(); {
		f, h := s.download.file, a.shards[s.shard]
		part, done, err := s.download.next(ctx, a.Store)
		if done || err != nil { // One file that cannot be read must not keep the scrub from the rest.
			s.download = nil
		}
		if spoiled := errors.Is(err, ErrDamaged) || files.Unreadable(err); !spoiled && err != nil {
			return err
		} else if spoiled && h != nil {
			h.noteDamage(f, err)
		}
		a.counts.ScrubbedBytes += int64(len(part))
		budget -= max(len(part), leastBytes)
		if err := a.pace(ctx, len(part), copyBytesPerSecond); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archiver) beginPass() {
	s := &a.scrubber
	for _, id := range slices.Sorted(maps.Keys(a.shards)) {
		h := a.shards[id]
		for _, f := range slices.Concat(h.volumes.files, h.pieces.files) {
			s.pending = append(s.pending, target{id, f})
		}
	}
	a.Rand.Shuffle(len(s.pending), func(i, j int) { s.pending[i], s.pending[j] = s.pending[j], s.pending[i] })
}

// pickFile reports whether there is one to read. It passes over those on which nothing relies any more.
func (a *Archiver) pickFile() bool {
	s := &a.scrubber
	for _, queue := range []*[]target{&s.suspects, &s.pending} {
		for s.download == nil && len(*queue) > 0 {
			next := (*queue)[0]
			*queue = (*queue)[1:]
			if f, ok := a.shards[next.shard].reliesOn(next.file); ok {
				s.shard, s.download = next.shard, newDownload(f)
			}
		}
	}
	return s.download != nil
}

// reliesOn returns a file as it is listed now, unless it is known to be spoiled.
func (h *holding) reliesOn(f file) (file, bool) {
	if h == nil || h.spoiled[f.path()] {
		return f, false
	}
	for _, l := range []listing{h.volumes, h.pieces} {
		if i := slices.IndexFunc(l.files, func(listed file) bool { return listed.sum == f.sum }); i >= 0 {
			return l.files[i], true
		}
	}
	return f, false
}
