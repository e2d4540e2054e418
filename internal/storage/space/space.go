// Package space says how the free room on a disk may be used.
package space

import "github.com/kestrel-odds/homeward/internal/storage/files"

// maxReserve caps the base of the reserve of a large disk. It is several seconds of writing
// at full speed, and a node looks at its free space many times a second.
const maxReserve = 1 << 30

// marketBytes is the room that it takes to stop one market: a suspension, two renewals and a
// closing, each with the longest ids and in an entry of its own, and what they add to the index.
const marketBytes = 2 << 10

// resolveBytes is the most that one resolve adds to a disk, with a row for its market in the index.
const resolveBytes = 400

// maxInodeReserve caps the reserve of inodes. It is enough for every shard to write and merge a run of its index several times.
const maxInodeReserve = 1024

// Space is the room on the file system of a data directory, in bytes. The zero
// value stands for a file system that cannot say, and is never short of room.
//
// The last part of a disk is its reserve, which bets may not use. That is a base, and an earmark
// which grows with the markets:
//
//	free < earmark + base        Full: the node asks for no more bets
//	free < earmark + base * 3/4  nor for resolves
//	free < base / 2              Exhausted: it takes no entries at all
//
// So the first quarter of the base is for the bets that were in flight and the keys in doubt. The earmark and the
// second quarter are for suspensions and elections. The rest is for the node's own state, the index and repairs.
type Space struct {
	Free, Size int64
	Markets    int64 // That are open or suspended.
}

// Of asks the file system that holds path. If that cannot say, the next write will fail anyway.
func Of(fs files.FS, path string) Space {
	free, size, err := fs.Space(path)
	if err != nil {
		return Space{}
	}
	s := Space{Free: int64(free), Size: int64(size)}
	if free, total, err := fs.Inodes(path); err == nil {
		s.limitToInodes(free, total)
	}
	return s
}

// limitToInodes gives inodes a reserve too, of a tenth, and has the last of them stand for bytes.
// A disk with a third of that reserve left then counts as having a third of its base, however empty it is.
func (s *Space) limitToInodes(free, total uint64) {
	const soon = 4 // In reserves. It is more than NearlyFull's two.
	if reserve := min(total/10, maxInodeReserve); free < soon*reserve {
		s.Free = min(s.Free, s.base()*int64(free)/int64(reserve))
	}
}

// With returns the same room, on a disk that has so many markets to allow for.
func (s Space) With(markets int64) Space {
	if s.Size != 0 {
		s.Markets = markets
	}
	return s
}

// Reserve is the room that bets may not use.
func (s Space) Reserve() int64 { return s.base() + s.Markets*marketBytes }

// base is a tenth of the disk, up to maxReserve.
func (s Space) base() int64 { return min(s.Size/10, maxReserve) }

// RoomForResolves reports whether the keys in doubt may still be given records. There is
// no bound on those, so they must stop short of the room that suspensions need.
func (s Space) RoomForResolves() bool { return s.Free >= s.Reserve()-s.base()/4 }

// SpareResolves is how many may come after the room for them has gone, and do suspensions no harm.
func (s Space) SpareResolves() int64 { return s.base() / 4 / resolveBytes }

// SpareMarkets is how many more could be created, and still be stopped.
func (s Space) SpareMarkets() int64 { return (max(0, s.Free-s.Reserve()) + s.base()/4) / marketBytes }

// Small reports whether the disk can spare less than one with the largest reserve can when that is full.
func (s Space) Small() bool { return s.SpareMarkets() < maxReserve/4/marketBytes }

// NearlyFull reports whether it is time to delete what can be done without.
func (s Space) NearlyFull() bool { return s.Free < 2*s.Reserve() }

// Affords reports whether optional work, such as a merge, may take this much room for
// a while. It may not make the disk Full, unless it is small beside the reserve.
func (s Space) Affords(bytes int64) bool {
	return s.Free-bytes >= s.Reserve() || bytes <= s.base()/8 && s.Fits(bytes) || s.Size == 0
}

// Lends reports whether work that will free more than it takes, such as packing a volume, may take this much first.
// That is how a Full disk gets room again, so it may use an eighth of the base. Resolves and suspensions keep theirs.
func (s Space) Lends(bytes int64) bool { return s.Free-bytes >= s.Reserve()-s.base()/8 || s.Size == 0 }

// Fits reports whether a repair may take this much room for a while. It leaves
// enough for the node's own state.
func (s Space) Fits(bytes int64) bool { return s.Free-bytes >= s.base()/4 || s.Size == 0 }

// Fullness says how short of room a disk is. Higher is worse.
type Fullness uint8

// The levels, which Space explains.
const (
	Roomy Fullness = iota
	Full
	Exhausted
)

// Fullness returns the disk's level, given the level that it had before. It must
// gain an eighth of its reserve beyond a threshold to count as better. Otherwise a
// disk that hovers there would hand its shards back and forth.
func (s Space) Fullness(before Fullness) Fullness {
	level := func(free int64) Fullness {
		switch {
		case free < s.base()/2:
			return Exhausted
		case free < s.Reserve():
			return Full
		}
		return Roomy
	}
	return max(level(s.Free), min(before, level(s.Free-s.base()/8)))
}

// Budget returns how large a log that now takes used bytes may grow: up to limit,
// or until the disk is Full, whichever comes first. It is never zero.
func (s Space) Budget(used, limit int64) int64 {
	if s.Size == 0 {
		return limit
	}
	return max(1, min(limit, used+max(0, s.Free-s.Reserve())))
}
