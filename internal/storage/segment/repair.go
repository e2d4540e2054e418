package segment

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Repair turns a damaged log into one that opens, in which each replica holds a prefix of
// its writes. What it discards goes into the directory aside. If a crash interrupts it, it
// can be run again.
//
// It reads every frame, and truncates the whole log just before the first that is bad or
// missing. Keeping anything later would leave a gap. It finishes by writing a new
// manifest, which lists what is kept. PlanCutBack loses less, where it applies.
func Repair(o Options, aside string) error {
	d := directory{o}
	if err := durable.MakeDir(d.FS, d.Dir); err != nil {
		return err
	}
	numbers, _, err := d.list()
	if err != nil {
		return err
	}
	h, err := d.salvage(numbers, aside)
	if err != nil {
		return err
	}
	return d.installManifest(h, aside)
}

// installManifest makes h the newest manifest, and moves every file that it does not name into aside.
func (d directory) installManifest(h manifest, aside string) error {
	numbers, unwanted, err := d.list()
	if err != nil {
		return err
	}
	if err := d.writeManifest(slices.Max(append(numbers, 0))+1, h); err != nil {
		return err
	}
	for _, number := range numbers {
		if !containsSegment(h.older, number) {
			unwanted = append(unwanted, d.path(number))
		}
	}
	for _, path := range unwanted {
		if err := durable.Move(d.FS, path, aside); err != nil {
			return err
		}
	}
	return nil
}

// copyTo copies what can be read of a segment, unless the disk is short of room.
func (d directory) copyTo(aside string, number uint64) error {
	im, err := d.readImage(number)
	if err != nil || !d.space().Affords(int64(len(im.data))) {
		return err
	}
	return d.writeFile(filepath.Join(aside, filepath.Base(d.path(number))), im.data)
}

// clearBadSectors puts zeros in place of every block that cannot be read. The frames
// before it can then be kept, and no later read or write meets it.
func (d directory) clearBadSectors(numbers []uint64, aside string) error {
	for _, number := range numbers {
		im, err := d.readImage(number)
		if err == nil && im.unreadable {
			err = d.store(im, aside)
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // A file that will not even open is as good as missing.
			return err
		}
	}
	return nil
}

// cutOff leaves a segment with only its good frames, and moves the whole of it to aside.
// If there is no room for that, it does nothing, and the new footer will overwrite
// some of what follows those frames.
func (d directory) cutOff(s *segment, aside string) error {
	im, err := d.readImage(s.number)
	if err != nil || !d.space().Fits(s.end) || !slices.ContainsFunc(im.data[s.end:], func(b byte) bool { return b != 0 }) {
		return err
	}
	if _, err := d.FS.Stat(filepath.Join(aside, filepath.Base(d.path(s.number)))); err == nil {
		aside = "" // The original is there already, with its bad sector.
	}
	return d.replace(s.number, im.data[:s.end], aside)
}

// salvage finalizes the segments that can be kept, and returns a manifest for them.
func (d directory) salvage(numbers []uint64, aside string) (manifest, error) {
	if err := d.clearBadSectors(numbers, aside); err != nil {
		return manifest{}, err
	}
	wanted, err := d.wanted(numbers)
	if err != nil {
		return manifest{}, err
	}
	var s salvaged
	for i, want := range wanted {
		if want.badFrames && s.skipBadFrames(d, want) {
			continue
		}
		p, err := d.replay(want.number, want.end)
		if errors.Is(err, ErrDamaged) || err == nil && p.salt != want.salt {
			if d.volumesBridge(s.last, wanted[i+1:]) {
				s.bridged = append(s.bridged, want)
				continue
			}
			break
		} else if err != nil {
			return manifest{}, err
		}
		cut := p.segment.end < want.end
		if cut {
			if err := d.cutOff(p.segment, aside); err != nil {
				return manifest{}, err
			}
		}
		if err := s.keep(d, p); err != nil {
			return manifest{}, err
		}
		if cut {
			break
		}
	}
	return s.manifest(d), nil
}

// wanted lists the segments of the log, according to the newest manifest that is good.
func (d directory) wanted(numbers []uint64) ([]*segment, error) {
	for _, number := range slices.Backward(numbers) {
		if p, err := d.replay(number, maxSegmentBytes); err == nil {
			return append(p.older, &segment{number: number, salt: p.salt, end: maxSegmentBytes}), nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, nil
}

// salvaged is a sequence of segments that have been checked in full.
type salvaged struct {
	segments []*segment
	extents  []extent
	last     *replayed
	bridged  []*segment // Those that are gone, and that nothing lacks. See volumesBridge.

	// The segments after last that have bad frames. They cannot be replayed, so they are
	// kept only if a later segment is: its manifest gives the state at their end.
	skipped        []*segment
	skippedExtents []extent
}

// skipBadFrames locates the entries of a segment with known bad frames from its footer.
// Otherwise old damage, long since dealt with, would cost everything written after it. It
// returns false if the footer is bad too.
func (s *salvaged) skipBadFrames(d directory, seg *segment) bool {
	return d.read(seg.number, func(f files.File) error {
		sum, _, err := readFooter(f, seg)
		if err = errors.Join(err, verifyFooter(f, seg)); err == nil {
			s.skipped, s.skippedExtents = append(s.skipped, seg), append(s.skippedExtents, sum.extents...)
		}
		return err
	}) == nil
}

func (s *salvaged) keep(d directory, p *replayed) error {
	if err := d.resyncLastFrame(p); err != nil {
		return err
	}
	extents := p.replicas.extentsIn(p.segment)
	if err := d.finalize(p.segment, extents); err != nil {
		return err
	}
	s.segments, s.extents = append(s.segments, s.skipped...), append(s.extents, s.skippedExtents...)
	s.skipped, s.skippedExtents = nil, nil
	for _, r := range extents {
		r.slots = nil
		s.extents = append(s.extents, r)
	}
	s.segments, s.last = append(s.segments, p.segment), p
	return nil
}

// manifest describes the log as it was at the end of the last segment kept. The log of
// that time may have included segments that have since been removed. Those may have
// replaced entries in still older segments, so the older ones cannot be trusted either. A
// replica that is left with missing entries, which no volume has, goes back to empty.
func (s *salvaged) manifest(d directory) manifest {
	if s.last == nil {
		return d.newManifest(0, nil, nil)
	}
	var gone uint64
	for _, needed := range s.last.older {
		if !containsSegment(s.segments, needed.number) && !containsSegment(s.bridged, needed.number) {
			gone = needed.number
		}
	}
	s.last.assemble(slices.DeleteFunc(s.extents, func(r extent) bool { return r.segment.number < gone }))
	for id, r := range s.last.replicas {
		// A bridged segment may have replaced entries that an older one seems to have.
		if !r.hasAllEntries() || len(s.bridged) > 0 {
			r.fallBackOnVolumes(d.inVolumes(id))
		}
		if !r.hasAllEntries() {
			r.dropAfter(0)
			delete(s.last.replicas, id)
		}
	}
	return d.newManifest(s.last.mark, slices.DeleteFunc(s.segments, func(s *segment) bool { return s.spans == 0 }), s.last.replicas)
}
