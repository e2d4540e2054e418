package archive

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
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
		var part []byte
		var done bool
		flaw, err := a.examine(ctx, func() (err error) {
			part, done, err = s.download.next(ctx, a.Store)
			return err
		})
		if err != nil {
			return err
		}
		if done || flaw != nil {
			s.download = nil
		}
		if flaw != nil && h != nil {
			h.noteDamage(f, flaw)
		}
		a.counts.ScrubbedBytes += int64(len(part))
		budget -= max(len(part), leastBytes)
		if err := a.pace(ctx, len(part), copyBytesPerSecond); err != nil {
			return err
		}
	}
	return nil
}

// examine makes a read of one file, and tells a flaw of that file from a failure of the whole store. The error alone cannot:
// an S3 server that has found rot in its own bytes may break off, or say that it is busy. So a file is flawed if it fails
// twice, and the store gives its identity in between.
func (a *Archiver) examine(ctx context.Context, read func() error) (flaw, failure error) {
	if err := read(); err == nil || isOfFile(err) {
		return err, nil
	}
	if _, err := readIdentity(ctx, a.Store, a.Cluster); err != nil {
		return nil, err
	}
	flaw = read()
	return flaw, ctx.Err()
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
